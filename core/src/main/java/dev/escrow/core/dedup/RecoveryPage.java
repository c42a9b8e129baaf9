package dev.escrow.core.dedup;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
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
    return out.all(records, record -> record.encode(out)).count(next);
  }

  public static RecoveryPage decode(Decoder in) {
    return new RecoveryPage(
        RecoveryRequest.decode(in),
        Positions.decode(in),
        in.all(() -> ChargeRecord.decode(in)),
        in.count());
  }
}
