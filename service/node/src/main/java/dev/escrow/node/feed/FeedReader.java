package dev.escrow.node.feed;

import dev.escrow.api.Acknowledgement;
import dev.escrow.api.ClockError;
import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.FeedReply.Failure;
import dev.escrow.api.LostTime;
import dev.escrow.api.Reply;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Loop;
import dev.escrow.ledger.feed.AccountNames;
import dev.escrow.ledger.feed.AccountNames.Name;
import dev.escrow.ledger.feed.EventBlock;
import dev.escrow.ledger.feed.EventFeed;
import dev.escrow.ledger.feed.StoredEvent;
import dev.escrow.ledger.state.Spools;
import dev.escrow.node.config.Millis;
import dev.escrow.node.request.Translator;
import dev.escrow.store.Store;
import dev.escrow.store.spool.SpoolRead;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads of the feed and of the list of accounts. It is called on the loop. It hands over
 * each page off the loop, so that the receiver may take its time to encode it.
 */
public final class FeedReader {
  private static final int ACCOUNTS_PER_PAGE = 1_000;

  /** How many events one turn searches for those of one account. */
  private static final int EVENTS_PER_SEARCH = 20_000;

  private static final long POLL_NANOS = Millis.toNanos(20);

  private static final FeedReply BEHIND =
      new Failure(Code.UNAVAILABLE, "this node may be behind its site; ask another");
  private static final FeedReply DAMAGED =
      new Failure(Code.UNAVAILABLE, "this node cannot read its copy; ask another");

  private static final FeedReply OTHER_EVENTS =
      new Failure(Code.INVALID, "the archive's last event is not in this site's feed");

  private final Loop loop;
  private final Store store;
  private final Supplier<EventFeed> feed;
  private final Consumer<Consumer<Boolean>> catchUp;
  private final EventTexts texts;
  private final ReadQueue queue;

  /**
   * @param catchUp has the site commit an entry, and tells whether this node has applied it in time
   */
  public FeedReader(
      Loop loop,
      Store store,
      Supplier<EventFeed> feed,
      Consumer<Consumer<Boolean>> catchUp,
      String site,
      Translator translator) {
    this.loop = loop;
    this.store = store;
    this.feed = feed;
    this.catchUp = catchUp;
    texts = new EventTexts(site, translator);
    queue = new ReadQueue(loop);
  }

  /**
   * @param isAwaited asked on any thread. Once it is false, the read waits for no more events
   */
  public void events(EventQuery query, BooleanSupplier isAwaited, Consumer<FeedReply> done) {
    String problem = query.problem();
    if (problem != null) {
      done.accept(new Failure(Code.INVALID, problem));
    } else {
      new EventRead(query, isAwaited, done).begin();
    }
  }

  /**
   * Goes on, on the loop, only if the word is about this feed's events. Those of a cluster that was
   * founded anew, or of a site that was started from a shorter log, have the same numbers.
   */
  public void verify(Acknowledgement word, Runnable proceed, Consumer<Reply.Problem> refuse) {
    Consumer<FeedReply> fail = reply -> refuse.accept(((Failure) reply).problem());
    queue.add(() -> prepareVerdict(word, proceed, fail));
  }

  private ReadQueue.Work prepareVerdict(
      Acknowledgement word, Runnable proceed, Consumer<FeedReply> fail) {
    Acknowledgement.Proof proof = word.proof();
    if (proof.stamp() != 0 && proof.stamp() != feed.get().stamp()) {
      return () -> () -> fail.accept(OTHER_EVENTS);
    }
    if (proof.seqMillis() == 0 || word.seq() <= feed.get().lastTrimmedSeq()) {
      return () -> proceed;
    }
    if (word.seq() > feed.get().lastSeq()) {
      return () -> () -> fail.accept(BEHIND);
    }
    long number = EventBlock.numberOf(word.seq());
    boolean isOpen = number == EventBlock.numberOf(feed.get().lastSeq() + 1);
    byte[] openBlock = feed.get().openBlock();
    return read(
        Spools.FEED,
        isOpen ? new long[0] : new long[] {number},
        fail,
        blocks ->
            EventBlock.decode(number, isOpen ? openBlock : blocks.getFirst()).stream()
                    .anyMatch(
                        each -> each.seq() == word.seq() && each.millis() == proof.seqMillis())
                ? proceed
                : () -> fail.accept(OTHER_EVENTS));
  }

