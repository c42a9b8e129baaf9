package dev.escrow.archive;

import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Reply;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies one site's feed into the archive, a page at a time. */
final class FeedCopier implements Task {
  private static final Logger LOG = LoggerFactory.getLogger(FeedCopier.class);

  /** An idle site's {@code through} advances this often. */
  private static final Duration WAIT = Duration.ofSeconds(1);

  /** Each read at the feed's end costs the site an entry, so events gather for this long. */
  private static final Duration GATHERING = Duration.ofMillis(100);

  private final String site;
  private final Function<EventQuery, FeedReply> feed;
  private final Archive archive;
  private final PageWriter writer;

  // The number of the last event that was read, and its time.
  private long seq;
  private long seqMillis;

  /** Whether the site has shown the last archived event again since it last failed to answer. */
  private boolean isVerified;

  private @Nullable Code lastFailure;
  private volatile long caughtUpNanos = System.nanoTime();

  FeedCopier(
      String site, Function<EventQuery, FeedReply> feed, Archive archive, PageWriter writer) {
    this.site = site;
    this.feed = feed;
    this.archive = archive;
    this.writer = writer;
    seq = cursor().seq();
    seqMillis = cursor().seqMillis();
  }

  /** Whether the archive has all that it will get of the site's events from before that moment. */
  boolean hasCaughtUpWith(long nanos) {
    return caughtUpNanos - nanos > 0 || cursor().isFenced();
  }

  private Coverage.Cursor cursor() {
    return archive.call(tables -> tables.coverage().cursorOf(site));
  }

  @Override
  public Duration step() throws InterruptedException {
    // Asking waits for the writer, so it is done only when the site has failed to answer.
    if (!isVerified && cursor().isFenced()) {
      return WAIT;
    }
    long begunNanos = System.nanoTime();
    EventQuery query = EventQuery.fromOldest().withLimit(EventQuery.MAX_LIMIT).withPatience(WAIT);
    boolean rereads = !isVerified && seq > 0;
    FeedReply reply = feed.apply(query.withAfter(seq - (rereads ? 1 : 0)));
    if (reply instanceof FeedReply.Failure failure && failure.problem().code() == Code.EXPIRED) {
      reply = feed.apply(query);
    }
    if (!(reply instanceof FeedReply.Events page)) {
      noteFailure(((FeedReply.Failure) reply).problem());
      return WAIT;
    }
    writer.add(
        site,
        newPartOf(page),
        () -> {
          if (!page.more()) {
            caughtUpNanos = begunNanos;
          }
        });
    seq = page.next();
    if (!page.events().isEmpty()) {
      seqMillis = page.events().getLast().time().toEpochMilli();
    }
    isVerified = true;
    lastFailure = null;
    return page.more() ? Duration.ZERO : GATHERING;
  }

  /** The page without the event that was read again, which must be the one that was archived. */
  private FeedReply.Events newPartOf(FeedReply.Events page) {
    if (page.next() < seq
        || page.events().stream()
            .limit(1)
            .anyMatch(first -> first.seq() == seq && first.time().toEpochMilli() != seqMillis)) {
      throw foreignFeed();
    }
    List<Event> fresh = page.events().stream().filter(event -> event.seq() > seq).toList();
    return new FeedReply.Events(
        fresh, page.next(), page.more(), page.through(), page.clockErrors());
  }

  private void noteFailure(Reply.Problem problem) {
    switch (problem.code()) {
      case INVALID -> throw foreignFeed();
      case UNAUTHENTICATED, FORBIDDEN ->
          throw new IllegalArgumentException(
              site + " refuses the archiver's token: " + problem.detail());
      default -> {
        if (problem.code() != lastFailure) {
          LOG.warn("Cannot read the feed of {}, and will keep trying: {}", site, problem.detail());
        }
        lastFailure = problem.code();
        isVerified = false;
      }
    }
  }

  private IllegalArgumentException foreignFeed() {
    return new IllegalArgumentException(
        "the feed of " + site + " is not the one in this archive; give a new cluster a new folder");
  }
}
