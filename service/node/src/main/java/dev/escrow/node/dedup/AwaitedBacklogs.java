package dev.escrow.node.dedup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.host.Loop;

/**
 * Knows whether a node is sending or taking in a backlog that a steward must compare. Refusals and
 * complete balances wait for such a backlog, and no call waits for another reader's copy. So the
 * copies' backlogs go at their slowest meanwhile. See journal/bug-settling-behind-a-backlog.md.
 */
final class AwaitedBacklogs {
  /** A backlog that has stood still for longer needs none of this node's time. */
  private static final long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(500);

  private final Loop loop;
  private long movingUntilNanos;

  AwaitedBacklogs(Loop loop) {
    this.loop = loop;
    movingUntilNanos = loop.nanos();
  }

  /** Notes a batch for a steward, which so many records follow. */
  void moved(long left) {
    if (left >= IntakePace.LEAST_BACKLOG) {
      movingUntilNanos = loop.nanos() + LONGEST_GAP_NANOS;
    }
  }

  boolean areMoving() {
    return movingUntilNanos - loop.nanos() > 0;
  }
}
