package dev.escrow.node;

/** The node keeps time in nanoseconds, and is tuned in milliseconds. */
final class Millis {
  private Millis() {}

  static long toNanos(long millis) {
    return millis * 1_000_000;
  }
}
