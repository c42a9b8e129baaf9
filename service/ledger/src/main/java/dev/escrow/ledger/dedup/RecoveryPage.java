package dev.escrow.ledger.dedup;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.ChargeRecord;
import java.util.List;

/**
 * The answer to a {@link RecoveryRequest}.
 *
 * @param coverage the source's, when it began to read the page. Version 11 carries only what holds
 *     in all of the request's ranges
 * @param next where the following page begins, or {@link IndexStorage#SCAN_END}
 */
public record RecoveryPage(
    RecoveryRequest request, Coverage coverage, List<ChargeRecord> records, long next) {
  public Encoder encode(Encoder out) {
    request.encode(out);
    if (request.namesPayers()) {
      coverage.encode(out);
    } else {
      coverage.least(request.ranges()).encode(out);
    }
    return out.all(records, record -> record.encode(out)).anySigned(next);
  }

  public static RecoveryPage decode(Decoder in, boolean namesPayers) {
    RecoveryRequest request = RecoveryRequest.decode(in, namesPayers);
    return new RecoveryPage(
        request,
        namesPayers
            ? Coverage.decode(in)
            : Coverage.of(ChargeRecord.ALL_RANGES, Positions.decode(in)),
        in.all(() -> ChargeRecord.decode(in)),
        in.anySigned());
  }
}
