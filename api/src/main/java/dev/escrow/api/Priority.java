package dev.escrow.api;

import java.util.List;

/**
 * Which calls go first wherever calls queue: at a client, a follower, a leader, and between sites.
 * Each priority has its own queue and its own {@link Window} there, so that the retries that an
 * outage has saved up use only the capacity that fresh calls leave. It never changes an answer.
 */
public enum Priority {
  /** The caller can still be answered in time. */
  FRESH,
  /**
   * A write that is late already: a {@linkplain Call#asRetry retry}, or one whose minted ID is
   * older than the promised wait.
   */
  OVERDUE;

  public static final List<Priority> ALL = List.of(values());

  private static final long PROMISED_MILLIS = 500;

  /** A wrong clock puts all minted IDs in one priority, in which they are served in order. */
  public static Priority ofMinted(long mintedMillis, long wallMillis) {
    return wallMillis - mintedMillis > PROMISED_MILLIS ? OVERDUE : FRESH;
  }

  public static Priority of(Call call, long wallMillis) {
    if (call.retry()) {
      return OVERDUE;
    }
    MintedId id = call.writes() && !call.namesSite() ? MintedId.parse(call.id()) : null;
    return id == null ? FRESH : ofMinted(id.millis(), wallMillis);
  }
}
