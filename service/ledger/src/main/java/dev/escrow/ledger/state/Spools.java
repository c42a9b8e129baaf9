package dev.escrow.ledger.state;

import static dev.escrow.base.Invariants.check;

/**
 * The names of a ledger's spools. Each name has a fixed range of numbers on the {@link
 * LedgerStorage}, so that a later release can add one without moving another.
 */
public enum Spools {
  /** One for each peer and lane. */
  OUTBOXES(0),
  NAMES(1),
  /** One for each seller. */
  SALE_COPIES(8),
  PURCHASE_LIST(9),
  /** One for each peer. */
  DEFERRALS(2),
  /** One for each slot. */
  REPLAYED_CHARGES(4),
  /** One for each slot. */
  CHARGES(3),
  /** One for each delay. */
  HOLD_TIMERS(5),
  FEED(10),
  /** One for each slot. */
  UNREPORTED_SPENDING(15),

  /** One for each site that takes refunds. */
  REFUND_COPIES(11),
  REFUND_LIST(16);

  private static final int PER_NAME = 1000;

  private final int range;

  Spools(int range) {
    this.range = range;
  }

  /** The number of the name's first spool. */
  public int number() {
    return range * PER_NAME;
  }

  /**
   * The lowest number of a spool that keeps its records for about as long as this one does. Only
   * the slots' charges go together: each is forgotten as its slot settles the same generations.
   */
  public static int firstTrimmedWith(int number) {
    return number / PER_NAME == CHARGES.range ? CHARGES.number() : number;
  }

  public LedgerStorage.Spool on(LedgerStorage storage) {
    return on(storage, 0);
  }

  public LedgerStorage.Spool on(LedgerStorage storage, int index) {
    check(index >= 0 && index < PER_NAME, "a spool lies in its name's range");
    return storage.spool(number() + index);
  }
}
