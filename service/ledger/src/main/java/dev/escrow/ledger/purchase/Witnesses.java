package dev.escrow.ledger.purchase;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.WitnessesState;
import dev.escrow.ledger.proto.WitnessesState.TimedRequest;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which sites are worth waiting for as a purchase's second witness. A site with full disks is up
 * and yet takes nothing, perhaps for hours, and must not stop every other site's sales. So one that
 * leaves a request unanswered for too long is passed over until it next replies.
 *
 * <p>One that lags may keep replying, each time to an old request. So one request at a time is
 * timed, and while a site's last was slow, another is asked beside it.
 */
final class Witnesses {
  /** How much longer than a round trip a reply may take. */
  private static final long PATIENCE_MILLIS = 200;

  /** How much longer than a round trip a reply takes from a site that lags. */
  private static final long LAG_MILLIS = 125;

  /** A timed request that has had no reply for so long is replaced by the next. */
  private static final long TIMED_MILLIS = 10_000;

  /** In a partition a caller is owed an answer in 200 ms, and may have used half to get here. */
  private static final int NEAR_MILLIS = 75;

  /** The travel that leaves room, in the promised 500 ms, for four commits and their batching. */
  private static final int TRAVEL_MILLIS = 375;

  private record Timed(Key sale, long askedMillis) {}

  private final LedgerContext site;
  private final long[] askedMillis = new long[Topology.MAX_SITES];

  // The sites that have been asked since they last replied, and those of them that are overdue.
  private int awaited;
  private int overdue;

  private final Map<Integer, Timed> timed = new TreeMap<>();
  private int lagging;

  Witnesses(LedgerContext site) {
    this.site = site;
  }

  /** The other sites that are up and not overdue. */
  int prompt() {
    return site.upSites() & ~overdue & ~(1 << site.self);
  }

  /** The nearest, but a retiring site only for want of another, since its feed must end. */
  int bestOf(int candidates) {
    int staying = candidates & ~site.topology.configuration().retiring();
    boolean sparesTheRetiring = staying != 0 && site.upgrade.active() >= ProtocolVersion.FOURTH;
    return site.nearestUp(sparesTheRetiring ? staying : candidates);
  }

  /** Whether a caller can wait for two witnesses, which in a partition must both be near. */
  boolean twoFitInTime() {
    int limitMillis = site.partitioned() ? NEAR_MILLIS : TRAVEL_MILLIS;
    int near = 0;
    for (int rest = site.partitioned() ? prompt() : site.others(); rest != 0; rest &= rest - 1) {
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

  int lagging() {
    return lagging;
  }

  /** Notes a request in the urgent lane. */
  void time(int witness, Key sale) {
    Timed earlier = timed.get(witness);
    if (earlier == null || site.nowMillis - earlier.askedMillis > TIMED_MILLIS) {
      timed.put(witness, new Timed(sale, site.nowMillis));
    }
  }

  void onReply(int from, Key sale) {
    Timed request = timed.get(from);
    if (request != null && request.sale.equals(sale)) {
      timed.remove(from);
      long lagMillis =
          site.nowMillis - request.askedMillis - site.topology.rttMillis(site.self, from);
      lagging = lagMillis > LAG_MILLIS ? lagging | 1 << from : lagging & ~(1 << from);
    }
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

  WitnessesState save() {
    var state =
        WitnessesState.newBuilder().setLagging(lagging).setAwaited(awaited).setOverdue(overdue);
    timed.forEach(
        (witness, request) ->
            state.addTimed(
                TimedRequest.newBuilder()
                    .setWitness(witness)
                    .setSale(request.sale.toProto())
                    .setAskedMillis(request.askedMillis)));
    for (int rest = awaited; rest != 0; rest &= rest - 1) {
      state.addAskedMillis(askedMillis[Integer.numberOfTrailingZeros(rest)]);
    }
    return state.build();
  }

  void load(WitnessesState state) {
    for (TimedRequest each : state.getTimedList()) {
      timed.put(each.getWitness(), new Timed(Key.of(each.getSale()), each.getAskedMillis()));
    }
    lagging = state.getLagging();
    awaited = state.getAwaited();
    overdue = state.getOverdue();
    for (int rest = awaited, next = 0; rest != 0; rest &= rest - 1) {
      askedMillis[Integer.numberOfTrailingZeros(rest)] = state.getAskedMillis(next++);
    }
  }
}
