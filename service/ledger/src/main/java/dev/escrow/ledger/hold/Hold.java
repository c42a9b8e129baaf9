package dev.escrow.ledger.hold;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.HoldStatus;
import dev.escrow.ledger.model.Position;

/**
 * What a site remembers of one hold. It is stored as a {@link Charge} whose site is the state. The
 * position is the captured units of a closed hold, and for an open one it finds the timer.
 *
 * @param second when the record was stored, on the ledger's clock
 * @param secondsLeft how long an open hold then had until its timeout
 * @param timer the low bits of the number of an open hold's timer
 */
record Hold(long units, HoldStatus status, long second, long secondsLeft, long timer) {
  static Hold closed(long units, HoldStatus status, long second) {
    return new Hold(units, status, second, 0, 0);
  }

  long deadlineSecond() {
    return second + secondsLeft;
  }

  Answer.Yes yes(int site, boolean replayed) {
    return new Answer.Yes(units, site, replayed, status);
  }

  Charge toCharge() {
    long position = status.isOpen() ? Position.of(secondsLeft, timer) : status.captured();
    return new Charge(units, status.state().ordinal(), second, position);
  }

  static Hold of(Charge stored) {
    HoldStatus.State state = HoldStatus.State.ALL.get(stored.site());
    long position = stored.position();
    return state == HoldStatus.State.OPEN
        ? new Hold(
            stored.units(),
            HoldStatus.OPEN,
            stored.second(),
            Position.generation(position),
            Position.sequence(position))
        : closed(stored.units(), new HoldStatus(state, position), stored.second());
  }
}
