package dev.escrow.raft.shared;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.raft.shared.Item.Appoint;
import dev.escrow.raft.shared.Item.Facts;
import dev.escrow.raft.shared.Item.Floor;
import dev.escrow.raft.shared.Item.Numbered;
import dev.escrow.raft.shared.Item.OfVault;
import dev.escrow.raft.shared.Item.PartRecord;
import dev.escrow.raft.shared.Item.Team;
import dev.escrow.raft.vault.Custody;
import dev.escrow.raft.vault.Deed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** What every node makes of the committed log, whichever parts it runs: a pure function of it. */
final class Fold {
  private final PartState[] parts;
  private final Team[] teams;
  private final long[] records;
  private final Custody[] custodies;
  private long floor;

  /** Those of all the parts together. */
  private SiteFacts facts = SiteFacts.NONE;

  Fold(int parts) {
    this.parts = new PartState[parts];
    Arrays.setAll(this.parts, PartState::first);
    teams = new Team[parts];
    Arrays.setAll(teams, part -> new Team(part, 0, 0));
    records = new long[parts];
    custodies = new Custody[parts];
    Arrays.setAll(custodies, Custody::first);
  }

  /** Takes the next entry, and returns its items that count. A malformed one changes nothing. */
  List<Item> apply(byte[] entry) {
    List<Item> counted = new ArrayList<>();
    for (Item item : Item.split(entry, parts.length)) {
      boolean counts =
          switch (item) {
            case Numbered it -> advance(it.part(), it);
            case Appoint it -> advance(it.part(), it);
            case Floor it -> raiseFloor(it.index());
            case Team it -> enlist(it);
            case OfVault it -> record(it.deed());
          };
      if (counts) {
        counted.add(item);
      }
    }
    return counted;
  }

  private boolean advance(int part, Item item) {
    if (!parts[part].counts(item)) {
      return false;
    }
    parts[part] = parts[part].after(item);
    records[part] += item instanceof PartRecord ? 1 : 0;
    if (item instanceof Facts) {
      combineFacts();
    }
    return true;
  }

  private boolean enlist(Team team) {
    teams[team.part()] = team;
    return true;
  }

  private boolean raiseFloor(long index) {
    if (index <= floor) {
      return false;
    }
    floor = index;
    Arrays.setAll(custodies, part -> custodies[part].afterFloor(index));
    return true;
  }

  private boolean record(Deed deed) {
    if (!custodies[deed.part()].counts(deed, floor)) {
      return false;
    }
    custodies[deed.part()] = custodies[deed.part()].after(deed);
    return true;
  }

  Custody custody(int part) {
    return custodies[part];
  }

  PartState part(int part) {
    return parts[part];
  }

  /** Empty until the site's first sequencer has logged one. */
  Optional<Team> team(int part) {
    return teams[part].nodes() == 0 ? Optional.empty() : Optional.of(teams[part]);
  }

  /** How many records the part's machine has been given. */
  long records(int part) {
    return records[part];
  }

  /** The index beyond which no log may be trimmed. */
  long floor() {
    return floor;
  }

  SiteFacts facts() {
    return facts;
  }

  private void combineFacts() {
    facts = Arrays.stream(parts).map(PartState::facts).reduce(SiteFacts::and).orElseThrow();
  }

  boolean hasFacts() {
    return Arrays.stream(parts).anyMatch(part -> !part.facts().equals(SiteFacts.NONE));
  }

  void write(Encoder out) {
    out.count(floor);
    Arrays.stream(custodies).forEach(custody -> custody.write(out));
    Arrays.stream(parts).forEach(part -> part.write(out));
    Arrays.stream(teams).forEach(team -> out.bits(team.nodes()).bits(team.staying()));
    Arrays.stream(records).forEach(out::count);
  }

  static Fold read(Decoder in, int parts) {
    Fold fold = new Fold(parts);
    fold.floor = in.count();
    Arrays.setAll(fold.custodies, part -> Custody.read(in, part, parts));
    Arrays.setAll(fold.parts, part -> PartState.read(in, part));
    Arrays.setAll(fold.teams, part -> new Team(part, in.bits(), in.bits()));
    Arrays.setAll(fold.records, _ -> in.count());
    fold.combineFacts();
    return fold;
  }
}
