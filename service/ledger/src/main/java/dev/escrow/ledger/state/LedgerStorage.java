package dev.escrow.ledger.state;

import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a ledger keeps what outgrows memory. It behaves exactly as plain collections would, so
 * replicas agree however their shelves are laid out.
 */
public interface LedgerStorage {
  Charges charges(IdKind kind);

  /** The spool with this number, empty at first. */
  Spool spool(int number);

  /** From the first to the last, both included. */
  record Seconds(long first, long last) {
    public boolean overlap(long from, long to) {
      return first <= to && from <= last;
    }
  }

  /**
   * The charges of one kind of ID. Keys that agree in their high half and in the lower 32 bits of
   * their low half may count as the same key, but then they do so on every replica.
   */
  interface Charges {
    /** The latest charge put under this key, if it is not forgotten. */
    @Nullable Charge get(Key id);

    /** The same, if it is of this second or a later one. Only the newer files are searched. */
    default @Nullable Charge getSince(Key id, long second) {
      Charge charge = get(id);
      return charge != null && charge.second() >= second ? charge : null;
    }

    /** Seconds never fall from one call to the next. */
    void put(Key id, Charge charge);

    /** Forgets exactly the charges of earlier seconds. The argument never falls. */
    void forgetBefore(long second);

    /**
     * From now on keeps the charges of these seconds for {@link #getSpared}, even once they are
     * forgotten. A second may be added only before that. A storage that has been restored must be
     * told again, before any other change.
     */
    void spare(List<Seconds> seconds);

    /**
     * The charge under this key, if its second is spared. Replicas may differ about a key that has
     * been put again since.
     */
    @Nullable Charge getSpared(Key id);

    /** A hint that charges are forgotten after about this long. It changes no answer. */
    default void keepFor(long keptSeconds) {}
  }

  /** A queue of records, numbered from 0 for ever, that can be read anywhere. */
  interface Spool {
    /** The number of the first record still kept. */
    long start();

    /** The number that the next record will get. */
    long end();

    /** Keeps the array, which must not change. */
    void append(byte[] record);

    /** Reading in order is cheap. */
    byte[] read(long number);

    /**
     * The record, or null while it is being fetched from the disk, along with some that follow it.
     * Replicas differ in this, so the ledger's state must not depend on the result.
     */
    default byte @Nullable [] readWithoutWaiting(long number) {
      return read(number);
    }

    /** Drops the records before this number, which lies between the start and the end. */
    void trim(long number);
  }
}
