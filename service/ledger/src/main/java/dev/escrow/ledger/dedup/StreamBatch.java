package dev.escrow.ledger.dedup;

import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Position;
import java.util.ArrayList;
import java.util.List;

/**
 * Every record of some {@link Ranges} that a payer still keeps of one slot's stream, after one
 * {@link Position} and up to another. It may have none, and then only moves its reader's cursor.
 *
 * @param checksumAfter the whole stream's checksum at {@code after}: see {@link StreamMark}
 * @param checksumThrough the same at {@code through}
 * @param backlog how many records of the whole stream follow it
 */
public record StreamBatch(
    int payer,
    int slot,
    int ranges,
    long after,
    long through,
    List<ChargeRecord> records,
    int checksumAfter,
    int checksumThrough,
    long backlog) {

  /** A batch of all ranges that ends the stream. */
  public StreamBatch(
      int payer,
      int slot,
      long after,
      long through,
      List<ChargeRecord> records,
      int checksumAfter,
      int checksumThrough) {
    this(
        payer,
        slot,
        ChargeRecord.ALL_RANGES,
        after,
        through,
        records,
        checksumAfter,
        checksumThrough,
        0);
  }

  /** The same stretch of the stream, without the records of any other range. */
  public StreamBatch part(int wanted) {
    if (Ranges.include(wanted, ranges)) {
      return this;
    }
    List<ChargeRecord> kept = new ArrayList<>();
    for (ChargeRecord record : records) {
      if (Ranges.contain(wanted, record.id())) {
        kept.add(record);
      }
    }
    return new StreamBatch(
        payer,
        slot,
        ranges & wanted,
        after,
        through,
        kept,
        checksumAfter,
        checksumThrough,
        backlog);
  }

  public StreamMark end() {
    return new StreamMark(through, checksumThrough);
  }

  List<ChargeRecord> recordsAfter(long position) {
    return after >= position
        ? records
        : records.stream().filter(record -> record.position() > position).toList();
  }

  /**
   * Whether the batch spans the reader's cursor, and has other charges up to there. A part can tell
   * that only at its ends, so whoever divides a batch must check it first.
   */
  public boolean contradicts(StreamMark cursor) {
    if (cursor.position() < after
        || cursor.position() > through
        || checksumAfter == StreamMark.UNKNOWN) {
      return false;
    }
    if (ranges != ChargeRecord.ALL_RANGES && cursor.position() > after) {
      return cursor.position() == through
          && StreamMark.disagree(checksumThrough, cursor.checksum());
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
