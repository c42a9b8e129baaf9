package dev.escrow.ledger.context;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.channel.Outbox;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.CongestionState;
import dev.escrow.ledger.state.Component;
import java.util.Arrays;

/**
 * Notices a queue on the urgent lanes. It works in laps: one begins with whatever has been sent,
 * and ends when every site that is not cut off has confirmed that. A loan cannot be overtaken once
 * it is sent, so background moves must hold back before that.
 */
public final class Congestion implements Component {
  /**
   * A frame and its receipt each wait for a heartbeat and an entry, so laps vary by most of this.
   */
  private static final long QUEUE_MILLIS = 140;

  private static final long UNKNOWN_MILLIS = 1_000;

  private final LedgerContext site;
  private final long[] awaitedEnds;

  /** It creeps up, to follow a route that has grown longer. */
  private final long[] fastestMillis;

  private long lapStartMillis;
  private boolean lapIsLate;
  private boolean lastLapWasLate;
  private boolean lapIsOver;

  Congestion(LedgerContext site) {
    this.site = site;
    awaitedEnds = new long[Topology.MAX_SITES];
    fastestMillis = new long[awaitedEnds.length];
    Arrays.fill(fastestMillis, UNKNOWN_MILLIS);
  }

  /** Follows an entry's receipts. */
  public void measure() {
    long tookMillis = site.nowMillis - lapStartMillis;
    lapIsOver = site.view.notUp() == site.view.cut();
    for (int to = 0; to < site.topology.size(); to++) {
      if (awaitedEnds[to] == 0 || !site.view.up(to)) {
        continue;
      }
      long usualMillis = Math.max(fastestMillis[to], site.topology.rttMillis(site.self, to));
      lapIsLate |= tookMillis > usualMillis + QUEUE_MILLIS;
      if (awaitedEnds[to] > site.streams.outbox(to, Lane.URGENT).start()) {
        lapIsOver = false;
      } else {
        fastestMillis[to] = Math.min(tookMillis, fastestMillis[to] + 1);
        awaitedEnds[to] = 0;
      }
    }
    if (lapIsOver) {
      lastLapWasLate = lapIsLate;
      lapIsLate = false;
    }
  }

  public boolean queued() {
    return lapIsLate || lastLapWasLate;
  }

  /** If so, what this entry sends is timed by the next. */
  public boolean lapIsOver() {
    return lapIsOver;
  }

  /** Follows the sealing of an entry's records. */
  public void endEntry() {
    if (lapIsOver) {
      lapStartMillis = site.nowMillis;
      for (int to = 0; to < site.topology.size(); to++) {
        Outbox outbox = site.streams.outbox(to, Lane.URGENT);
        awaitedEnds[to] = outbox.end() > outbox.start() && site.view.up(to) ? outbox.end() : 0;
      }
    }
  }

  @Override
  public CongestionState save() {
    var state = CongestionState.newBuilder();
    state
        .setLapStartMillis(lapStartMillis)
        .setLapIsLate(lapIsLate)
        .setLastLapWasLate(lastLapWasLate);
    for (int to = 0; to < site.topology.size(); to++) {
      state.addAwaitedEnds(awaitedEnds[to]).addFastestMillis(fastestMillis[to]);
    }
    return state.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    var state = CongestionState.parseFrom(saved);
    lapStartMillis = state.getLapStartMillis();
    lapIsLate = state.getLapIsLate();
    lastLapWasLate = state.getLastLapWasLate();
    for (int to = 0; to < state.getAwaitedEndsCount(); to++) {
      awaitedEnds[to] = state.getAwaitedEnds(to);
      fastestMillis[to] = state.getFastestMillis(to);
    }
  }
}
