package dev.escrow.api;

import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;

/** What a read of a site's events or accounts gets back. */
public sealed interface FeedReply {
  /**
   * A page of events, in order.
   *
   * @param next the {@link EventQuery#after} of the next page
   * @param more whether to read on at once. A query for one account can get an empty page that says
   *     so
   * @param through every event of the site from before this time is numbered {@code next} or less
   * @param clockErrors all that this site has found while any purchase was to expire
   * @param stamp differs from that of a cluster that is founded anew with the same file. It is 0
   *     before protocol version 12, and then never changes
   * @param lostTimes all of this feed's, from protocol version 14
   */
  record Events(
      List<Event> events,
      long next,
      boolean more,
      Instant through,
      List<ClockError> clockErrors,
      long stamp,
      List<LostTime> lostTimes)
      implements FeedReply {
    public Events(
        List<Event> events,
        long next,
        boolean more,
        Instant through,
        List<ClockError> clockErrors,
        long stamp) {
      this(events, next, more, through, clockErrors, stamp, List.of());
    }

    public Events(
        List<Event> events,
        long next,
        boolean more,
        Instant through,
        List<ClockError> clockErrors) {
      this(events, next, more, through, clockErrors, 0);
    }
  }

  /**
   * A page of the accounts that a site has heard of.
   *
   * @param next where the next page starts, unless this is the last
   * @param nothingExpires whether the site knows of no purchase that has ever had an expiry. It is
   *     false at a node of release 1.0
   */
  record Accounts(List<String> accounts, OptionalLong next, boolean nothingExpires)
      implements FeedReply {
    public Accounts(List<String> accounts, OptionalLong next) {
      this(accounts, next, false);
    }
  }

  /**
   * A read that was refused or got no answer.
   *
   * @param oldest if the code is {@link Code#EXPIRED}, the least {@link EventQuery#after} that
   *     works
   */
  record Failure(Reply.Problem problem, long oldest) implements FeedReply {
    public Failure(Code code, String detail) {
      this(new Reply.Problem(code, detail), 0);
    }
  }
}
