package dev.escrow.ledger.context;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.escrow.ledger.dedup.Coverage;
import dev.escrow.ledger.dedup.IndexReport;
import dev.escrow.ledger.dedup.IndexReport.AskMatch;
import dev.escrow.ledger.dedup.IndexReport.Match;
import dev.escrow.ledger.dedup.Legacy;
import dev.escrow.ledger.dedup.Positions;
import dev.escrow.ledger.dedup.RecountPage;
import dev.escrow.ledger.dedup.Watermarks;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.proto.ComparisonsProto;
import dev.escrow.ledger.state.Component;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What the log knows of this site's duplicate indexes: the {@link Watermarks} of each slot's hash
 * ranges. Every match that they cover has been handed to the {@link Listener}.
 */
public final class Comparisons implements Component {
  /** The parts of the ledger that act on reports. A match may come more than once. */
  public interface Listener {
    void onMatch(Match match);

    void onAskMatch(int slot, AskMatch match);

    void onRecount(int slot, RecountPage page);

    void onLegacy(int slot, Legacy legacy);

    /** Follows the matches of a report that has advanced some of the slot's watermarks. */
    void onCompared(int slot);
  }

  private final LedgerContext site;
  private final Watermarks[][] bySlotAndRange;

  /** By slot, what holds in every range. */
  private final Watermarks[] least;

  /** By slot, the most that a replica has ever had on its disk. It shows when records are lost. */
  private final Coverage[] stored;

  /** Only indexes read this, and they can do without it, so no snapshot keeps it. */
  private List<Match> lastLoggedMatches = List.of();

  Comparisons(LedgerContext site, int slots) {
    this.site = site;
    bySlotAndRange = new Watermarks[slots][ChargeRecord.RANGES];
    least = new Watermarks[slots];
    stored = new Coverage[slots];
    Arrays.fill(stored, Coverage.NONE);
    for (int slot = 0; slot < slots; slot++) {
      replace(slot, ChargeRecord.ALL_RANGES, Watermarks.NONE);
    }
  }

  /** Takes an entry's reports. Their matches count even if their watermarks are out of date. */
  public void take(List<IndexReport> reports, Listener listener) {
    if (reports.isEmpty()) {
      return;
    }
    List<Match> matches = new ArrayList<>();
    for (IndexReport report : reports) {
      if (report.slot() < least.length) {
        take(report, listener);
        matches.addAll(report.matches());
      }
    }
    if (!matches.isEmpty()) {
      lastLoggedMatches = matches;
    }
  }

  private void take(IndexReport report, Listener listener) {
    int slot = report.slot();
    Watermarks[] logged = bySlotAndRange[slot];
    if (report.stored() != null) {
      stored[slot] = stored[slot].max(report.stored());
    }
    if (report.legacy() != null && site.upgrade.active() >= ProtocolVersion.FOURTH) {
      listener.onLegacy(slot, report.legacy());
    }
    site.generations.observeInIndex(report.generation(), report.tick());
    for (Match match : report.matches()) {
      if (match.isNeeded(logged[match.range()], site.generations.settled(slot))) {
        listener.onMatch(match);
      }
    }
    report.askMatches().forEach(match -> listener.onAskMatch(slot, match));
    if (report.recount() != null) {
      listener.onRecount(slot, report.recount());
    }
    Watermarks marks = report.watermarks();
    int ranges =
        report.ranges()
            & marks.rangesAdvanced(range -> logged[range], site.topology.configuration());
    if (ranges != 0) {
      replace(slot, ranges, marks);
      listener.onCompared(slot);
    }
  }

  private void replace(int slot, int ranges, Watermarks marks) {
    Watermarks[] logged = bySlotAndRange[slot];
    Watermarks lowest = marks;
    for (int range = 0; range < logged.length; range++) {
      if ((ranges >> range & 1) != 0) {
        logged[range] = marks;
      } else {
        lowest = lesser(lowest, logged[range]);
      }
    }
    least[slot] = lowest;
  }

  private static Watermarks lesser(Watermarks one, Watermarks other) {
    if (one.equals(other)) {
      return one;
    }
    return new Watermarks(
        Positions.byPayer(payer -> Math.min(one.of(payer), other.of(payer))),
        Math.min(one.asks(), other.asks()),
        Objects.equals(one.recoveredUnder(), other.recoveredUnder()) ? one.recoveredUnder() : null);
  }

