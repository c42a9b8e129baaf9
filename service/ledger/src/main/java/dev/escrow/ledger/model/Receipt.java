package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;

/**
 * What another site's log says about one lane between it and this site.
 *
 * @param received how many of this site's records it has applied
 * @param checksum of those records
 * @param confirmed how many of its own records this site has told it are applied
 * @param queued how many more of this site's records wait there to be applied
 */
public record Receipt(
    int from, Lane lane, long received, int checksum, long confirmed, long queued) {
  public Receipt(int from, Lane lane, long received, int checksum, long confirmed) {
    this(from, lane, received, checksum, confirmed, 0);
  }

  public void encode(Encoder out) {
    out.count(from)
        .count(lane.ordinal())
        .count(received)
        .checksum(checksum)
        .count(confirmed)
        .count(queued);
  }

  public static Receipt decode(Decoder in) {
    return new Receipt(
        in.below(Topology.MAX_SITES),
        Lane.decode(in),
        in.count(),
        in.checksum(),
        in.count(),
        in.count());
  }
}
