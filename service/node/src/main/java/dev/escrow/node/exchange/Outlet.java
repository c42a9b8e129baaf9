package dev.escrow.node.exchange;

import static dev.escrow.raft.model.ReplicatedLog.NOBODY;

import dev.escrow.base.Limits;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.host.NodeId;
import dev.escrow.node.config.Millis;
import dev.escrow.node.exchange.Bundle.Delivery;
import dev.escrow.node.exchange.Bundle.Hail;
import dev.escrow.node.exchange.Bundle.Outgoing;
import dev.escrow.node.exchange.Bundle.Slip;
import dev.escrow.raft.model.Cadence;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * One part's way to its site's {@link Exchange}, while this node is its primary. It sends a bundle
 * once a record has been applied, since that is when the ledger has news for other sites.
 */
final class Outlet {
  /** Datagrams go straight once a bundle is unanswered for this long, which few stalls last. */
  private static final long PATIENCE_NANOS = Millis.toNanos(120);

  /**
   * A delivery that echoes an older bundle has been held up, and its datagrams could hide a cut.
   */
  private static final long STALE_NANOS = Millis.toNanos(300);

  /** The sequencer speaks to a primary far more often. */
  private static final long ADVICE_LASTS_NANOS = Millis.toNanos(500);

  /** By then the farthest site has heard that this primary is leaving, and its last have come. */
  private static final long LEAVING_NANOS = Millis.toNanos(600);

  private static final long HAIL_EVERY_NANOS = Millis.toNanos(250);

  /** A delivery leaves the gap divided by this before the record that it is for. */
  private static final int GAP_PER_LEAD = 3;

  private final Loop loop;
  private final int part;
  private final Post post;
  private final BiConsumer<NodeId, byte[]> toPart;
  private final long[] hailedNanos = new long[Limits.MAX_SITES];
  private final List<Slip> slips = new ArrayList<>();
  private final List<NodeId> farExchanges = new ArrayList<>();

  /** When each bundle left that no delivery has echoed yet. */
  private final ArrayDeque<Long> unanswered = new ArrayDeque<>();

  private volatile boolean isAllowed;
  private long epoch;
  private int advised = NOBODY;
  private long advisedNanos;
  private Cadence cadence = new Cadence(1, 0);

  private int exchange = NOBODY;
  private List<NodeId> reached = List.of();
  private long echoNanos;
  private long wantedNanos;
  private long sentNanos;
  private boolean hasTimer;

  Outlet(Host host, int part, Post post, BiConsumer<NodeId, byte[]> toPart) {
    this.part = part;
    this.post = post;
    this.toPart = toPart;
    loop = host.loop();
    Arrays.fill(hailedNanos, loop.nanos() - HAIL_EVERY_NANOS);
    advisedNanos = wantedNanos = sentNanos = loop.nanos() - LEAVING_NANOS;
  }

  /** For any thread. */
  void allow(boolean isAllowed) {
    this.isAllowed = isAllowed;
  }

  /** Takes the sequencer's word to this primary. */
  void advise(long ownEpoch, int node, Cadence latest, boolean hasApplied) {
    epoch = ownEpoch;
    advised = node;
    advisedNanos = loop.nanos();
    cadence = latest;
    if (hasApplied || !hasTimer) {
      send();
    }
  }

  /** Returns false if the datagram must go straight. */
  boolean take(NodeId to, byte[] datagram) {
    long now = loop.nanos();
    if (!wants(exchange, now)) {
      return false;
    }
    boolean answers = unanswered.isEmpty() || now - unanswered.getFirst() < PATIENCE_NANOS;
    if (answers && reached.contains(to)) {
      slips.add(new Slip(to, datagram));
      return true;
    }
    if (answers && now - hailedNanos[to.site()] >= HAIL_EVERY_NANOS) {
      hailedNanos[to.site()] = now;
      post.toOtherSite(to, new Hail(part, exchange));
    }
    return false;
  }

  private boolean wants(int node, long nowNanos) {
    return isAllowed
        && node != NOBODY
        && node == advised
        && nowNanos - advisedNanos < ADVICE_LASTS_NANOS;
  }

  void hear(NodeId from, Hail hail) {
    if (exchange != NOBODY) {
      farExchanges.add(new NodeId(from.site(), hail.exchange()));
    }
  }

  void hear(int from, Delivery delivery) {
    long ageNanos = loop.nanos() - delivery.echoNanos();
    if (from != exchange || ageNanos < 0 || ageNanos >= STALE_NANOS) {
      return;
    }
    while (!unanswered.isEmpty() && unanswered.getFirst() - delivery.echoNanos() <= 0) {
      unanswered.removeFirst();
    }
    echoNanos = delivery.nanos();
    reached = delivery.reached();
    for (Slip slip : delivery.slips()) {
      toPart.accept(slip.far(), slip.datagram());
    }
  }

  private void send() {
    long now = loop.nanos();
    if (!wants(exchange, now) && now - wantedNanos >= LEAVING_NANOS) {
      exchange = wants(advised, now) ? advised : NOBODY;
      reached = List.of();
      unanswered.clear();
    }
    if (exchange != NOBODY) {
      boolean isWanted = wants(exchange, now);
      long gapNanos = cadence.gapNanos();
      long dueInNanos =
          Math.floorMod(cadence.slotNanos() - gapNanos / GAP_PER_LEAD - now, gapNanos);
      post.toNeighbour(
          exchange,
          new Outgoing(
              part, epoch, now, echoNanos, gapNanos, dueInNanos, !isWanted, farExchanges, slips));
      wantedNanos = isWanted ? now : wantedNanos;
      sentNanos = now;
      noteUnanswered(now);
      setTimer(now);
    }
    slips.clear();
    farExchanges.clear();
  }

  private void noteUnanswered(long nowNanos) {
    while (!unanswered.isEmpty() && nowNanos - unanswered.getFirst() >= STALE_NANOS) {
      unanswered.removeFirst();
    }
    unanswered.add(nowNanos);
  }

  /** A beat that brings no record, or brings it late, still gets its bundle. */
  private void setTimer(long nowNanos) {
    if (!hasTimer) {
      hasTimer = true;
      loop.schedule(dueNanos() - nowNanos, this::ring);
    }
  }

  private long dueNanos() {
    return sentNanos + cadence.gapNanos() * 3 / 2;
  }

  private void ring() {
    hasTimer = false;
    long now = loop.nanos();
    if (now - dueNanos() >= 0) {
      send();
    } else {
      setTimer(now);
    }
  }
}
