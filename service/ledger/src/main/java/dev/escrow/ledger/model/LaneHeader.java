package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.channel.Frame;
import org.jspecify.annotations.Nullable;

/**
 * The sender's committed state as a {@link Frame} left. The receiver adopts the highest of each
 * figure before it reads the frame, so no message is read under an older state than its sender had.
 *
 * @param founders how many sites founded the cluster, which a new site's file may overstate
 * @param configuration left out if the receiver has announced the same one
 * @param versions left out while they are those of the first release
 */
public record LaneHeader(
    long generation,
    long tick,
    int founders,
    @Nullable Configuration configuration,
    SiteVersions versions) {
  /** Its size without its optional parts, for as long as the tick shows less than a century. */
  private static final int USUAL_BYTES = 14;

  private static final int VERSIONS_BYTES = 2;

  /** These flags share a byte with twice the number of founders. */
  private static final int HAS_CONFIGURATION = 1;

  private static final int HAS_VERSIONS = 64;

  /** At least what it takes when encoded. */
  public int wireBytes() {
    return USUAL_BYTES
        + (hasVersions() ? VERSIONS_BYTES : 0)
        + (configuration == null ? 0 : configuration.encode(new Encoder()).size());
  }

  private boolean hasVersions() {
    return !versions.equals(SiteVersions.FIRST);
  }

  public void encode(Encoder out) {
    int flags =
        (configuration == null ? 0 : HAS_CONFIGURATION) | (hasVersions() ? HAS_VERSIONS : 0);
    out.count(generation).count(tick).count(2L * founders + flags);
    if (configuration != null) {
      configuration.encode(out);
    }
    if (hasVersions()) {
      versions.encode(out);
    }
  }

  public static LaneHeader decode(Decoder in) {
    long generation = in.count();
    long tick = in.count();
    int packed = in.below(2 * HAS_VERSIONS);
    int founders = packed % HAS_VERSIONS / 2;
    if (founders > Topology.MAX_SITES) {
      throw new MalformedException("a header with too many founders");
    }
    Configuration configuration =
        (packed & HAS_CONFIGURATION) == 0 ? null : Configuration.decode(in);
    SiteVersions versions =
        (packed & HAS_VERSIONS) == 0 ? SiteVersions.FIRST : SiteVersions.decode(in);
    return new LaneHeader(generation, tick, founders, configuration, versions);
  }
}
