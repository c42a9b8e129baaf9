package dev.escrow.api;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What one site had done to some accounts when its feed ended at {@code seq}. All members' parts
 * add up to an account's balance, whenever each was read, if exactly one is its steward's.
 *
 * @param members the sites that are not fenced, as far as this one knows
 * @param parts in the order of the accounts that were asked for
 */
public record FeedSums(long seq, Set<String> members, List<Part> parts) {
  public static final int MOST_ACCOUNTS = 2_000;

  /**
   * One site's part of an account's figures. Either may be negative.
   *
   * @param isStewards whether it includes all that the fenced sites have left
   * @param spent by site, the charges that it counts, less their duplicates. It names this site
   *     and, if it is the steward's, the lost ones. It is empty before protocol version 14
   * @param wasUnfrozen whether its last order of a freeze or its end was an unfreeze, from that
   *     version too
   */
  public record Part(
      long purchased,
      long remaining,
      boolean isStewards,
      Map<String, Long> spent,
      boolean wasUnfrozen) {
    public Part(long purchased, long remaining, boolean isStewards) {
      this(purchased, remaining, isStewards, Map.of(), false);
    }
  }
}
