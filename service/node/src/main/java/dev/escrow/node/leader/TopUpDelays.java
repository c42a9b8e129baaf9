package dev.escrow.node.leader;

import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Reach;
import dev.escrow.node.config.Millis;
import dev.escrow.node.detector.Reachability;
import dev.escrow.node.request.Attempt;
import dev.escrow.node.wan.Notices;
import dev.escrow.node.wan.Pacer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * In a partition, news of a top-up must reach every site before a caller who has been told of it
 * can be given an older refusal there. Neither call has time for a round trip, so the two share the
 * news's way between them. The purchase's yes waits for as long as this site's {@link Notices} have
 * promised, and a repeated refusal until every other site's cover the moment when it was asked for.
 */
final class TopUpDelays {
  private final Ledger ledger;
  private final int self;
  private final int sites;
  private final IntFunction<Notices> noticesOf;

  /**
   * What had been promised when each recent purchase was credited, or each account got units back
   * from a hold or a refund. Its retries wait no longer.
   */
  private final SequencedMap<Key, Long> promised = new LinkedHashMap<>();

  /**
   * @param sites how many this node's cluster file names
   */
  TopUpDelays(Ledger ledger, int self, int sites, IntFunction<Notices> noticesOf) {
    this.sites = sites;
    this.ledger = ledger;
    this.self = self;
    this.noticesOf = noticesOf;
  }

  /** Whether the ledger knows of every top-up that the attempt's caller could have been told of. */
  boolean isInformedFor(Attempt attempt) {
    // A far caller's time is known only to within a round trip, of which it has spent half. Its
    // date
    // is only a lower bound, so one that is far older than that tells nothing more.
    long ageNanos =
        Math.min(
            attempt.arrivedNanos - attempt.awaitedNanos,
            attempt.origin.roundTripNanos() + 2 * Pacer.HEARTBEAT_NANOS);
    long sentNanos =
        attempt.source == Attempt.Source.OTHER_SITE
            ? attempt.arrivedNanos - ageNanos / 2
            : attempt.askedNanos;
    return inReach().allMatch(notices -> notices.informedNanos() - sentNanos >= 0);
  }

  void toppedUp(Key subject, long nowNanos) {
    while (!promised.isEmpty() && nowNanos - promised.firstEntry().getValue() > 0) {
      promised.pollFirstEntry();
    }
    long dueNanos = latest(Notices::promisedNanos, nowNanos);
    if (dueNanos - nowNanos > 0) {
      promised.putLast(subject, dueNanos);
    }
  }

  long yesDueNanos(Key subject, int madeAt, long nowNanos) {
    Long known = promised.get(subject);
    long dueNanos = known != null ? known : nowNanos;
    if (ledger.view().cut() != 0 || others().anyMatch(ledger::hasToldAllTopUpsTo)) {
      dueNanos = Reachability.later(dueNanos, latest(Notices::inheritedNanos, nowNanos));
    }
    return dueNanos - Millis.toNanos(ledger.topology().rttMillis(self, madeAt) / 2);
  }

  private long latest(ToLongFunction<Notices> moment, long nowNanos) {
    return inReach().mapToLong(moment).reduce(nowNanos, Reachability::later);
  }

  private Stream<Notices> inReach() {
    return others().filter(other -> ledger.view().of(other) != Reach.CUT).mapToObj(noticesOf);
  }

  private IntStream others() {
    return IntStream.range(0, Math.min(ledger.topology().size(), sites))
        .filter(other -> other != self && ledger.topology().roster().has(other));
  }
}
