package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.channel.Frame;
import org.jspecify.annotations.Nullable;

/**
 * The sender's committed state as a {@link Frame} left. The receiver adopts the highest of each
 * figure before it reads the frame, so no message is read under an older state than its sender had.
 *
 * @param founders how many sites founded the cluster, which a new site's file may overstate
 * @param configuration left out if the receiver has announced the same one
 */
public record LaneHeader(
    long generation, long tick, int founders, @Nullable Configuration configuration) {
  /** Its size without a configuration, for as long as the tick shows less than a century. */
  private static final int USUAL_BYTES = 14;

  /** At least what it takes when encoded. */
  public int wireBytes() {
    return USUAL_BYTES + (configuration == null ? 0 : configuration.encode(new Encoder()).size());
  }

  public void encode(Encoder out) {
    out.count(generation).count(tick).count(2L * founders + (configuration == null ? 0 : 1));
    if (configuration != null) {
      configuration.encode(out);
    }
  }

  public static LaneHeader decode(Decoder in) {
    long generation = in.count();
    long tick = in.count();
    int foundersAndFlag = in.below(2 * (Topology.MAX_SITES + 1));
    Configuration configuration = foundersAndFlag % 2 == 0 ? null : Configuration.decode(in);
    return new LaneHeader(generation, tick, foundersAndFlag / 2, configuration);
  }
}
