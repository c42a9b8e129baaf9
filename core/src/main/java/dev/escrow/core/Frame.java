package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.List;

/** Consecutive records of one stream, on their way from a site. A repeat does no harm. */
public record Frame(int from, Lane lane, long first, List<byte[]> records) {
  public long end() {
    return first + records.size();
  }

  public void encode(Encoder out) {
    out.count(from).count(lane.ordinal()).count(first).all(records, out::blob);
  }

  public static Frame decode(Decoder in) {
    return new Frame(in.below(Topology.MAX_SITES), Lane.decode(in), in.count(), in.all(in::blob));
  }

  /** Throws a {@link MalformedException} now, so that a bad record never reaches the log. */
  public void validate() {
    records.forEach(MessageCodec::validate);
  }
}
