package dev.escrow.node.leader;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.model.Digest;
import dev.escrow.ledger.model.ProtocolVersion;
import java.util.Optional;

/**
 * What each node tells its leader, so that the leader can find out what a majority has.
 *
 * @param retentionSeconds according to the node's own cluster file
 * @param feedBytes how much of the feed that file and the node's disk allow. From version 14 on, a
 *     part's is by the disk alone, and the file's figure is among the {@link FileSettings}
 * @param newestVersion the newest {@link ProtocolVersion} that it knows. It is left out if it is
 *     the first
 * @param feedCrowdsDisk whether unarchived events take all the room that they may. It is left out
 *     if they do not
 */
public record ReplicaSummary(
    Digest digest,
    long retentionSeconds,
    long feedBytes,
    int newestVersion,
    boolean feedCrowdsDisk) {
  private static final int CROWDED = 1;

  public byte[] encode() {
    var out = new Encoder();
    digest.encode(out);
    out.count(retentionSeconds).count(feedBytes);
    if (feedCrowdsDisk) {
      return out.tag(newestVersion).tag(CROWDED).take();
    }
    return (newestVersion == ProtocolVersion.FIRST ? out : out.tag(newestVersion)).take();
  }

  /** A node that has said nothing, or nothing readable, has no summary. */
  static Optional<ReplicaSummary> decode(byte[] bytes) {
    if (bytes.length == 0) {
      return Optional.empty();
    }
    try {
      var in = new Decoder(bytes);
      return Optional.of(
          new ReplicaSummary(
              Digest.decode(in),
              in.count(),
              in.count(),
              in.hasMore() ? in.tag() : ProtocolVersion.FIRST,
              in.hasMore() && in.tag() == CROWDED));
    } catch (MalformedException _) {
      return Optional.empty();
    }
  }
}
