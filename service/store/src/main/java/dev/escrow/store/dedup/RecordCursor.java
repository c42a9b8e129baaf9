package dev.escrow.store.dedup;

import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.store.lsm.KeyCursor;

/** Walks a duplicate index's {@link ChargeRecord}s. An ID may have several, in any order. */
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
        new Key(high, idLow()),
        new Key(accountHigh, accountLow),
        units,
        payer,
        position,
        tick);
  }
}
