package dev.escrow.api;

import java.util.Map;
import java.util.Optional;

/** What a {@link Call} gets back. */
public sealed interface Reply {
  /**
   * A purchase or redemption that counts, or a lookup that found one.
   *
   * @param site the site that decided it
   * @param replayed whether an earlier attempt had already counted
   */
  record Yes(long units, String site, boolean replayed) implements Reply {}

  /** A refusal, or an attempt that decided nothing. The detail is for people. */
  record Problem(Code code, String detail) implements Reply {
    /** Unlike other {@code invalid}s it is the ledger's, which replays an ID that has counted. */
    public static final Problem ACCOUNT_FULL =
        new Problem(Code.INVALID, "an account may buy " + Call.MAX_UNITS + " units in all");
  }

  /** An account across all sites, each of which has been asked. */
  record Balance(long purchased, long redeemed, Map<String, Long> held) implements Reply {
    public long remaining() {
      return purchased - redeemed;
    }
  }

  /**
   * A balance that is not complete. A site that is out of reach may have sold and spent units, so
   * then the totals are not known. If every site has replied, but some of their request IDs have
   * yet to be checked for duplicates, it has totals.
   *
   * @param held the rights of only those sites that were asked and replied
   */
  record PartialBalance(Map<String, Long> held, Optional<UncheckedTotals> totals) implements Reply {
    public PartialBalance(Map<String, Long> held) {
      this(held, Optional.empty());
    }
  }

  /**
   * Totals in which a request that two sites have charged may count twice. Any site can redeem what
   * remains.
   *
   * @param unchecked at most how many of the redeemed units may yet come back as duplicates
   */
  record UncheckedTotals(long purchased, long redeemed, long unchecked) {
    public long remaining() {
      return purchased - redeemed;
    }
  }

  /** The rights that one site holds. */
  record LocalBalance(String site, long held) implements Reply {}
}
