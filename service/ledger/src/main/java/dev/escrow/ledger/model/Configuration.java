package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.proto.ConfigurationProto;
import dev.escrow.ledger.proto.PreferencesProto;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Roster}, and a preference list of sites for each slot of accounts. The first member on
 * a slot's list is its steward. Sites that hear of the same configurations {@linkplain #merge
 * merge} them into the same one, in whatever order they heard.
 *
 * <p>A <em>move</em> gives one slot a new list. A <em>retiring</em> site is a member that takes no
 * new work, and a <em>retired</em> one has fenced itself once it held nothing.
 */
public final class Configuration {
  /** So many members keep each own-ID charge. The payer is one of them until it is fenced. */
  private static final int COPIES = 3;

  /**
   * @param version no two lists of a slot have the same
   * @param first the start of the list. The other sites follow in the roster's order
   */
  private record Preferences(long version, List<Integer> first) {}

  private final Roster roster;
  private final List<Preferences> preferences;

  /** The sites that have been ordered to retire, a bit each. */
  private final int retiring;

  /** How often all orders to retire have been called off. It tells later orders from those. */
  private final long reprieves;

  private final int retired;
  private final long moves;

  /** Each slot's members, in order of preference. */
  private final int[][] ranked;

  private Configuration(
      Roster roster, List<Preferences> preferences, int retiring, long reprieves, int retired) {
    this.roster = roster;
    this.preferences = preferences;
    this.retiring = retiring;
    this.reprieves = reprieves;
    this.retired = retired & roster.fenced();
    moves = preferences.stream().mapToLong(Preferences::version).sum();
    ranked = preferences.stream().map(list -> rank(list.first, roster)).toArray(int[][]::new);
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
    List<Preferences> lists =
        IntStream.range(0, slots)
            .mapToObj(
                slot ->
                    IntStream.range(slot, slot + slots)
                        .mapToObj(turn -> stewards.get(turn % slots))
                        .toList())
            .map(first -> new Preferences(0, first))
            .toList();
    return new Configuration(new Roster(sites, 0), lists, 0, 0, 0);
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
    return roster.equals(new Roster(founders, 0)) && orders() == 0 && moves() == 0;
  }

  /** It rises with each move of the slot, and is 0 before the first. */
  public long versionOf(int slot) {
    return preferences.get(slot).version;
  }

  /** Whether that site, as the slot's steward, made its latest move. */
  public boolean wasLastMovedBy(int slot, int site) {
    return slot < slots() && versionOf(slot) != 0 && versionOf(slot) % Topology.MAX_SITES == site;
  }

  /** It rises with each move. So a site has heard of no more moves than a sender with the same. */
  public long moves() {
    return moves;
  }

  /** Whether there has been no fence and no move. */
  public boolean hasFoundingStewards() {
    return roster.fenced() == 0 && moves == 0;
  }

  /** Puts that member first on the slot's list. The slot's steward becomes its heir. */
  public Configuration moving(int slot, int to) {
    // Sites that have not heard of the same fences may both take themselves for the steward.
    long version =
        (versionOf(slot) / Topology.MAX_SITES + 1) * Topology.MAX_SITES + stewardOf(slot);
    List<Integer> first =
        IntStream.concat(IntStream.of(to), ranking(slot)).distinct().boxed().toList();
    List<Preferences> changed = new ArrayList<>(preferences);
    changed.set(slot, new Preferences(version, first));
    return new Configuration(roster, changed, retiring, reprieves, retired);
  }

  /** The retiring members, a bit each. If no other member is left, they all serve again. */
  public int retiring() {
    return (roster.members() & ~retiring) == 0 ? 0 : roster.members() & retiring;
  }

  public Configuration retiring(int site) {
    return new Configuration(roster, preferences, retiring | 1 << site, reprieves, retired);
  }

  /** Calls the orders to retire off for good, if every member has one. */
  public Configuration reprievingTheLast() {
    return (roster.members() & ~retiring) == 0
        ? new Configuration(roster, preferences, 0, reprieves + 1, retired)
        : this;
  }

  /** The retiring sites' bits, with the count of reprieves above them. */
  private long orders() {
    return reprieves << Topology.MAX_SITES | retiring;
  }

  private int retiringAfter(long latestReprieve) {
    return reprieves == latestReprieve ? retiring : 0;
  }

  public Configuration retired(int site) {
    return new Configuration(
        roster.fencing(site), preferences, retiring, reprieves, retired | 1 << site);
  }

  /** The fenced sites that did not retire, and so may have taken rights and IDs with them. */
  public int lost() {
    return roster.fenced() & ~retired;
  }

  public Configuration with(Roster changed) {
    return changed.equals(roster)
        ? this
        : new Configuration(changed, preferences, retiring, reprieves, retired);
  }

  public Configuration merge(Configuration other) {
    List<Preferences> latest =
        IntStream.range(0, slots())
            .mapToObj(
                slot ->
                    (slot < other.slots() && other.versionOf(slot) > versionOf(slot) ? other : this)
                        .preferences.get(slot))
            .toList();
    long reprieve = Math.max(reprieves, other.reprieves);
    int ordered = retiringAfter(reprieve) | other.retiringAfter(reprieve);
    return new Configuration(
        roster.merge(other.roster), latest, ordered, reprieve, retired | other.retired);
  }

  public Encoder encode(Encoder out) {
    return roster
        .encode(out)
        .all(preferences, list -> out.count(list.version).all(list.first, site -> out.count(site)))
        .count(orders())
        .count(retired);
  }

  public static Configuration decode(Decoder in) {
    Roster roster = Roster.decode(in);
    List<Preferences> lists =
        in.all(() -> new Preferences(in.count(), in.all(() -> in.below(Topology.MAX_SITES))));
    long orders = in.count();
    return new Configuration(
        roster,
        lists,
        (int) (orders % (1 << Topology.MAX_SITES)),
        orders >> Topology.MAX_SITES,
        in.below(1 << Topology.MAX_SITES));
  }

  public ConfigurationProto toProto() {
    var proto = ConfigurationProto.newBuilder().setRoster(roster.toProto());
    preferences.forEach(
        list -> proto.addSlotsBuilder().setVersion(list.version).addAllSites(list.first));
    return proto.setRetiring(retiring).setReprieves(reprieves).setRetired(retired).build();
  }

  public static Configuration of(ConfigurationProto proto) {
    return new Configuration(
        Roster.of(proto.getRoster()),
        proto.getSlotsList().stream().map(Configuration::preferencesOf).toList(),
        proto.getRetiring(),
        proto.getReprieves(),
        proto.getRetired());
  }

  private static Preferences preferencesOf(PreferencesProto list) {
    return new Preferences(
        list.getVersion(), list.getSitesList().stream().map(Topology::checkSite).toList());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    if (!(other instanceof Configuration that) || slots() != that.slots()) {
      return false;
    }
    for (int slot = 0; slot < slots(); slot++) {
      if (versionOf(slot) != that.versionOf(slot)) {
        return false;
      }
    }
    return roster.equals(that.roster) && orders() == that.orders() && retired == that.retired;
  }

  @Override
  public int hashCode() {
    return Objects.hash(roster, moves(), orders(), retired);
  }

  @Override
  public String toString() {
    return "%s with %s, retiring %d and retired %d"
        .formatted(roster, preferences, retiring, retired);
  }
}