  public void accounts(long from, Consumer<FeedReply> done) {
    if (from < 0) {
      done.accept(new Failure(Code.INVALID, "from must be a whole number from 0"));
      return;
    }
    catchUp.accept(
        isCurrent -> {
          if (isCurrent) {
            queue.add(() -> prepareAccounts(from, done));
          } else {
            done.accept(BEHIND);
          }
        });
  }

  private ReadQueue.Work prepareAccounts(long from, Consumer<FeedReply> answer) {
    long size = feed.get().names.size();
    long[] positions = LongStream.range(from, size).limit(ACCOUNTS_PER_PAGE).toArray();
    long end = from + positions.length;
    boolean nothingExpires = feed.get().latestExpiryMillis() == 0;
    return read(
        Spools.NAMES,
        positions,
        answer,
        records -> {
          List<String> names = records.stream().map(each -> Name.decode(each).text()).toList();
          answer.accept(
              new FeedReply.Accounts(
                  names, end < size ? OptionalLong.of(end) : OptionalLong.empty(), nothingExpires));
          return ReadQueue::end;
        });
  }

  /** Damage is left to the store's scrubber, which stops a node only when it can be spared. */
  private ReadQueue.Work read(
      Spools spool,
      long[] numbers,
      Consumer<FeedReply> answer,
      Function<List<byte[]>, Runnable> use) {
    SpoolRead read = store.beginRead(spool, numbers);
    return () -> {
      try {
        return use.apply(read.finish());
      } catch (MalformedException _) {
        return () -> answer.accept(DAMAGED);
      }
    };
  }

  /** The events that one turn has read, with the fields of their {@link FeedReply.Events}. */
  private record Excerpt(
      List<StoredEvent> events,
      long next,
      boolean more,
      long throughMillis,
      List<ClockError> clockErrors,
      long stamp,
      List<LostTime> lostTimes) {}

  private List<LostTime> lostTimes() {
    return feed.get().lostTimes().stream()
        .map(
            span ->
                new LostTime(
                    Instant.ofEpochMilli(span.getSinceMillis()),
                    Instant.ofEpochMilli(span.getUntilMillis())))
        .toList();
  }

  private List<ClockError> clockErrors() {
    return feed.get().clockErrors.all().stream()
        .map(
            span ->
                new ClockError(
                    Instant.ofEpochMilli(span.getSinceMillis()),
                    Instant.ofEpochMilli(span.getUntilMillis()),
                    Duration.ofMillis(span.getMostMillis())))
        .toList();
  }

  /** One query, from its arrival to its answer. */
  private final class EventRead {
    private final Consumer<FeedReply> answer;
    private final BooleanSupplier isAwaited;
    private final long deadlineNanos;
    private EventQuery query;
    private boolean isCurrent = true;

    EventRead(EventQuery query, BooleanSupplier isAwaited, Consumer<FeedReply> answer) {
      this.isAwaited = isAwaited;
      this.query = query;
      this.answer = answer;
      deadlineNanos = loop.nanos() + TimeUnit.SECONDS.toNanos(query.waitSeconds());
    }

    private boolean mayWait() {
      return loop.nanos() - deadlineNanos < 0 && isAwaited.getAsBoolean();
    }

    private long after() {
      long beforeLast = feed.get().lastSeq() - query.last().orElse(Long.MAX_VALUE);
      return query.after().orElse(Math.max(beforeLast, feed.get().lastTrimmedSeq()));
    }

    private long eventsPerTurn() {
      return query.account() == null ? query.limit() : EVENTS_PER_SEARCH;
    }

    /**
     * A page that reaches the feed's end must have all that the site has acknowledged. The entry
     * that shows this also advances the time of an idle feed. A reader's first page needs that too,
     * or it might begin with events that the site has dropped already.
     */
    void begin() {
      if (query.after().isPresent() && feed.get().lastSeq() - after() > eventsPerTurn()) {
        queue.add(this::prepareEvents);
        return;
      }
      catchUp.accept(
          caughtUp -> {
            isCurrent = caughtUp;
            queue.add(this::prepareEvents);
          });
    }

    /**
     * A node whose site has no majority still gives out what it has, which may be the last copy.
     */
    private @Nullable FeedReply objection() {
      long oldest = feed.get().lastTrimmedSeq();
      long last = feed.get().lastSeq();
      if (after() < oldest) {
        String detail = "this site no longer keeps its events up to number " + oldest;
        return new Failure(new Reply.Problem(Code.EXPIRED, detail), oldest);
      }
      if (!isCurrent) {
        return after() < last ? null : BEHIND;
      }
      return after() <= last
          ? null
          : new Failure(
              Code.INVALID, "after is beyond this site's newest event, which is number " + last);
    }

