package dev.escrow.store.file;

/** What the store does on finding that its memory has changed by itself. */
public final class Memory {
  private Memory() {}

  /** Stops the node. At its next start, it rebuilds from its log what it had in memory. */
  public static void requireIntact(boolean intact) {
    if (!intact) {
      throw new IllegalStateException(
          "request IDs have changed in memory; check this machine's memory");
    }
  }
}
