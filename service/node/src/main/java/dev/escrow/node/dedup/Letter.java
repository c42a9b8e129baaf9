package dev.escrow.node.dedup;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;

/**
 * An encoded {@link IndexMessage} with its address, which is all that a leader reads of a message
 * for other nodes.
 *
 * @param author the node that wrote it
 * @param nodes its receivers, a bit each, if the audience is {@link Audience#NODES}
 */
@SuppressWarnings("ArrayRecordComponent") // Letters are never compared.
record Letter(int slot, int author, Audience audience, long nodes, byte[] message) {
  private static final Audience[] AUDIENCES = Audience.values();

  /** Who gets a letter at the site that it is sent to. */
  enum Audience {
    LEADER,
    /** Whichever nodes are the slot's replicas. */
    REPLICAS,
    NODES
  }

  static Letter toLeader(int slot, int author, IndexMessage message) {
    return new Letter(slot, author, Audience.LEADER, 0, message.encode());
  }

  static Letter toReplicas(int slot, int author, IndexMessage message) {
    return new Letter(slot, author, Audience.REPLICAS, 0, message.encode());
  }

  static Letter toNodes(int slot, int author, long nodes, IndexMessage message) {
    return new Letter(slot, author, Audience.NODES, nodes, message.encode());
  }

  Encoder encode(Encoder out) {
    return out.count(slot).count(author).count(audience.ordinal()).bits(nodes).blob(message);
  }

  byte[] encode() {
    return encode(new Encoder()).take();
  }

  static Letter decode(Decoder in, int slots) {
    return new Letter(
        in.below(slots), in.below(Long.SIZE), in.oneOf(AUDIENCES), in.bits(), in.blob());
  }
}
