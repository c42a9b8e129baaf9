package dev.escrow.bench.wan;

import dev.escrow.host.NodeId;
import java.util.List;
import java.util.random.RandomGenerator;

/** How the way from one node to another behaves for now. */
record Link(long delayNanos, double loss) {
  private static final int PACKET_BYTES = 1448;

  /** Linux waits this much longer than a round trip before it resends a packet on a timeout. */
  private static final long RESEND_TIMEOUT_NANOS = 200_000_000;

  static Link between(NodeId from, NodeId to, int[][] rttMillis, List<Impairment> impairments) {
    long delayNanos = rttMillis[from.site()][to.site()] * 1_000_000L / 2;
    double passes = 1;
    for (Impairment impairment : impairments) {
      if (impairment.affects().test(from, to)) {
        delayNanos += impairment.delayNanos();
        passes *= 1 - impairment.loss();
      }
    }
    return new Link(delayNanos, 1 - passes);
  }

  boolean isCut() {
    return loss >= 1;
  }

  /**
   * How long these bytes take over a link that is not cut. TCP turns loss into delay: it repairs a
   * lost packet in a round trip, and a lost repair after a timeout.
   */
  long travelNanos(int bytes, RandomGenerator random) {
    long nanos = delayNanos;
    if (loss > 0 && random.nextDouble() >= Math.pow(1 - loss, Math.ceilDiv(bytes, PACKET_BYTES))) {
      nanos += 2 * delayNanos;
      while (random.nextDouble() < loss) {
        nanos += 2 * delayNanos + RESEND_TIMEOUT_NANOS;
      }
    }
    return nanos;
  }
}
