package dev.escrow.node.wire;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.node.config.Millis;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * Lets the messages between a leader and a follower share packets, since a packet costs a small
 * machine as much as dozens of calls do.
 *
 * <p>A message that may wait leaves with the next packet to its node. That is usually one of the
 * log's, on which it is <i>piggybacked</i> through a relay. A later message that goes directly may
 * overtake it. See journal/the-leaders-packets.md.
 */
public final class Outboxes {
  /** The log sends something to every node at least every 25 ms. */
  private static final long PIGGYBACK_WAIT_NANOS = Millis.toNanos(30);

  /** So many bytes are worth a packet of their own. */
  private static final int FULL_BYTES = 32 << 10;

  private static final long LONG_AGO_NANOS = Millis.toNanos(1_000);
  private static final Channel[] CHANNELS = Channel.values();
  private static final byte[] NOTHING = {};

  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  private record Waiting(Channel channel, byte[] message) {}

  private final Host host;
  private final BooleanSupplier leaderIsBusy;
  private final Map<Integer, Outbox> byNode = new HashMap<>();
  private final Encoder out = new Encoder();

  public Outboxes(Host host, BooleanSupplier leaderIsBusy) {
    this.host = host;
    this.leaderIsBusy = leaderIsBusy;
  }

  /** Sends the message directly, behind any that are waiting for the same node. */
  public void sendNow(int node, Channel channel, byte[] message) {
    Outbox outbox = byNode.computeIfAbsent(node, Outbox::new);
    outbox.add(channel, message);
    outbox.flush();
  }

  /**
   * Sends the message with the next packet to that node, and otherwise so long after the last one.
   * While the leader is busy, it waits at least long enough to be piggybacked.
   */
  public void sendSoon(int node, Channel channel, byte[] message, long spacingNanos) {
    Outbox outbox = byNode.computeIfAbsent(node, Outbox::new);
    outbox.add(channel, message);
    long leastNanos = leaderIsBusy.getAsBoolean() ? PIGGYBACK_WAIT_NANOS : 0;
    if ((spacingNanos == 0 && leastNanos == 0) || outbox.bytes >= FULL_BYTES) {
      outbox.flush();
    } else {
      // Even a message that is due waits for the others of the same task.
      outbox.flushWithin(
          Math.max(leastNanos, outbox.sentNanos + spacingNanos - host.loop().nanos()));
    }
  }

  /** Sends what waits for the node, since another packet is leaving for it. */
  public void flush(int node) {
    Outbox outbox = byNode.get(node);
    if (outbox != null) {
      outbox.flush();
    }
  }

  /** Sends all that waits directly, since the leader has changed. */
  public void flushAll() {
    byNode.values().stream().filter(outbox -> !outbox.waiting.isEmpty()).forEach(Outbox::flush);
  }

  /** Takes what waits for the node, for the log to carry. The result is empty if nothing does. */
  public byte[] takePiggyback(int node) {
    Outbox outbox = byNode.get(node);
    if (outbox == null || outbox.waiting.isEmpty()) {
      return NOTHING;
    }
    outbox.waiting.forEach(each -> out.count(each.channel.ordinal()).blob(each.message));
    outbox.clear();
    return out.take();
  }

  /** Reads the result of another node's {@link #takePiggyback}. */
  public static void unpack(byte[] piggyback, BiConsumer<Channel, byte[]> receiver) {
    for (var in = new Decoder(piggyback); in.hasMore(); ) {
      receiver.accept(in.oneOf(CHANNELS), in.blob());
    }
  }

  private final class Outbox {
    final NodeId to;
    final List<Waiting> waiting = new ArrayList<>();
    int bytes;
    long sentNanos = host.loop().nanos() - LONG_AGO_NANOS;
    long dueNanos;

    /** A timer wakes the loop even if its messages have gone, so later ones reuse it. */
    boolean hasTimer;

    long timerNanos;

    Outbox(int node) {
      to = new NodeId(host.self().site(), node);
    }

    void add(Channel channel, byte[] message) {
      waiting.add(new Waiting(channel, message));
      bytes += message.length;
    }

    void flushWithin(long nanos) {
      long latestNanos = host.loop().nanos() + nanos;
      if (waiting.size() == 1 || latestNanos - dueNanos < 0) {
        dueNanos = latestNanos;
      }
      if (!hasTimer || dueNanos - timerNanos < 0) {
        setTimer(dueNanos);
      }
    }

    private void setTimer(long atNanos) {
      hasTimer = true;
      timerNanos = atNanos;
      host.loop().schedule(Math.max(0, atNanos - host.loop().nanos()), () -> ring(atNanos));
    }

    private void ring(long atNanos) {
      if (!hasTimer || atNanos != timerNanos) {
        return;
      }
      hasTimer = false;
      if (!waiting.isEmpty() && dueNanos == atNanos) {
        flush();
      } else if (!waiting.isEmpty()) {
        setTimer(dueNanos);
      }
    }

    void flush() {
      waiting.forEach(each -> host.network().send(to, each.channel, each.message));
      clear();
    }

    void clear() {
      waiting.clear();
      bytes = 0;
      sentNanos = host.loop().nanos();
    }
  }
}
