package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.proto.ConfigurationProto;
import dev.escrow.ledger.proto.PreferencesProto;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Roster}, and a preference list of sites for each slot of accounts. The first member on
 * a slot's list is its steward. Sites that hear of the same configurations {@linkplain #merge
 * merge} them into the same one, in whatever order they heard.
 */
public final class Configuration {
  /** So many members keep each own-ID charge. The payer is one of them until it is fenced. */
  private static final int COPIES = 3;

  private final Roster roster;
  private final long version;
  private final List<List<Integer>> preferences;

  /** Each slot's members, in order of preference. */
  private final int[][] ranked;

  /**
   * @param version of the preference lists. No two sets of lists may have the same version
   * @param preferences the start of each slot's list. The other sites follow in the roster's order
   */
  public Configuration(Roster roster, long version, List<List<Integer>> preferences) {
    this.roster = roster;
    this.version = version;
    this.preferences = preferences;
    ranked = preferences.stream().map(first -> rank(first, roster)).toArray(int[][]::new);
  }

  private static int[] rank(List<Integer> first, Roster roster) {
    return IntStream.concat(
            first.stream().mapToInt(site -> site), IntStream.range(0, roster.size()))
        .distinct()
        .filter(roster::has)
        .toArray();
  }

  /** Gives each founding steward one slot, which passes to the other stewards in turn. */
  public static Configuration founding(int sites, List<Integer> stewards) {
    int slots = stewards.size();
    List<List<Integer>> lists =
        IntStream.range(0, slots)
            .mapToObj(
                slot ->
                    IntStream.range(slot, slot + slots)
                        .mapToObj(turn -> stewards.get(turn % slots))
                        .toList())
            .toList();
    return new Configuration(new Roster(sites, 0), 0, lists);
  }

  public Roster roster() {
    return roster;
  }

  public int slots() {
    return ranked.length;
  }

  public int stewardOf(int slot) {
    return ranked[slot].length == 0 ? Topology.NOBODY : ranked[slot][0];
  }

  /** The site that takes the slot over if its steward is lost, or {@link Topology#NOBODY}. */
  public int heirOf(int slot) {
    return ranked[slot].length < 2 ? Topology.NOBODY : ranked[slot][1];
  }

  /** The members in the slot's order of preference. */
  public IntStream ranking(int slot) {
    return IntStream.of(ranked[slot]);
  }

  /** The sites other than the payer that keep its stream for the slot, a bit each. */
  public int readersOf(int slot, int payer) {
    int wanted = roster.isFenced(payer) ? COPIES : COPIES - 1;
    int readers = 0;
    for (int site : ranked[slot]) {
      if (site != payer && Integer.bitCount(readers) < wanted) {
        readers |= 1 << site;
      }
    }
    return readers;
  }

  /** Whether nothing has changed since so many sites founded the cluster. */
  public boolean isFounding(int founders) {
    return version == 0 && roster.equals(new Roster(founders, 0));
  }

  public Configuration with(Roster changed) {
    return changed.equals(roster) ? this : new Configuration(changed, version, preferences);
  }

  public Configuration merge(Configuration other) {
    return (other.version > version ? other : this).with(roster.merge(other.roster));
  }

  public Encoder encode(Encoder out) {
    return roster
        .encode(out)
        .count(version)
        .all(preferences, list -> out.all(list, site -> out.count(site)));
  }

  public static Configuration decode(Decoder in) {
    return new Configuration(
        Roster.decode(in), in.count(), in.all(() -> in.all(() -> in.below(Topology.MAX_SITES))));
  }

  public ConfigurationProto toProto() {
    var proto = ConfigurationProto.newBuilder().setRoster(roster.toProto()).setVersion(version);
    preferences.forEach(list -> proto.addSlots(PreferencesProto.newBuilder().addAllSites(list)));
    return proto.build();
  }

  public static Configuration of(ConfigurationProto proto) {
    return new Configuration(
        Roster.of(proto.getRoster()),
        proto.getVersion(),
        proto.getSlotsList().stream()
            .map(list -> list.getSitesList().stream().map(Topology::checkSite).toList())
            .toList());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Configuration that
        && roster.equals(that.roster)
        && version == that.version;
  }

  @Override
  public int hashCode() {
    return Objects.hash(roster, version);
  }

  @Override
  public String toString() {
    return roster + " with lists " + preferences + " of version " + version;
  }
}
