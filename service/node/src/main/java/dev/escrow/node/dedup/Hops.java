package dev.escrow.node.dedup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.base.Encoder;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.node.wire.Outboxes;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;

/**
 * Sends this node's {@link Hop}s, and puts those that it receives back in order.
 *
 * <p>A hop that goes directly may overtake those that a relay carries. A gap makes a replica fetch
 * its streams again, so such a hop waits a moment for the earlier ones.
 */
final class Hops {
  private static final long MOST_WAIT_NANOS = MILLISECONDS.toNanos(40);

  private final Host host;
  private final Outboxes outboxes;
  private final ObjIntConsumer<Hop> receiver;
  private final Map<Integer, Sender> senders = new HashMap<>();
  private final Encoder out = new Encoder();

  /**
   * @param receiver takes each hop, with the node that sent it
   */
  Hops(Host host, Outboxes outboxes, ObjIntConsumer<Hop> receiver) {
    this.host = host;
    this.outboxes = outboxes;
    this.receiver = receiver;
  }

  /** See {@link Outboxes#sendSoon}. The node may be this one. */
  void send(int node, Hop hop, long spacingNanos) {
    if (node == host.self().number()) {
      host.loop().execute(() -> receiver.accept(hop, node));
    } else {
      hop.encode(out);
      outboxes.sendSoon(node, Channel.INDEX, out.take(), spacingNanos);
    }
  }

  /**
   * @param hasRelays whether the site does. If not, a gap can only be a loss
   */
  void receive(int node, Hop hop, boolean hasRelays) {
    Sender sender = senders.computeIfAbsent(node, Sender::new);
    if (hop.term() != sender.term) {
      sender.term = hop.term();
      sender.early.clear();
      sender.expected = hop.number();
    }
    sender.early.put(hop.number(), hop);
    if (hasRelays && hop.number() > sender.expected) {
      host.loop().schedule(MOST_WAIT_NANOS, () -> sender.deliverThrough(hop.number()));
    } else {
      sender.deliverThrough(hop.number());
    }
  }

  private final class Sender {
    final int node;
    final TreeMap<Long, Hop> early = new TreeMap<>();
    long term = -1;
    long expected;

    Sender(int node) {
      this.node = node;
    }

    /** Also delivers the hops that follow without a gap. */
    void deliverThrough(long number) {
      while (!early.isEmpty() && (early.firstKey() <= number || early.firstKey() == expected)) {
        Hop hop = early.pollFirstEntry().getValue();
        expected = hop.number() + 1;
        receiver.accept(hop, node);
      }
    }
  }
}
