package dev.escrow.simulator.planted;

import java.util.List;

/** Mistakes in keeping the feed of events. */
final class FeedBugs {
  private static final Seeds SUMS = new Seeds("the feeds add up");
  private static final TestClass FEED = new TestClass("simulator/FeedTest");

  static final List<Bug> ALL =
      List.of(
          new Bug(
              "duplicate-without-event",
              "A duplicate's units come back, and its event says that nothing changed",
              "ledger/holder/Holdings",
              "EventType.DUPLICATE",
              "EventType.HOLD_TIMED_OUT",
              SUMS),
          new Bug(
              "event-of-another-account",
              "An event without a label names the account that the site heard of first",
              "ledger/feed/EventFeed",
              "new StoredEvent.Keyed(names.positionOf(account), request)",
              "new StoredEvent.Keyed(0, request)",
              SUMS),
          new Bug(
              "newest-events-unsaved",
              "A checkpoint leaves out the events that do not yet fill a block",
              "ledger/feed/EventFeed",
              ".setOpenBlock(ByteString.copyFrom(open.copy()))",
              "",
              FEED),
          new Bug(
              "feed-fills-the-disks",
              "The feed keeps its full size on disks that have no room for it",
              "node/feed/FeedRoom",
              "Math.min(fittingBytes(), wantedBytes)",
              "wantedBytes",
              FEED));

  private FeedBugs() {}
}
