package dev.escrow.node.dedup;

import static java.util.concurrent.TimeUnit.MINUTES;

import dev.escrow.ledger.dedup.Positions;
import dev.escrow.ledger.dedup.StreamMark;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.node.dedup.IndexMessage.Status;
import java.util.ArrayDeque;

/**
 * The site to which an operator wants to move one slot, while its index catches up with this one.
 *
 * <p>A steward refuses no own ID until its index has every member's stream. If it fetched those
 * only after the move, callers would wait for a whole retention period's IDs to cross the links. So
 * the order enters the log only once they have crossed. That saves time, and no answer rests on it.
 */
final class NextSteward {
  /** An order that is not repeated for this long has been given up. */
  private static final long ORDER_LASTS_NANOS = MINUTES.toNanos(1);

  /** The site has caught up once it has what this one had compared so many polls ago. */
  private static final int POLLS_BEHIND = 8;

  final int site;
  private final ArrayDeque<Positions> compared = new ArrayDeque<>();
  private long orderedNanos;
  private int rangesCaughtUp;

  NextSteward(int site) {
    this.site = site;
  }

  void onOrder(long nowNanos) {
    orderedNanos = nowNanos;
  }

  boolean isGivenUp(long nowNanos) {
    return nowNanos - orderedNanos > ORDER_LASTS_NANOS;
  }

  void onPoll(Positions watermarks) {
    compared.add(watermarks);
    if (compared.size() > POLLS_BEHIND) {
      compared.remove();
    }
  }

  /** Takes the status of one of that site's replicas. */
  void onStatus(Status status, int members) {
    Positions held =
        Positions.fromList(status.cursors().stream().map(StreamMark::position).toList());
    if (!compared.isEmpty() && held.reach(compared.getFirst(), members)) {
      rangesCaughtUp |= status.ranges();
    }
  }

  boolean hasCaughtUp() {
    return rangesCaughtUp == ChargeRecord.ALL_RANGES;
  }
}
