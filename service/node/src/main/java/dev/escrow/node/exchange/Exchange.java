package dev.escrow.node.exchange;

import static dev.escrow.node.exchange.Bundle.NOBODY;

import dev.escrow.base.Limits;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.host.NodeId;
import dev.escrow.node.config.Millis;
import dev.escrow.node.exchange.Bundle.Carried;
import dev.escrow.node.exchange.Bundle.Crossing;
import dev.escrow.node.exchange.Bundle.Delivery;
import dev.escrow.node.exchange.Bundle.Greeting;
import dev.escrow.node.exchange.Bundle.Outgoing;
import dev.escrow.node.exchange.Bundle.Piece;
import dev.escrow.node.exchange.Bundle.Slip;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Carries the datagrams of any primaries of this site that bring theirs, and keeps nothing for
 * longer than a beat. Every node has one, which sleeps until an {@link Outlet} sends it a bundle.
 */
final class Exchange {
  /** Another site's exchange that is not heard for this long gets no more datagrams. */
  private static final long FAR_SILENCE_NANOS = Millis.toNanos(120);

  private static final long GREET_EVERY_NANOS = Millis.toNanos(25);

  /** A primary that has stalled would gain nothing if other sites wrote straight to it. */
  private static final long PRIMARY_SILENCE_NANOS = Millis.toNanos(250);

  /** What has waited for this long, in a connection or through a pause, could hide a cut. */
  private static final long STALE_NANOS = Millis.toNanos(200);

  /** The first bundle of a beat waits for the others for the gap divided by this. */
  private static final int GAP_PER_WAIT = 5;

  private static final long SHORTEST_GAP_NANOS = Millis.toNanos(4);

  /** From each site, this is far more than a beat brings a part. All sites' fit in a message. */
  private static final int MOST_SLIPS = 128;

  /** A part's primary at this site. */
  private static final class Near {
    final List<Slip> slips = new ArrayList<>();
    final int[] slipsBySite = new int[Limits.MAX_SITES];
    int node = NOBODY;
    long epoch;
    long heardNanos;
    long clockNanos;
    boolean isServed;
    boolean hasBrought;

    void keep(Slip slip) {
      if (slipsBySite[slip.far().site()] < MOST_SLIPS) {
        slipsBySite[slip.far().site()]++;
        slips.add(slip);
      }
    }

    void dropSlips() {
      slips.clear();
      Arrays.fill(slipsBySite, 0);
    }
  }

  /** Another site's exchange. */
  private static final class Far {
    final List<Piece> pieces = new ArrayList<>();
    int node = NOBODY;
    long heardNanos;
    long greetedNanos;
    Greeting greeting = new Greeting(false, List.of());
  }

  private final Loop loop;
  private final int site;
  private final Post post;
  private final int crossingBytes;
  private final List<Near> byPart = new ArrayList<>();
  private final List<Far> bySite = new ArrayList<>();

  private long gapNanos = SHORTEST_GAP_NANOS;
  private long slotNanos;
  private boolean isAwake;
  private long deliveredNanos;

  /** When a delivery last came after a pause. */
  private long resumedNanos;

  private long round;
  private boolean isGathering;

  /**
   * @param datagramBytes the most that a datagram of this site's share may have
   */
  Exchange(Host host, int parts, int datagramBytes, Post post) {
    this.post = post;
    loop = host.loop();
    site = host.self().site();
    resumedNanos = loop.nanos() - GREET_EVERY_NANOS;
    crossingBytes = datagramBytes - Bundle.CROSSING_BYTES;
    while (byPart.size() < parts) {
      byPart.add(new Near());
    }
    while (bySite.size() < Limits.MAX_SITES) {
      bySite.add(new Far());
    }
  }

  void hear(int from, Outgoing bundle) {
    long now = loop.nanos();
    wake(now);
    long ageNanos = now - bundle.echoNanos();
    boolean isFresh = ageNanos >= 0 && ageNanos < STALE_NANOS;
    Near near = byPart.get(bundle.part());
    // A primary that has been succeeded may still have its last words carried.
    if (near.node == NOBODY || bundle.epoch() >= near.epoch) {
      if (near.node != from) {
        near.dropSlips();
      }
      near.node = from;
      near.epoch = bundle.epoch();
      near.heardNanos = now;
      near.clockNanos = bundle.nanos();
      near.isServed = isFresh && !bundle.isLeaving();
      near.hasBrought = true;
      gapNanos = Math.clamp(bundle.gapNanos(), SHORTEST_GAP_NANOS, GREET_EVERY_NANOS);
      slotNanos = now + bundle.dueInNanos();
    }
    bundle.farExchanges().forEach(far -> meet(far, now));
    for (Slip slip : isFresh ? bundle.slips() : List.<Slip>of()) {
      var carried = new Carried(bundle.part(), from, slip.far().number(), slip.datagram());
      bySite.get(slip.far().site()).pieces.add(carried);
    }
    gather();
  }

