package dev.escrow.node.leader;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.node.config.Cluster;
import java.util.Optional;

/**
 * The figures of one node's cluster file in which a divided site follows a majority of its nodes.
 *
 * @param feedBytes for each part
 */
public record FileSettings(long retentionSeconds, long feedBytes) {
  public static FileSettings of(Cluster file) {
    return new FileSettings(file.topology().retentionSeconds(), file.feedBytesOfAPart());
  }

  public byte[] encode() {
    return new Encoder().count(retentionSeconds).count(feedBytes).take();
  }

  /** A node that has said nothing, or nothing readable, has none. */
  static Optional<FileSettings> decode(byte[] bytes) {
    if (bytes.length == 0) {
      return Optional.empty();
    }
    try {
      var in = new Decoder(bytes);
      return Optional.of(new FileSettings(in.count(), in.count()));
    } catch (MalformedException _) {
      return Optional.empty();
    }
  }
}
