package dev.escrow.ledger.hold;

import dev.escrow.ledger.ids.IdUse;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.HoldStatus;
import dev.escrow.ledger.model.Position;

/**
 * What a site remembers of one hold. It is stored as a {@link Charge} whose site is the state and
 * the kind of use. The position is the captured units of a closed hold, and for an open one it
 * finds the timer.
 *
 * @param second when the record was stored, on the ledger's clock
 * @param secondsLeft how long an open hold then had until its timeout
 * @param timer the low bits of the number of an open hold's timer
 * @param use the kind of the {@link IdUse} in that timer
 */
record Hold(
    long units, HoldStatus status, long second, long secondsLeft, long timer, IdUse.Kind use) {
  private static final int STATES = HoldStatus.State.ALL.size();

  static Hold closed(long units, HoldStatus status, long second) {
    return new Hold(units, status, second, 0, 0, IdUse.Kind.UNTRACKED);
  }

  long deadlineSecond() {
    return second + secondsLeft;
  }

  Answer.Yes yes(int site, boolean replayed) {
    return new Answer.Yes(units, site, replayed, status);
  }

  Charge toCharge() {
    long position = status.isOpen() ? Position.of(secondsLeft, timer) : status.captured();
    return new Charge(units, status.state().ordinal() + STATES * use.ordinal(), second, position);
  }

  static Hold of(Charge stored) {
    HoldStatus.State state = HoldStatus.State.ALL.get(stored.site() % STATES);
    long position = stored.position();
    return state == HoldStatus.State.OPEN
        ? new Hold(
            stored.units(),
            HoldStatus.OPEN,
            stored.second(),
            Position.generation(position),
            Position.sequence(position),
            IdUse.Kind.values()[stored.site() / STATES])
        : closed(stored.units(), new HoldStatus(state, position), stored.second());
  }
}
