package dev.escrow.base;

/** The bounds on a cluster's size that its encodings rely on. */
public final class Limits {
  /** A set of sites must fit in the bits of a positive {@code int}. */
  public static final int MAX_SITES = 30;

  private Limits() {}
}
