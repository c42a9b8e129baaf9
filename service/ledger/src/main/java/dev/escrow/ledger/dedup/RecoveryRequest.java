package dev.escrow.ledger.dedup;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Configuration;

/**
 * Asks another replica of a slot's index for one page of its fenced payers' records. The source
 * keeps no state, so a request may be lost or repeated.
 *
 * @param configuration the source answers only under the same one
 * @param ranges the asker wants the records of these {@link Ranges}
 * @param held the asker already has the records up to these positions
 * @param from where the page begins: 0, or what the last page said
 */
public record RecoveryRequest(Configuration configuration, int ranges, Positions held, long from) {
  public Encoder encode(Encoder out) {
    configuration.encode(out).count(ranges);
    return held.encode(out).anySigned(from);
  }

  public static RecoveryRequest decode(Decoder in) {
    return new RecoveryRequest(
        Configuration.decode(in), Ranges.decode(in), Positions.decode(in), in.anySigned());
  }
}
