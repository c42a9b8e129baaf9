package dev.escrow.node.dedup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.base.Encoder;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import java.util.function.Consumer;

/**
 * The {@link Hop}s that wait to go to one node, in order. A sliced index has up to 18 replicas, and
 * a packet for each batch and each report would fill its leader. So hops that follow a packet
 * closely are sent together.
 */
final class Outbox {
  /** The spacing between a sliced site's leader and the first replica of each slice. */
  static final long FIRST_NANOS = MILLISECONDS.toNanos(10);

  /** The same for the other replicas, for which callers wait only while the first is stalled. */
  static final long BACKUP_NANOS = MILLISECONDS.toNanos(40);

  /** The same for records that a site only stores. */
  static final long COPIES_NANOS = MILLISECONDS.toNanos(100);

  /** So many bytes are worth a packet of their own. */
  private static final int FULL_BYTES = 32 << 10;

  private final Host host;
  private final NodeId to;
  private final Consumer<Hop> local;
  private final Encoder waiting = new Encoder();
  private long packets;
  private long sentNanos;
  private long dueNanos;

  /**
   * @param local takes the hops if the node is this one
   */
  Outbox(Host host, int node, Consumer<Hop> local) {
    this.host = host;
    this.local = local;
    to = new NodeId(host.self().site(), node);
    sentNanos = host.loop().nanos() - COPIES_NANOS;
  }

  /** Sends the hop no later than so long after the last packet. */
  void send(Hop hop, long spacingNanos) {
    if (to.equals(host.self())) {
      host.loop().execute(() -> local.accept(hop));
      return;
    }
    boolean isFirst = waiting.size() == 0;
    hop.encode(waiting);
    long latestNanos = sentNanos + spacingNanos;
    long delayNanos = latestNanos - host.loop().nanos();
    if (spacingNanos == 0 || waiting.size() >= FULL_BYTES) {
      flush();
    } else if (isFirst || latestNanos - dueNanos < 0) {
      dueNanos = latestNanos;
      long packet = packets;
      // Even a hop that is due waits for those of the same task.
      host.loop().schedule(Math.max(0, delayNanos), () -> flushUnlessSent(packet));
    }
  }

  private void flushUnlessSent(long packet) {
    if (packet == packets) {
      flush();
    }
  }

  private void flush() {
    packets++;
    sentNanos = host.loop().nanos();
    host.network().send(to, Channel.INDEX, waiting.take());
  }
}
