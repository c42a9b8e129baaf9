package dev.escrow.ledger.dedup;

import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Position;
import java.util.List;

/**
 * Every record that a payer still keeps of one slot's stream, after one {@link Position} and up to
 * another. It may have none, and then only moves its reader's cursor.
 *
 * @param checksumAfter the stream's checksum at {@code after}: see {@link StreamMark}
 * @param checksumThrough the same at {@code through}
 */
public record StreamBatch(
    int payer,
    int slot,
    long after,
    long through,
    List<ChargeRecord> records,
    int checksumAfter,
    int checksumThrough) {

  public StreamMark end() {
    return new StreamMark(through, checksumThrough);
  }

  List<ChargeRecord> recordsAfter(long position) {
    return after >= position
        ? records
        : records.stream().filter(record -> record.position() > position).toList();
  }

  /** Whether the batch spans the reader's cursor, and has other charges up to there. */
  boolean contradicts(StreamMark cursor) {
    if (cursor.position() < after
        || cursor.position() > through
        || checksumAfter == StreamMark.UNKNOWN) {
      return false;
    }
    int checksum = checksumAfter;
    for (ChargeRecord record : records) {
      if (record.position() > cursor.position()) {
        break;
      }
      checksum = StreamMark.extend(checksum, record.id(), record.units());
    }
    return StreamMark.disagree(checksum, cursor.checksum());
  }
}