  /** The watermarks of the ID's range. */
  public Watermarks of(int slot, Key id) {
    return ofRange(slot, ChargeRecord.rangeOf(id));
  }

  /** The payer's charges up to this position have been compared, in every range. */
  public long watermark(int slot, int payer) {
    return least[slot].of(payer);
  }

  public Watermarks ofRange(int slot, int range) {
    return bySlotAndRange[slot][range];
  }

  /**
   * Whether the payer's charges up to that position may be counted as spent. All members'
   * watermarks must have reached its generation, since an unread older charge can link two uses of
   * an ID and free one that was counted.
   */
  public boolean isChecked(int slot, int payer, long position) {
    return position <= least[slot].of(payer) && hasReachedGeneration(slot, position);
  }

  /** The same, but only against these members' charges. */
  public boolean isCheckedAmong(int members, int slot, int payer, long position) {
    return position <= least[slot].of(payer)
        && Position.generation(position) <= lowestGeneration(slot, members);
  }

  /** As {@link #isChecked}, for the ask at that position. */
  public boolean isAskChecked(int slot, long position) {
    return position <= least[slot].asks() && hasReachedGeneration(slot, position);
  }

  private boolean hasReachedGeneration(int slot, long position) {
    return position == Position.START || Position.generation(position) <= lowestGeneration(slot);
  }

  /** The generation of the lowest watermark of any member, in any range. */
  public long lowestGeneration(int slot) {
    return lowestGeneration(slot, site.topology.roster().members());
  }

  private long lowestGeneration(int slot, int members) {
    long lowest = Long.MAX_VALUE;
    for (int rest = members; rest != 0; rest &= rest - 1) {
      lowest = Math.min(lowest, least[slot].of(Integer.numberOfTrailingZeros(rest)));
    }
    return Position.generation(lowest);
  }

  /** Whether every range has compared fenced payers' records under the present configuration. */
  public boolean isRecovered(int slot) {
    return site.topology.roster().fenced() == 0
        || site.topology.configuration().equals(least[slot].recoveredUnder());
  }

  /** See {@link dev.escrow.ledger.dedup.IndexInput#stored}. */
  public Coverage stored(int slot) {
    long oldest = site.generations.current() - ChargeRecord.WINDOW;
    return stored[slot].map(
        all ->
            Positions.byPayer(
                payer ->
                    Position.generation(all.of(payer)) < oldest ? Position.START : all.of(payer)));
  }

  /** Whether this site has had another's stream on its disks up to there, in every range. */
  public boolean hasStored(int slot, int payer, long position) {
    return stored[slot].byRange().stream().allMatch(each -> each.of(payer) >= position);
  }

  public List<Match> lastLoggedMatches() {
    return lastLoggedMatches;
  }

  @Override
  public MessageLite save() {
    var proto = ComparisonsProto.newBuilder();
    for (int slot = 0; slot < least.length; slot++) {
      Map<Watermarks, Integer> rangesByMarks = new LinkedHashMap<>();
      for (int range = 0; range < ChargeRecord.RANGES; range++) {
        rangesByMarks.merge(bySlotAndRange[slot][range], 1 << range, Integer::sum);
      }
      for (var logged : rangesByMarks.entrySet()) {
        proto.addLogged(
            ComparisonsProto.Logged.newBuilder()
                .setSlot(slot)
                .setRanges(logged.getValue())
                .setWatermarks(logged.getKey().toProto()));
      }
    }
    if (!Arrays.stream(stored).allMatch(Coverage.NONE::equals)) {
      Arrays.stream(stored).map(Coverage::toProto).forEach(proto::addStored);
    }
    return proto.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    var proto = ComparisonsProto.parseFrom(saved);
    for (int slot = 0; slot < proto.getStoredCount(); slot++) {
      stored[slot] = Coverage.of(proto.getStored(slot));
    }
    for (ComparisonsProto.Logged logged : proto.getLoggedList()) {
      replace(logged.getSlot(), logged.getRanges(), Watermarks.of(logged.getWatermarks()));
    }
  }
}
