package dev.escrow.node.dedup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.node.wire.Outboxes;
import dev.escrow.raft.model.ReplicatedLog;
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
  /** An overloaded relay may be nearly this late. Meanwhile the slice's other replicas report. */
  private static final long MOST_WAIT_NANOS = MILLISECONDS.toNanos(1_000);

  /** A follower has its next turn within this time of its last, and a hop goes along. */
  private static final long TURN_NANOS = MILLISECONDS.toNanos(20);

  private final Host host;
  private final ReplicatedLog log;
  private final Outboxes outboxes;
  private final ObjIntConsumer<Hop> receiver;

  /** It tells this process's serials from those of the node's earlier ones. */
  private final int run;

  private final Map<Integer, Peer> peers = new HashMap<>();
  private final Encoder out = new Encoder();

  /**
   * @param receiver takes each hop, with the node that sent it
   */
  Hops(Host host, ReplicatedLog log, Outboxes outboxes, ObjIntConsumer<Hop> receiver) {
    this.log = log;
    this.host = host;
    run = Long.hashCode(host.loop().nanos());
    this.outboxes = outboxes;
    this.receiver = receiver;
  }

  /** See {@link Outboxes#sendSoon}. The node may be this one. */
  void send(int node, Hop hop, long spacingNanos) {
    if (node == host.self().number()) {
      host.loop().execute(() -> receiver.accept(hop, node));
    } else {
      hop.encode(out.checksum(run).count(peer(node, hop.term()).sent++));
      long leastNanos = log.takesTurns() ? TURN_NANOS : 0;
      outboxes.sendSoon(node, Channel.INDEX, out.take(), Math.max(spacingNanos, leastNanos));
    }
  }

  /** Drops a hop of another term than the log's. */
  void receive(int node, byte[] message, int slots) {
    var in = new Decoder(message);
    int sendersRun = in.checksum();
    long serial = in.count();
    Hop hop = Hop.decode(in, slots);
    if (hop.term() != log.term()) {
      return;
    }
    Peer peer = peer(node, hop.term());
    if (peer.expected == 0 || peer.run != sendersRun) {
      peer.run = sendersRun;
      peer.expected = serial;
      peer.early.clear();
    } else if (serial < peer.expected) {
      return; // It has been taken for lost, and would now pass for a second gap.
    }
    peer.early.put(serial, hop);
    boolean hasRelays = log.fronts() != 0;
    if (hasRelays && serial > peer.expected) {
      host.loop().schedule(MOST_WAIT_NANOS, () -> peer.deliverThrough(serial));
    } else {
      peer.deliverThrough(serial);
    }
  }

  private Peer peer(int node, long term) {
    return peers.compute(
        node, (_, peer) -> peer == null || peer.term < term ? new Peer(node, term) : peer);
  }

  /** A hop's own number skips on purpose, so the order goes by a serial that does not. */
  private final class Peer {
    final int node;
    final long term;
    final TreeMap<Long, Hop> early = new TreeMap<>();
    long sent;
    int run;
    long expected;

    Peer(int node, long term) {
      this.node = node;
      this.term = term;
    }

    /** Also delivers the hops that follow without a gap. */
    void deliverThrough(long serial) {
      while (!early.isEmpty() && early.firstKey() <= Math.max(serial, expected)) {
        expected = Math.max(expected, early.firstKey() + 1);
        receiver.accept(early.pollFirstEntry().getValue(), node);
      }
    }
  }
}
