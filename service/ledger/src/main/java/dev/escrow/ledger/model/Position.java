package dev.escrow.ledger.model;

/**
 * A place in a stream, packed in a {@code long}: a generation, and a sequence number within it.
 * Records are numbered from 1 in each generation, so that a stream's end advances with its site's
 * generation even if nothing is charged.
 */
public final class Position {
  /** Precedes every record. */
  public static final long START = 0;

  private static final int SEQUENCE_BITS = 36;

  private Position() {}

  public static long of(long generation, long sequence) {
    return generation << SEQUENCE_BITS | sequence;
  }

  public static long generation(long position) {
    return position >>> SEQUENCE_BITS;
  }

  public static long sequence(long position) {
    return position & ((1L << SEQUENCE_BITS) - 1);
  }

  /** The position of the record that follows {@code last}, if it is made in that generation. */
  public static long next(long last, long generation) {
    return Math.max(last, of(generation, 0)) + 1;
  }
}
