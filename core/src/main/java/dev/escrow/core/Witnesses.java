package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;

/**
 * Which sites are worth waiting for as a purchase's second witness. A site with full disks is up
 * and yet takes nothing, perhaps for hours, and must not stop every other site's sales. So one that
 * leaves a request unanswered for too long is passed over until it next replies.
 */
final class Witnesses {
  /** How much longer than a round trip a reply may take. */
  private static final long PATIENCE_MILLIS = 200;

  /** In a partition a caller is owed an answer in 200 ms, and may have used half to get here. */
  private static final int NEAR_MILLIS = 75;

  /** The travel that leaves room, in the promised 500 ms, for four commits and their batching. */
  private static final int TRAVEL_MILLIS = 375;

  private final Site site;
  private final long[] askedMillis = new long[Topology.MAX_SITES];

  // The sites that have been asked since they last replied, and those of them that are overdue.
  private int awaited;
  private int overdue;

  Witnesses(Site site) {
    this.site = site;
  }

  /** The other sites that are up and not overdue. */
  int prompt() {
    return site.upSites() & ~overdue & ~(1 << site.self);
  }

  /** Whether a caller can wait for two witnesses, which in a partition must both be near. */
  boolean twoFitInTime() {
    int limitMillis = site.partitioned() ? NEAR_MILLIS : TRAVEL_MILLIS;
    int near = 0;
    for (int rest = site.partitioned() ? prompt() : site.clocks.others();
        rest != 0;
        rest &= rest - 1) {
      int other = Integer.numberOfTrailingZeros(rest);
      near += site.topology.rttMillis(site.self, other) <= limitMillis ? 1 : 0;
    }
    return near >= 2;
  }

  /**
   * Whether a purchase has time to go from that site to this one, to the nearest other, and back.
   */
  boolean secondFitsInTimeFor(int forwarder) {
    int witness = site.nearestUp(~(1 << forwarder));
    return witness == Topology.NOBODY
        || site.topology.helpMillis(forwarder, witness, site.self) <= TRAVEL_MILLIS;
  }

  void await(int sites) {
    for (int rest = sites & ~awaited; rest != 0; rest &= rest - 1) {
      askedMillis[Integer.numberOfTrailingZeros(rest)] = site.nowMillis;
    }
    awaited |= sites;
  }

  void onReply(int from) {
    awaited &= ~(1 << from);
    overdue &= ~(1 << from);
  }

  boolean mayBecomeOverdue() {
    return awaited != overdue;
  }

  /** Tells whether any site has just become overdue. */
  boolean noteOverdue() {
    int before = overdue;
    for (int rest = awaited & ~overdue; rest != 0; rest &= rest - 1) {
      int other = Integer.numberOfTrailingZeros(rest);
      long limitMillis = site.topology.rttMillis(site.self, other) + PATIENCE_MILLIS;
      overdue |= site.nowMillis - askedMillis[other] > limitMillis ? 1 << other : 0;
    }
    return overdue != before;
  }

  void save(Encoder out) {
    out.count(awaited).count(overdue);
    for (int rest = awaited; rest != 0; rest &= rest - 1) {
      out.count(askedMillis[Integer.numberOfTrailingZeros(rest)]);
    }
  }

  void load(Decoder in) {
    awaited = (int) in.count();
    overdue = (int) in.count();
    for (int rest = awaited; rest != 0; rest &= rest - 1) {
      askedMillis[Integer.numberOfTrailingZeros(rest)] = in.count();
    }
  }
}
