package dev.escrow.node.config;

/** The node keeps time in nanoseconds, and is tuned in milliseconds. */
public final class Millis {
  private Millis() {}

  public static long toNanos(long millis) {
    return millis * 1_000_000;
  }
}
