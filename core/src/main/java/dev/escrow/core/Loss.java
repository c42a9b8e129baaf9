package dev.escrow.core;

import java.util.List;

/**
 * The units of one account that went with lost sites, spent or not.
 *
 * @param credited how many of them an operator has given back
 */
public record Loss(String account, long units, long credited) {
  /**
   * @param next the position to go on from, or {@link #END}
   */
  public record Page(List<Loss> losses, long next) {
    public static final long END = -1;
  }
}
