package dev.escrow.core;

import org.jspecify.annotations.Nullable;

/**
 * Where a ledger keeps what outgrows memory. It behaves exactly as plain collections would, so
 * replicas agree however their shelves are laid out.
 */
public interface Shelf {
  /** The latest charge put under this key, if it is not forgotten. */
  @Nullable Charge charge(Key request);

  /**
   * A hint that this key will soon be looked up. A lookup mostly waits for memory, and hints for a
   * few dozen keys in a row share that wait.
   */
  default void expect(Key request) {}

  /** Seconds never fall from one call to the next. */
  void put(Key request, Charge charge);

  /** Forgets exactly the charges of earlier seconds. The argument never falls. */
  void forgetBefore(long second);

  /** The spool with this number, empty at first. */
  Spool spool(int number);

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
