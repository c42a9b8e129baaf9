package dev.escrow.workload.faults;

import dev.escrow.workload.model.Wan;
import java.util.Arrays;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The cluster from one change in its faults to the next, and what follows from that: who is down,
 * who can reach whom, and how much longer packets take. Immutable. Sets of sites are bits.
 *
 * <p>What the checks ask about every late attempt is worked out once, here. Otherwise judging the
 * late attempts of one stall would make a driver late with the next ones.
 */
public final class Era {
  private static final long NO_ROUTE = Long.MAX_VALUE / 8;

  private final Wan wan;
  private final long fromNanos;
  private final Link[][] links;
  private final Health[][] health;
  private final long leadersFailed;
  private final long down;
  private final long absent;
  private final long[][] travelNanos;
  private final long[] outOfReach;
  private final long[] audible;
  private final long[] addedTravelNanos;
  private final long[] syncDelayNanos;
  private final long withoutMajority;
  private final boolean hasCut;
  private final boolean hasLoss;
  private final boolean hasFault;

  Era(Wan wan, long fromNanos, Link[][] links, Health[][] health, long leadersFailed) {
    this.wan = wan;
    this.fromNanos = fromNanos;
    this.links = Arrays.stream(links).map(Link[]::clone).toArray(Link[][]::new);
    this.health = health;
    this.leadersFailed = leadersFailed;
    int sites = wan.size();
    down = where(site -> !isMajority(site, members(site).filter(Health::serves).count()));
    absent = where(site -> members(site).findAny().isEmpty());
    travelNanos = new long[sites][sites];
    for (int site = 0; site < sites; site++) {
      int from = site;
      Arrays.setAll(travelNanos[from], to -> route(from, to));
    }
    outOfReach = new long[sites];
    Arrays.setAll(outOfReach, a -> where(b -> !carries(a, b) || !carries(b, a)));
    audible = new long[sites];
    Arrays.setAll(audible, this::findAudible);
    addedTravelNanos = new long[sites];
    Arrays.setAll(addedTravelNanos, this::findAddedTravel);
    hasCut = where(a -> where(b -> !links[a][b].delivers()) != 0) != 0;
    hasLoss = endsAmong(~0L, this::isLossy) != 0;
    hasFault =
        !Arrays.stream(links).flatMap(Arrays::stream).allMatch(Link.HEALTHY::equals)
            || !Arrays.stream(health).flatMap(Arrays::stream).allMatch(Health.WELL::equals);
    withoutMajority =
        where(site -> !isMajority(site, members(site).filter(h -> !h.excused()).count()));
    syncDelayNanos = new long[sites];
    Arrays.setAll(syncDelayNanos, this::findSyncDelay);
  }

  public long fromNanos() {
    return fromNanos;
  }

  /** Whether some link is cut, even one that a third site makes up for. */
  public boolean hasCut() {
    return hasCut;
  }

  /** Whether anything but a clock is wrong with any node or link. */
  public boolean hasFault() {
    return hasFault;
  }

  /** The sites whose leader failed as this era began. */
  public long leadersFailed() {
    return leadersFailed;
  }

  /** The sites without a ready majority of their members. */
  public long down() {
    return down;
  }

  /** The sites that have yet to join or have been given up. They are down, but partition nobody. */
  public long absent() {
    return absent;
  }

  /** The sites at either end of a link between two of these that loses some of its packets. */
  public long lossyAmong(long sites) {
    return hasLoss ? endsAmong(sites, this::isLossy) : 0;
  }

  public boolean isFaulty(int site, int node) {
    return health[site][node].excused();
  }

  /** Whether the nodes that are not faulty are too few to decide anything. */
  public boolean lacksMajority(int site) {
    return (withoutMajority >>> site & 1) != 0;
  }

  /** What slow disks add to a sync by the fastest majority of a site that is not down. */
  public long syncDelayNanos(int site) {
    return syncDelayNanos[site];
  }

  private long findSyncDelay(int site) {
    return members(site)
        .filter(Health::serves)
        .mapToLong(Health::syncDelayNanos)
        .sorted()
        .skip(members(site).count() / 2)
        .findFirst()
        .orElse(0);
  }

  /** The sites that this one cannot exchange messages with, even through a third. */
  public long outOfReach(int site) {
    return outOfReach[site];
  }

  public boolean isPartitioned(int site) {
    return (outOfReach[site] & ~absent) != 0;
  }

  public boolean reachesAnother(int site) {
    return Long.bitCount(outOfReach[site]) < wan.size() - 1;
  }

