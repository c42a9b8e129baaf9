package dev.escrow.node.dedup;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.Topology;
import java.util.function.Consumer;

/**
 * A {@link Letter} on its way between a node and its leader. A connection can lose messages, so the
 * hops of a term are numbered in each direction, and a gap tells the receiver of a loss.
 *
 * @param site the one that the letter is for if it is going to the leader, and otherwise the one
 *     that it came from
 */
record Hop(boolean toLeader, long term, long number, int site, Letter letter) {
  /**
   * @param local takes the hop if the node is this one
   */
  void send(Host host, int node, Consumer<Hop> local) {
    if (node == host.self().number()) {
      host.loop().execute(() -> local.accept(this));
      return;
    }
    Encoder out = new Encoder().flag(toLeader).count(term).count(number).count(site);
    var to = new NodeId(host.self().site(), node);
    host.network().send(to, Channel.INDEX, letter.encode(out).take());
  }

  static Hop decode(byte[] bytes, int slots) {
    var in = new Decoder(bytes);
    return new Hop(
        in.flag(), in.count(), in.count(), in.below(Topology.MAX_SITES), Letter.decode(in, slots));
  }
}
