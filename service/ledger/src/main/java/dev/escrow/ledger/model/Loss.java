package dev.escrow.ledger.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The units of one account that went with lost sites, spent or not.
 *
 * @param credited how many of them an operator has given back
 */
public record Loss(String account, long units, long credited) {
  /**
   * One site's term in the sum that a steward's loss would cost one of its own accounts.
   *
   * @param name the account's, which only the heir gives
   */
  public record Part(Key account, @Nullable String name, long units) {}

  /**
   * @param next the position to go on from, or {@link #END}
   */
  public record Page(List<Loss> losses, List<Part> parts, long next) {
    public static final long END = -1;
  }
}
