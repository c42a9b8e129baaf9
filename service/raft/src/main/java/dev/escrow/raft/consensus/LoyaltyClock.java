package dev.escrow.raft.consensus;

import dev.escrow.host.Loop;
import java.time.Instant;
import java.time.InstantSource;

/**
 * MicroRaft's clock. It refuses to vote for one second after it has heard a leader, and its
 * timeouts are whole seconds. So a second on this clock lasts as long as that loyalty should.
 */
final class LoyaltyClock implements InstantSource {
  /** A node that heard its leader this recently will not vote for another. */
  private static final long LOYALTY_NANOS = 150_000_000;

  private final Loop loop;
  private long originNanos;

  LoyaltyClock(Loop loop) {
    this.loop = loop;
    originNanos = loop.nanos() - LOYALTY_NANOS;
  }

  /** Jumps ahead, so that any leader was heard too long ago to count. */
  void endLoyalty() {
    originNanos -= LOYALTY_NANOS;
  }

  @Override
  public long millis() {
    return (loop.nanos() - originNanos) / (LOYALTY_NANOS / 1000);
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }
}