  private void wake(long nowNanos) {
    if (!isAwake) {
      isAwake = true;
      deliveredNanos = nowNanos;
      loop.schedule(0, this::deliver);
    }
  }

  /** A site keeps its exchange for as long as that is heard. */
  private void meet(NodeId exchange, long nowNanos) {
    Far far = bySite.get(exchange.site());
    if (exchange.site() != site && far.node != exchange.number() && !hears(far, nowNanos)) {
      far.node = exchange.number();
      far.heardNanos = nowNanos - FAR_SILENCE_NANOS;
      far.greetedNanos = nowNanos - GREET_EVERY_NANOS;
    }
  }

  private static boolean hears(Far far, long nowNanos) {
    return far.node != NOBODY && nowNanos - far.heardNanos < FAR_SILENCE_NANOS;
  }

  private void gather() {
    boolean isComplete = true;
    for (Near near : byPart) {
      isComplete &= near.hasBrought || !near.isServed;
    }
    long awaited = round;
    if (isComplete) {
      cross(awaited);
    } else if (!isGathering) {
      isGathering = true;
      loop.schedule(gapNanos / GAP_PER_WAIT, () -> cross(awaited));
    }
  }

  private void cross(long dueRound) {
    if (dueRound != round) {
      return;
    }
    round++;
    isGathering = false;
    long now = loop.nanos();
    List<Integer> primaries = new ArrayList<>();
    for (Near near : byPart) {
      near.hasBrought = false;
      primaries.add(near.isServed ? near.node : NOBODY);
    }
    for (int other = 0; other < bySite.size(); other++) {
      Far far = bySite.get(other);
      if (far.node != NOBODY
          && (!far.pieces.isEmpty() || now - far.greetedNanos >= GREET_EVERY_NANOS)) {
        far.greetedNanos = now;
        far.pieces.add(new Greeting(hears(far, now), primaries));
        send(new NodeId(other, far.node), far.pieces);
      }
      far.pieces.clear();
    }
  }

  private void send(NodeId to, List<Piece> pieces) {
    int first = 0;
    int bytes = 0;
    for (int at = 0; at < pieces.size(); at++) {
      if (at > first && bytes + pieces.get(at).bytes() > crossingBytes) {
        post.toOtherSite(to, new Crossing(pieces.subList(first, at)));
        first = at;
        bytes = 0;
      }
      bytes += pieces.get(at).bytes();
    }
    post.toOtherSite(to, new Crossing(pieces.subList(first, pieces.size())));
  }

  void hear(NodeId from, Crossing crossing) {
    long now = loop.nanos();
    if (!isAwake || isResuming(now) || now - deliveredNanos >= STALE_NANOS) {
      return;
    }
    meet(from, now);
    Far far = bySite.get(from.site());
    for (Piece piece : crossing.pieces()) {
      if (piece instanceof Carried it) {
        Near near = byPart.get(it.part());
        if (near.node == it.receiver()) {
          near.keep(new Slip(new NodeId(from.site(), it.sender()), it.datagram()));
        }
      } else if (piece instanceof Greeting greeting && far.node == from.number()) {
        far.heardNanos = now;
        far.greeting = greeting;
      }
    }
  }

  /** Whether the sockets may still hold what came during a pause. */
  private boolean isResuming(long nowNanos) {
    return nowNanos - resumedNanos < GREET_EVERY_NANOS;
  }

  private void deliver() {
    long now = loop.nanos();
    if (now - deliveredNanos >= STALE_NANOS) {
      resumedNanos = now;
    }
    deliveredNanos = now;
    isAwake = false;
    for (int part = 0; part < byPart.size(); part++) {
      Near near = byPart.get(part);
      if (near.node != NOBODY && now - near.heardNanos < PRIMARY_SILENCE_NANOS) {
        isAwake = true;
        List<Slip> slips = isResuming(now) ? List.of() : near.slips;
        post.toNeighbour(
            near.node, new Delivery(part, now, near.clockNanos, reached(part, now), slips));
      } else {
        near.node = NOBODY;
        near.isServed = false;
      }
      near.dropSlips();
    }
    if (isAwake) {
      long leastNanos = gapNanos / 2;
      loop.schedule(
          leastNanos + Math.floorMod(slotNanos - now - leastNanos, gapNanos), this::deliver);
    }
  }

  private List<NodeId> reached(int part, long nowNanos) {
    List<NodeId> primaries = new ArrayList<>();
    for (int other = 0; other < bySite.size(); other++) {
      Far far = bySite.get(other);
      if (hears(far, nowNanos)
          && far.greeting.hears()
          && far.greeting.primaries().get(part) != NOBODY) {
        primaries.add(new NodeId(other, far.greeting.primaries().get(part)));
      }
    }
    return primaries;
  }
}
