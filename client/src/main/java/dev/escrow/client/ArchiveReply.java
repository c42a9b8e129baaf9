package dev.escrow.client;

import dev.escrow.api.Reply;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What an {@link ArchiveClient} returns. docs/archive.md describes the members. */
public sealed interface ArchiveReply {
  /** A refusal, or no answer in time. */
  record Failure(Reply.Problem problem) implements ArchiveReply {}

  /**
   * An account's balance by the archived events.
   *
   * @param remaining it includes every event before {@code asOf}
   * @param behind how far each late site has been read
   */
  record Summary(
      long remaining,
      Instant asOf,
      boolean complete,
      Map<String, Instant> behind,
      long threshold,
      List<ExpiringPurchase> purchases)
      implements ArchiveReply {}

  /** So many units are left of the purchase that has this reference. */
  record ExpiringPurchase(String ref, long left, Instant expiresAt) {}

  /** A day without events has no row. */
  record Usage(Instant since, Instant until, boolean complete, List<DayUsage> usage)
      implements ArchiveReply {}

  /** It has a site only if that was asked for. */
  record DayUsage(
      LocalDate day,
      @Nullable String site,
      long purchased,
      long redeemed,
      long refunded,
      long withdrawn) {}

  /** A page may be empty and still have a next. The last page has none. */
  record BalancePage(List<AccountBalance> accounts, Instant asOf, @Nullable String next)
      implements ArchiveReply {}

  /** What remains in an account, by the archived events. */
  record AccountBalance(String account, long remaining) {}
}
