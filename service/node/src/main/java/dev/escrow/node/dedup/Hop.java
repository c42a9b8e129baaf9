package dev.escrow.node.dedup;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Topology;

/**
 * A {@link Letter} on its way between a node and its leader. A connection can lose messages, so the
 * hops of a term are numbered in each direction, and a gap tells the receiver of a loss.
 *
 * @param site the one that the letter is for if it is going to the leader, and otherwise the one
 *     that it came from
 */
record Hop(boolean toLeader, long term, long number, int site, Letter letter) {
  void encode(Encoder out) {
    letter.encode(out.flag(toLeader).count(term).count(number).count(site));
  }

  static Hop decode(Decoder in, int slots) {
    return new Hop(
        in.flag(), in.count(), in.count(), in.below(Topology.MAX_SITES), Letter.decode(in, slots));
  }
}
