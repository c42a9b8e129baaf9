package dev.escrow.base;

/** Checks of our own reasoning. They are always on, and a failure stops the node. */
public final class Invariants {
  private Invariants() {}

  public static void check(boolean holds, String expectation) {
    if (!holds) {
      throw new IllegalStateException("broken invariant: " + expectation);
    }
  }
}
