package dev.escrow.archive;

import dev.escrow.api.Event;

/**
 * An account's write-offs, as far as they bear on its lots. A write-off is like an open hold: a
 * credit may yet undo it, so the lots keep its units, but those do not expire. See
 * journal/write-offs-as-holds.md.
 *
 * @param uncredited the write-offs less what has come back of them. The lots have no more than this
 *     as {@link Lot#lost}
 * @param heard how much {@linkplain LotPremises#unheard unheard spending} has come back
 */
record LotLosses(long uncredited, long heard) {
  static final LotLosses NONE = new LotLosses(0, 0);

  /** Whether the event can give written-off units back. */
  static boolean mayFallBy(Event event) {
    return event.change() > 0
        && switch (event.type()) {
          case CREDIT, WRITE_OFF, ADJUSTMENT -> true;
          default -> false;
        };
  }

  /**
   * Unheard spending has used the lots up already, so its adjustment counts as a credit. Any other
   * adjustment stands for lost purchases, and those last.
   */
  LotLosses after(Event event, long unheard) {
    if (mayFallBy(event)) {
      boolean isAdjustment = event.type() == Event.Type.ADJUSTMENT;
      long back = isAdjustment ? Math.clamp(unheard - heard, 0, event.change()) : event.change();
      return new LotLosses(Math.max(0, uncredited - back), heard + (isAdjustment ? back : 0));
    }
    return event.type() == Event.Type.WRITE_OFF
        ? new LotLosses(uncredited + event.units(), heard)
        : this;
  }
}
