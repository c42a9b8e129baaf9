package dev.escrow.server.peer;

import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.node.Formats;
import java.nio.ByteBuffer;

/**
 * What a node's {@link Hello} says of its release. Every release must write this in the same way.
 *
 * @param spoken the version of the protocol that its messages follow
 * @param oldest the oldest version that it can read
 * @param newest the newest version that it can read
 * @param fingerprint of its {@link Formats}, which tells apart builds that claim the same versions
 */
record Dialect(int spoken, int oldest, int newest, short fingerprint) {
  static final int BYTES = Short.BYTES + 4;

  /** The release before 1.0 sent only a fingerprint, which has another byte in this one's place. */
  private static final byte MARK = 'v';

  private static final Dialect BEFORE_1_0 = new Dialect(0, 0, 0, (short) 0);

  static Dialect ofThisRelease(int spoken) {
    return new Dialect(
        spoken, ProtocolVersion.OLDEST, ProtocolVersion.NEWEST, (short) Formats.FINGERPRINT);
  }

  /** Whether each of the two nodes can read what the other writes. */
  boolean worksWith(Dialect other) {
    return knows(other.spoken)
        && other.knows(spoken)
        && (fingerprint == other.fingerprint || !hasTheVersionsOf(other));
  }

  boolean knows(int version) {
    return oldest <= version && version <= newest;
  }

  private boolean hasTheVersionsOf(Dialect other) {
    return oldest == other.oldest && newest == other.newest;
  }

  /** Tells this node's operator why it does not work with a peer, and what to do. */
  String explainConflictWith(Dialect peer) {
    if (peer.equals(BEFORE_1_0)) {
      return "the release there is older than 1.0; run that release on every node, or stop them all and run: escrow migrate";
    }
    if (hasTheVersionsOf(peer)) {
      return "the build there has other formats under the same version of the protocol; run a released build on every node";
    }
    return "the release there knows %s of the protocol and is at %d, while this one knows %s and is at %d; upgrade %s"
        .formatted(
            ProtocolVersion.inWords(peer.oldest, peer.newest),
            peer.spoken,
            ProtocolVersion.inWords(oldest, newest),
            spoken,
            remedyFor(peer));
  }

  private String remedyFor(Dialect peer) {
    if (Math.max(oldest, peer.oldest) > Math.min(newest, peer.newest)) {
      return "through the releases in between";
    }
    return peer.newest < newest ? "the release there" : "this node";
  }

  byte[] encode() {
    return ByteBuffer.allocate(BYTES)
        .putShort(fingerprint)
        .put(MARK)
        .put((byte) spoken)
        .put((byte) oldest)
        .put((byte) newest)
        .array();
  }

  static Dialect read(ByteBuffer in) {
    short fingerprint = in.getShort();
    return in.get() == MARK ? new Dialect(in.get(), in.get(), in.get(), fingerprint) : BEFORE_1_0;
  }
}
