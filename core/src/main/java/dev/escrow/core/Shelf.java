package dev.escrow.core;

import org.jspecify.annotations.Nullable;

/**
 * Where a ledger keeps what outgrows memory. It behaves exactly as plain collections would, so
 * replicas agree however their shelves are laid out.
 */
public interface Shelf {
  Charges charges(IdKind kind);

  /** The spool with this number, empty at first. */
  Spool spool(int number);

  /**
   * The charges of one kind of ID. Keys that agree in their high half and in the lower 32 bits of
   * their low half may count as the same key, but then they do so on every replica.
   */
  interface Charges {
    /** The latest charge put under this key, if it is not forgotten. */
    @Nullable Charge get(Key id);

    /** Seconds never fall from one call to the next. */
    void put(Key id, Charge charge);

    /** Forgets exactly the charges of earlier seconds. The argument never falls. */
    void forgetBefore(long second);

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

    /** Drops the records before this number, which lies between the start and the end. */
    void trim(long number);
  }
}
