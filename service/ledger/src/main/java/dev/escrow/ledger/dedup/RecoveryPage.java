package dev.escrow.ledger.dedup;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.ChargeRecord;
import java.util.List;

/**
 * The answer to a {@link RecoveryRequest}.
 *
 * @param cursors the source's, when it began to read the page
 * @param next where the following page begins, or {@link IndexStorage#SCAN_END}
 */
public record RecoveryPage(
    RecoveryRequest request, Positions cursors, List<ChargeRecord> records, long next) {
  public Encoder encode(Encoder out) {
    cursors.encode(request.encode(out));
    return out.all(records, record -> record.encode(out)).anySigned(next);
  }

  public static RecoveryPage decode(Decoder in) {
    return new RecoveryPage(
        RecoveryRequest.decode(in),
        Positions.decode(in),
        in.all(() -> ChargeRecord.decode(in)),
        in.anySigned());
  }
}
