package dev.escrow.archive;

import dev.escrow.api.Event;
import java.util.ArrayList;
import java.util.List;

/**
 * An account's write-offs, as far as they bear on its lots. A write-off is like an open hold: a
 * credit may yet undo it, so the lots keep its units, but those do not expire. See
 * journal/write-offs-as-holds.md.
 *
 * @param uncredited the write-offs less what has come back of them
 * @param inLots how many of the lots' units are gone, unless those are credited
 * @param heard how much {@linkplain LotPremises#unheard unheard spending} has come back
 */
record LotLosses(long uncredited, long inLots, long heard) {
  static final LotLosses NONE = new LotLosses(0, 0, 0);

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
      long left = Math.max(0, uncredited - back);
      return new LotLosses(left, Math.min(inLots, left), heard + (isAdjustment ? back : 0));
    }
    return event.type() == Event.Type.WRITE_OFF
        ? new LotLosses(uncredited + event.units(), inLots + event.units(), heard)
        : this;
  }

  /** The lots have only so many units. */
  LotLosses within(long units) {
    return inLots <= units ? this : new LotLosses(uncredited, units, heard);
  }

  /** What can be spent of the lots. A lost site will have used those that come first. */
  List<Lot> takeOff(Iterable<Lot> lots) {
    List<Lot> left = new ArrayList<>();
    long lost = inLots;
    for (Lot lot : lots) {
      if (lot.units() > lost) {
        left.add(lot.less(lost));
      }
      lost = Math.max(0, lost - lot.units());
    }
    return left;
  }
}
