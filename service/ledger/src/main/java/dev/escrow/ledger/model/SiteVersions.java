package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;

/**
 * Where one site stands in the upgrade from one {@link ProtocolVersion} to the next.
 *
 * @param active the version whose rules and formats it follows
 * @param accepted the version that all of its nodes must know, which is that one or a newer
 */
public record SiteVersions(int active, int accepted) {
  public static final SiteVersions FIRST =
      new SiteVersions(ProtocolVersion.FIRST, ProtocolVersion.FIRST);

  void encode(Encoder out) {
    out.tag(active).tag(accepted);
  }

  static SiteVersions decode(Decoder in) {
    return new SiteVersions(in.tag(), in.tag());
  }
}
