package dev.escrow.node;

import dev.escrow.core.Ledger;
import dev.escrow.core.Reach;
import dev.escrow.core.Request;
import dev.escrow.core.Topology;
import java.util.stream.IntStream;

/**
 * In a partition, news of a top-up must reach every site before a caller who has been told of it
 * can be given an older refusal there. Neither call has time for a round trip. So the two share the
 * news's usual way between them: the repeated refusal waits for most of it, and the purchase's yes
 * for the rest.
 */
final class TopUpDelays {
  /** For the news to wait for a packet and for a commit. */
  private static final long SLACK_MILLIS = 30;

  /** With more, a caller could be told to retry first. */
  private static final long MOST_FOR_A_REFUSAL_MILLIS = 100;

  private final Ledger ledger;
  private final int self;

  TopUpDelays(Ledger ledger, int self) {
    this.ledger = ledger;
    this.self = self;
  }

  /** When the attempt may be given a repeated refusal, if that still holds. */
  long refusalDueNanos(Attempt attempt) {
    // A far caller's time is known only to within a round trip, of which it has spent half.
    long sentNanos =
        attempt.source == Attempt.Source.OTHER_SITE
            ? attempt.awaitedNanos + (attempt.arrivedNanos - attempt.awaitedNanos) / 2
            : attempt.askedNanos;
    return sentNanos + Millis.toNanos(Math.min(farthestMillis(), MOST_FOR_A_REFUSAL_MILLIS));
  }

  long yesDueNanos(Attempt attempt, Request.Purchase purchase) {
    long wayBackMillis = ledger.topology().rttMillis(self, purchase.madeAt()) / 2;
    long restMillis = farthestMillis() - MOST_FOR_A_REFUSAL_MILLIS - wayBackMillis;
    return attempt.appliedNanos + Millis.toNanos(restMillis);
  }

  /** How long news takes between this site and the farthest that is not cut off. */
  private long farthestMillis() {
    Topology topology = ledger.topology();
    return IntStream.range(0, topology.size())
        .filter(other -> other != self && topology.roster().has(other))
        .filter(other -> ledger.view().of(other) != Reach.CUT)
        .mapToLong(other -> topology.rttMillis(self, other) / 2 + SLACK_MILLIS)
        .max()
        .orElse(0);
  }
}
