package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.Arrays;

/**
 * Notices a queue building on an urgent lane, by timing one record at a time until it is confirmed.
 * A loan cannot be overtaken once it is sent, so background moves must hold back before that.
 */
final class Congestion {
  /** Receipts wait for a heartbeat and for an entry, so they vary by half of this anyway. */
  private static final long QUEUE_MILLIS = 150;

  private static final long UNKNOWN_MILLIS = 1_000;

  private final Site site;
  private final long[] timedEnds;
  private final long[] sentMillis;

  /** It creeps up, to follow a route that has grown longer. */
  private final long[] fastestMillis;

  Congestion(Site site) {
    this.site = site;
    timedEnds = new long[site.topology.size()];
    sentMillis = new long[timedEnds.length];
    fastestMillis = new long[timedEnds.length];
    Arrays.fill(fastestMillis, UNKNOWN_MILLIS);
  }

  /** Whether the lane to any site in reach has a queue. */
  boolean measure() {
    boolean queued = false;
    for (int to = 0; to < timedEnds.length; to++) {
      Shelf.Spool outbox = site.streams.outbox(to, Lane.URGENT);
      long tookMillis = site.nowMillis - sentMillis[to];
      if (timedEnds[to] > outbox.start()) {
        long usualMillis = Math.max(fastestMillis[to], site.topology.rttMillis(site.self, to));
        queued |= site.view.up(to) && tookMillis > usualMillis + QUEUE_MILLIS;
        continue;
      }
      if (timedEnds[to] > 0) {
        fastestMillis[to] = Math.min(tookMillis, fastestMillis[to] + 1);
      }
      timedEnds[to] = outbox.end() > outbox.start() ? outbox.end() : 0;
      sentMillis[to] = site.nowMillis;
    }
    return queued;
  }

  void save(Encoder out) {
    for (int to = 0; to < timedEnds.length; to++) {
      out.count(timedEnds[to]).count(sentMillis[to]).count(fastestMillis[to]);
    }
  }

  void load(Decoder in) {
    for (int to = 0; to < timedEnds.length; to++) {
      timedEnds[to] = in.count();
      sentMillis[to] = in.count();
      fastestMillis[to] = in.count();
    }
  }
}
