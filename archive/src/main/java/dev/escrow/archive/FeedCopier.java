package dev.escrow.archive;

import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.StatusResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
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
  private final Feed feed;
  private final Archive archive;
  private final PageWriter writer;
  private final PageSize size = new PageSize();

  // The number of the last event that was read, and its time.
  private long seq;
  private long seqMillis;

  private long lastRewoundSeq;
  private UnaryOperator<Instant> dating = UnaryOperator.identity();
  private boolean isAtEnd;
  private final AtomicInteger unstoredPages = new AtomicInteger();

  /** Where the site has shown its cluster since it last failed. */
  private @Nullable List<String> verifiedAt;

  private volatile @Nullable Code lastFailure;
  private volatile long caughtUpNanos = System.nanoTime();

  FeedCopier(Feed feed, Archive archive, PageWriter writer) {
    site = feed.name();
    this.feed = feed;
    this.archive = archive;
    this.writer = writer;
    seq = cursor().seq();
    seqMillis = cursor().seqMillis();
    learnRewinds();
  }

  /** Whether the archive has all that it will get of the site's events from before that moment. */
  boolean hasCaughtUpWith(long nanos) {
    return caughtUpNanos - nanos > 0 || cursor().isFenced();
  }

  boolean isFailing() {
    return lastFailure != null && !cursor().isFenced();
  }

  private Coverage.Cursor cursor() {
    return archive.call(tables -> tables.coverage().cursorOf(site));
  }

  @Override
  public Duration step() throws InterruptedException {
    List<String> addresses = feed.addresses();
    boolean isVerified = addresses.equals(verifiedAt);
    // Asking waits for the writer, so it is done only when the site has failed to answer.
    if (!isVerified && cursor().isFenced()) {
      return WAIT;
    }
    if (!isVerified) {
      Optional<StatusResponse> node = feed.status();
      if (node.isEmpty()) {
        return lastFailure == null ? explainSilence() : GATHERING.multipliedBy(5);
      }
      archive.change(tables -> tables.identity().check(site, node.get()));
    }
    if (isAtEnd) {
      isAtEnd = false;
      return awaitNews();
    }
    // Each page begins with the last archived event, since a feed can be rewound between any two.
    long begunNanos = System.nanoTime();
    EventQuery query = EventQuery.fromOldest().withLimit(size.events());
    FeedReply reply = feed.read(query.withAfter(Math.max(0, seq - 1)));
    if (hasCode(reply, Code.EXPIRED)) {
      reply = feed.read(query);
    }
    if (!feed.addresses().equals(addresses)) {
      return Duration.ZERO;
    }
    if (lacksTheLastEvent(reply)) {
      return followRewind();
    }
    if (!(reply instanceof FeedReply.Events page)) {
      return noteFailure(((FeedReply.Failure) reply).problem());
    }
    isAtEnd = page.next() == seq;
    boolean hasMore = page.more();
    unstoredPages.incrementAndGet();
    size.noteRead(page.events().size(), Duration.ofNanos(System.nanoTime() - begunNanos));
    PageWriter.Page news =
        newsOf(
            page,
            () -> {
              unstoredPages.decrementAndGet();
              if (!hasMore) {
                caughtUpNanos = begunNanos;
                archive.readings().note(site, begunNanos);
              }
            });
    if (!page.events().isEmpty()) {
      seqMillis = page.events().getLast().time().toEpochMilli();
    } else if (page.next() != seq) {
      seqMillis = 0;
    }
    seq = page.next();
    verifiedAt = addresses;
    lastFailure = null;
    // This may wait, so it comes once the page's many objects can be collected.
    writer.add(news);
    return hasMore ? Duration.ZERO : GATHERING;
  }

  private static boolean hasCode(FeedReply reply, Code code) {
    return reply instanceof FeedReply.Failure failure && failure.problem().code() == code;
  }

  /** A node that is behind its site fails this read, and the client then turns to another. */
  private Duration awaitNews() {
    FeedReply reply =
        feed.read(EventQuery.fromOldest().withAfter(seq).withLimit(1).withPatience(WAIT));
    return reply instanceof FeedReply.Failure failure
            && !hasCode(reply, Code.INVALID)
            && !hasCode(reply, Code.EXPIRED)
        ? noteFailure(failure.problem())
        : Duration.ZERO;
  }

  private boolean lacksTheLastEvent(FeedReply reply) {
    if (!(reply instanceof FeedReply.Events page)) {
      return hasCode(reply, Code.INVALID);
    }
    return page.next() < seq
        || page.events().stream()
            .limit(1)
            .anyMatch(
                first ->
                    first.seq() == seq
                        && seqMillis != 0
                        && first.time().toEpochMilli() != seqMillis);
  }

  /** Goes back to the last event that the feed shares with the archive. */
  private Duration followRewind() {
    if (unstoredPages.get() > 0 || cursor().isFenced()) {
      return GATHERING;
    }
    verifiedAt = null;
    return switch (Rewind.examine(feed, archive)) {
      case Rewind.NoFork.OTHER_FEED -> throw Identity.foreignFeed(site);
      case Rewind.NoFork.NO_ANSWER -> explainSilence();
      case Rewind.Fork fork -> {
        LOG.warn(
            "{} has lost its events {} to {}. The archive keeps them, and adjustments will offset them",
            site,
            fork.seq() + 1,
            seq);
        archive.change(
            tables -> {
              tables.rewound().list(site, fork.seq());
              tables.coverage().noteRewind(site, fork, System.currentTimeMillis());
            });
        archive.commit();
        learnRewinds();
        seq = fork.seq();
        seqMillis = fork.seqMillis();
        yield Duration.ZERO;
      }
    };
  }

  /** It leaves out the event that was read again, and any that were archived before a rewind. */
  private PageWriter.Page newsOf(FeedReply.Events page, Runnable onStored) {
    List<Event> news = page.events().stream().filter(event -> event.seq() > seq).toList();
    List<Event> fresh =
        seq >= lastRewoundSeq
            ? news
            : archive.call(tables -> tables.rewound().unarchived(feed.site(), news));
    var ends =
        new FeedReply.Events(
            news.isEmpty() ? news : List.of(news.getFirst(), news.getLast()),
            page.next(),
            page.more(),
            page.through(),
            page.clockErrors(),
            page.stamp(),
            page.lostTimes());
    var batch = new Batch(fresh.stream().map(each -> each.at(dating.apply(each.time()))).toList());
    return new PageWriter.Page(site, ends, batch, fresh.size() < news.size(), onStored);
  }

  /** Only this copier's rewinds change these, so it need not wait for the writer at each page. */
  private void learnRewinds() {
    lastRewoundSeq = archive.call(tables -> tables.rewound().lastSeqOf(feed.site()));
    dating = archive.call(tables -> tables.coverage().datingOf(site));
  }

  private Duration explainSilence() {
    warn(new Reply.Problem(Code.UNAVAILABLE, "a node does not answer, or refuses the token"));
    return GATHERING;
  }

  /** A refused token is no reason to stop: it may be renewed, or the site may get its key. */
  private Duration noteFailure(Reply.Problem problem) {
    warn(problem);
    size.noteFailure();
    verifiedAt = null;
    return WAIT;
  }

  private void warn(Reply.Problem problem) {
    if (problem.code() != lastFailure) {
      LOG.warn("Cannot read the feed of {}, and will keep trying: {}", site, problem.detail());
    }
    lastFailure = problem.code();
  }
}
