package dev.escrow.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a {@link Call} gets back. */
public sealed interface Reply {
  /**
   * A purchase, redemption or withdrawal that counts, or a lookup that found one.
   *
   * @param site the site that decided it
   * @param replayed whether an earlier attempt had already counted
   */
  record Yes(long units, String site, boolean replayed) implements Reply {}

  /**
   * A hold as it stands after the call.
   *
   * @param site the site that keeps it, which every later call about it must name
   * @param units how many were reserved
   * @param captured how many of those were redeemed, which is 0 unless it is captured
   * @param replayed whether an earlier attempt had already made, captured or released it
   */
  record Hold(String site, long units, HoldState state, long captured, boolean replayed)
      implements Reply {}

  /**
   * A refund that counts.
   *
   * @param units the highest total that is known to have been refunded of the redemption
   * @param complete whether every site has applied it. The rest do so once they are in reach
   * @param replayed whether the total did not rise
   */
  record Refund(long units, boolean complete, boolean replayed) implements Reply {}

  /**
   * The answer to a cancel. It is final either way.
   *
   * @param cancelled whether the ID is ruled out. If not, it has had a yes, which stands
   * @param units the units of that yes, or 0
   * @param site the site that charged the ID, or that has cancelled it
   */
  record Cancellation(boolean cancelled, long units, String site) implements Reply {}

  /**
   * The answer to a freeze, or to its end.
   *
   * @param sites those that have applied it
   * @param complete whether those are all. If not, repeat the call
   */
  record Freeze(List<String> sites, boolean complete) implements Reply {}

  /**
   * A refusal, or an attempt that decided nothing. The detail is for people.
   *
   * @param state how the hold was closed, if the code is {@link Code#CLOSED}
   */
  record Problem(Code code, String detail, @Nullable HoldState state) implements Reply {
    /** Unlike other {@code not_found}s, it says nothing of whether the ID was charged. */
    public static final Problem NO_SUCH_HOLD =
        new Problem(
            Code.NOT_FOUND,
            "that site has no hold with this ID, or it closed before the retention period");

    /** It is final for the attempts that had been given up, as a redemption's is. */
    public static final Problem NO_SUCH_PURCHASE =
        new Problem(
            Code.NOT_FOUND,
            "no purchase has been credited under this ID, or it was before the retention period");

    /** Unlike other {@code invalid}s it is the ledger's, which replays an ID that has counted. */
    public static final Problem ACCOUNT_FULL =
        new Problem(
            Code.INVALID,
            "the account is full: a site sells it at most 150 trillion units and refunds half as many, and it may have "
                + Call.MAX_UNITS
                + " units in all");

    /** Unlike other {@code overloaded}s, it is what the account's next calls would be told too. */
    public static final Problem STEWARD_BUSY =
        new Problem(
            Code.OVERLOADED,
            "this call needs the account's steward, which is asked for more than it can decide");

    public Problem(Code code, String detail) {
      this(code, detail, null);
    }
  }

  /**
   * An account across all sites, each of which has been asked.
   *
   * @param reserved the part of {@code held} that is in open holds
   * @param refunded the part of {@code purchased} that refunds have added
   * @param withdrawn the part of {@code redeemed} that withdrawals have taken
   */
  record Balance(
      long purchased,
      long redeemed,
      Map<String, Long> held,
      long reserved,
      long refunded,
      long withdrawn)
      implements Reply {
    public Balance(long purchased, long redeemed, Map<String, Long> held) {
      this(purchased, redeemed, held, 0, 0, 0);
    }

    public long remaining() {
      return purchased - redeemed;
    }

    /** What can be redeemed or reserved now. */
    public long available() {
      return remaining() - reserved;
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
   * is available.
   *
   * @param unchecked at most how many of the redeemed units may yet come back as duplicates
   */
  record UncheckedTotals(
      long purchased, long redeemed, long unchecked, long reserved, long refunded, long withdrawn) {
    public UncheckedTotals(long purchased, long redeemed, long unchecked) {
      this(purchased, redeemed, unchecked, 0, 0, 0);
    }

    public long remaining() {
      return purchased - redeemed;
    }

    public long available() {
      return remaining() - reserved;
    }
  }

  /**
   * The rights that one site holds.
   *
   * @param reserved the part of {@code held} that is in open holds
   * @param frozen whether that site refuses the account's new redemptions and holds
   */
  record LocalBalance(String site, long held, long reserved, boolean frozen) implements Reply {
    public LocalBalance(String site, long held) {
      this(site, held, 0, false);
    }
  }
}