    private ReadQueue.Work prepareEvents() {
      FeedReply objection = objection();
      if (objection != null) {
        answer.accept(objection);
        return () -> ReadQueue::end;
      }
      long after = after();
      long last = feed.get().lastSeq();
      long end = Math.min(last, after + eventsPerTurn());
      long nowMillis = feed.get().millis();
      List<ClockError> clockErrors = clockErrors();
      long stamp = feed.get().stamp();
      List<LostTime> lostTimes = lostTimes();
      byte[] openBlock = feed.get().openBlock();
      long first = EventBlock.numberOf(after + 1);
      long open = EventBlock.numberOf(last + 1);
      long[] full =
          LongStream.rangeClosed(first, Math.min(EventBlock.numberOf(end), open - 1)).toArray();
      return read(
          Spools.FEED,
          full,
          answer,
          blocks -> {
            List<StoredEvent> events = new ArrayList<>();
            for (int i = 0; i < full.length; i++) {
              events.addAll(EventBlock.decode(full[i], blocks.get(i)));
            }
            events.addAll(EventBlock.decode(open, openBlock));
            events.removeIf(event -> event.seq() <= after || event.seq() > end);
            long throughMillis = end < last ? events.getLast().millis() : nowMillis;
            return name(
                new Excerpt(
                    events,
                    end,
                    end < last || !isCurrent,
                    throughMillis,
                    clockErrors,
                    stamp,
                    lostTimes));
          });
    }

    /** Runs off the loop. Events that lack their accounts' names need a second turn. */
    private Runnable name(Excerpt excerpt) {
      long[] positions =
          excerpt.events.stream()
              .mapToLong(
                  event ->
                      event.subject() instanceof StoredEvent.Keyed keyed
                          ? keyed.namePosition()
                          : AccountNames.UNKNOWN)
              .filter(position -> position != AccountNames.UNKNOWN)
              .sorted()
              .distinct()
              .toArray();
      return positions.length == 0
          ? finish(excerpt, Map.of())
          : () -> queue.add(() -> prepareNames(excerpt, positions));
    }

    private ReadQueue.Work prepareNames(Excerpt excerpt, long[] positions) {
      if (feed.get().lastSeq() < excerpt.next) {
        answer.accept(BEHIND); // The replica has been restored since the first turn.
        return () -> ReadQueue::end;
      }
      return read(
          Spools.NAMES,
          positions,
          answer,
          records -> {
            Map<Long, String> names = new HashMap<>();
            for (int i = 0; i < positions.length; i++) {
              names.put(positions[i], Name.decode(records.get(i)).text());
            }
            return finish(excerpt, names);
          });
    }

    /** Runs off the loop. */
    private Runnable finish(Excerpt excerpt, Map<Long, String> names) {
      List<Event> events =
          excerpt.events.stream()
              .map(event -> texts.of(event, names))
              .filter(event -> query.account() == null || event.account().equals(query.account()))
              .limit(query.limit())
              .toList();
      if (events.isEmpty() && mayWait()) {
        return () ->
            loop.schedule(excerpt.more ? 0 : POLL_NANOS, () -> awaitEventAfter(excerpt.next));
      }
      boolean endsEarly = events.size() == query.limit() && events.getLast().seq() < excerpt.next;
      answer.accept(
          endsEarly
              ? new FeedReply.Events(
                  events,
                  events.getLast().seq(),
                  true,
                  events.getLast().time(),
                  excerpt.clockErrors,
                  excerpt.stamp,
                  excerpt.lostTimes)
              : new FeedReply.Events(
                  events,
                  excerpt.next,
                  excerpt.more,
                  Instant.ofEpochMilli(excerpt.throughMillis),
                  excerpt.clockErrors,
                  excerpt.stamp,
                  excerpt.lostTimes));
      return ReadQueue::end;
    }

    private void awaitEventAfter(long seq) {
      if (feed.get().lastSeq() > seq || !mayWait()) {
        query = query.withAfter(seq);
        begin();
      } else {
        loop.schedule(POLL_NANOS, () -> awaitEventAfter(seq));
      }
    }
  }
}
