package dev.escrow.node.leader;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.model.Digest;
import java.util.Optional;

/**
 * What each node tells its leader, so that the leader can find out what a majority has.
 *
 * @param retentionSeconds according to the node's own cluster file
 * @param feedBytes how much of the feed that file and the node's disk allow
 */
public record ReplicaSummary(Digest digest, long retentionSeconds, long feedBytes) {
  public byte[] encode() {
    var out = new Encoder();
    digest.encode(out);
    return out.count(retentionSeconds).count(feedBytes).take();
  }

  /** A node that has said nothing, or nothing readable, has no summary. */
  static Optional<ReplicaSummary> decode(byte[] bytes) {
    if (bytes.length == 0) {
      return Optional.empty();
    }
    try {
      var in = new Decoder(bytes);
      return Optional.of(new ReplicaSummary(Digest.decode(in), in.count(), in.count()));
    } catch (MalformedException _) {
      return Optional.empty();
    }
  }
}