  /**
   * Whether the site reaches too few others for a purchase or a refund to outlive it. That takes
   * two, or one in a cluster of two or three sites.
   */
  public boolean lacksWitnesses(int site) {
    int others = wan.size() - Long.bitCount(absent | 1L << site);
    int inReach = others - Long.bitCount(outOfReach[site] & ~absent & ~(1L << site));
    return inReach < (others >= 3 ? 2 : Math.min(1, others));
  }

  /** The sites whose packets the links could bring to this one by any path, itself included. */
  public long audible(int site) {
    return audible[site];
  }

  /** Whether a message gets from one site to the other, directly or through a third. */
  public boolean carries(int from, int to) {
    return travelNanos[from][to] < NO_ROUTE;
  }

  /** One way, with detours and added delays. Only for sites between which it {@link #carries}. */
  public long travelNanos(int from, int to) {
    return travelNanos[from][to];
  }

  /** The same, if a detour is taken even when the direct link works but is slower. */
  public long quickestNanos(int from, int to) {
    long best = hop(from, to);
    for (int third = 0; third < wan.size(); third++) {
      best = Math.min(best, hop(from, third) + hop(third, to));
    }
    return best;
  }

  /** The most that detours and delays add to asking one site, which in turn asks another. */
  public long addedTravelNanos(int site) {
    return addedTravelNanos[site];
  }

  public Link link(int from, int to) {
    return links[from][to];
  }

  public boolean isLossy(int from, int to) {
    return isLossy(links[from][to]);
  }

  /** Whether, since then, a link between two of these sites came back or was routed round. */
  public boolean reroutedSince(Era earlier, long sites) {
    return endsAmong(sites, (a, b) -> reroutedSince(earlier, a, b)) != 0;
  }

  /** Whether delay has been added to some link since then. */
  public boolean isSlowerThan(Era earlier) {
    return where(a -> where(b -> isSlowerThan(earlier, a, b)) != 0) != 0;
  }

  private boolean isSlowerThan(Era earlier, int from, int to) {
    return links[from][to].addedDelayNanos() > earlier.links[from][to].addedDelayNanos();
  }

  private boolean reroutedSince(Era earlier, int from, int to) {
    boolean healed =
        links[from][to].loss() == 0
            && links[from][to].delivers()
            && isLossy(earlier.links[from][to]);
    healed |= links[from][to].delivers() && !earlier.links[from][to].delivers();
    boolean detour = !links[from][to].delivers() && carries(from, to);
    boolean newRoute =
        earlier.links[from][to].delivers()
            || earlier.travelNanos[from][to] != travelNanos[from][to];
    return healed || (detour && newRoute);
  }

  boolean isLike(Link[][] otherLinks, Health[][] otherHealth) {
    return Arrays.deepEquals(links, otherLinks) && Arrays.deepEquals(health, otherHealth);
  }

  Health health(int site, int node) {
    return health[site][node];
  }

  private long route(int from, int to) {
    if (from == to) {
      return 0;
    }
    return hop(from, to) == NO_ROUTE ? quickestNanos(from, to) : hop(from, to);
  }

  private long hop(int from, int to) {
    boolean open = links[from][to].delivers() && (down & ((1L << from) | (1L << to))) == 0;
    return open ? wan.oneWayNanos(from, to) + links[from][to].addedDelayNanos() : NO_ROUTE;
  }

  private long findAudible(int site) {
    long found = 1L << site;
    for (long known = 0; known != found; ) {
      known = found;
      long hearers = known;
      found |= where(from -> (where(to -> links[from][to].delivers()) & hearers) != 0);
    }
    return found;
  }

  private long findAddedTravel(int site) {
    long most = 0;
    for (int asked = 0; asked < wan.size(); asked++) {
      for (int holder = 0; holder < wan.size(); holder++) {
        most = Math.max(most, addedRoundTrip(site, asked) + addedRoundTrip(asked, holder));
      }
    }
    return most;
  }

  private long addedRoundTrip(int a, int b) {
    return carries(a, b) && carries(b, a)
        ? Math.max(0, travelNanos[a][b] + travelNanos[b][a] - 2 * wan.oneWayNanos(a, b))
        : 0;
  }

  private static boolean isLossy(Link link) {
    return link.delivers() && link.loss() > 0;
  }

  private boolean isMajority(int site, long nodes) {
    return nodes * 2 > members(site).count();
  }

  private Stream<Health> members(int site) {
    return Arrays.stream(health[site]).filter(Health::member);
  }

  private long endsAmong(long sites, BiPredicate<Integer, Integer> link) {
    return sites & where(a -> (sites & where(b -> link.test(a, b) || link.test(b, a))) != 0);
  }

  private long where(IntPredicate test) {
    long sites = 0;
    for (int site = 0; site < wan.size(); site++) {
      sites |= test.test(site) ? 1L << site : 0;
    }
    return sites;
  }
}
