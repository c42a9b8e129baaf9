package dev.escrow.store.dedup;

import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.store.lsm.KeyCursor;

/**
 * Walks a duplicate index's {@link ChargeRecord}s in the order of their {@linkplain #keyOf keys}.
 * An ID may have several, in any order.
 */
abstract class RecordCursor extends KeyCursor {
  /** The upper 32 bits of the ID's low half. */
  int middle;

  long accountHigh;
  long accountLow;
  long units;
  long position;
  long tick;
  int payer;
  int kind;

  /**
   * The key under which an ID is stored. Filters and pages need keys that are spread evenly, and a
   * slice's IDs differ little in their highest bits. So the halves of the upper word are swapped.
   */
  static Key keyOf(Key id) {
    return new Key(swapHalves(id.high()), id.low());
  }

  static long swapHalves(long high) {
    return Long.rotateLeft(high, Integer.SIZE);
  }

  Key id() {
    return new Key(swapHalves(high), idLow());
  }

  long idLow() {
    return (long) middle << Integer.SIZE | Integer.toUnsignedLong(low);
  }

  void copy(RecordCursor other) {
    high = other.high;
    low = other.low;
    middle = other.middle;
    accountHigh = other.accountHigh;
    accountLow = other.accountLow;
    units = other.units;
    position = other.position;
    tick = other.tick;
    payer = other.payer;
    kind = other.kind;
  }

  ChargeRecord toRecord() {
    return new ChargeRecord(
        ChargeRecord.Kind.ALL.get(kind),
        id(),
        new Key(accountHigh, accountLow),
        units,
        payer,
        position,
        tick);
  }
}
