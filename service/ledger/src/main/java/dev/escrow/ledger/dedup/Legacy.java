package dev.escrow.ledger.dedup;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.ChargeRecord;
import java.util.List;

/**
 * Some of the fenced payers' charges, which a site writes into its log. Nobody can send them again,
 * and the log outlives any minority of the site's disks, as three replicas may not. Since version
 * 14.
 *
 * @param complete how far these and the earlier ones together have every record
 */
public record Legacy(List<ChargeRecord> records, Coverage complete) {
  Encoder encode(Encoder out) {
    return complete.encode(out.all(records, record -> record.encode(out)));
  }

  static Legacy decode(Decoder in) {
    return new Legacy(in.all(() -> ChargeRecord.decode(in)), Coverage.decode(in));
  }
}
