package dev.escrow.store.ids;

import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sees all that goes into one kind's {@link Charges} and comes out, so that it can be checked. */
public interface ChargesObserver {
  ChargesObserver NONE = new ChargesObserver() {};

  /**
   * @param number how many charges had been put before it
   */
  default void put(long number, Key key, Charge charge) {}

  /** A lookup on this replica has ended. The charges before that second are forgotten by now. */
  default void found(List<Key> keys, Findings findings, long horizonSecond) {}

  /** This replica, which has so many puts, is about to rely on an entry's findings. */
  default void primed(List<Key> keys, Findings findings, long puts, long horizonSecond) {}

  /** The ledger of this replica, which has so many puts, has been given this answer. */
  default void read(Key key, @Nullable Charge charge, long puts, long horizonSecond) {}
}
