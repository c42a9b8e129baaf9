package dev.escrow.archive;

import dev.escrow.api.Event;
import dev.escrow.api.FeedReply;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the pages that the {@link FeedCopier}s have read, and commits. Pages gather while it
 * works, so batches grow with the load, and each event of a larger batch costs less.
 *
 * <p>Writing the files is most of the work, so that is done outside the archive's turn, and under
 * load for several groups of pages at once. It guesses the events' positions. If anybody else has
 * appended an event meanwhile, the files are written again.
 */
final class PageWriter implements Task, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PageWriter.class);
  private static final int MOST_WAITING_EVENTS = 400_000;

  /** So many are worth a group of their own, though others are still being written. */
  private static final int FULL_GROUP_EVENTS = 300_000;

  private static final int MOST_GROUPS = 3;

  /** A page with fewer events counts as so many. */
  private static final int LEAST_WEIGHT = 200;

  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration WHILE_DRAFTING = Duration.ofMillis(10);
  private static final Duration MOST_YIELDING = Duration.ofSeconds(1);

  /**
   * What is new in a page of a feed.
   *
   * @param content it has only the first and the last of the events
   * @param batch the events that are not archived yet, with the archive's times
   * @param hasRepeats whether any were archived before a rewind
   */
  record Page(
      String site, FeedReply.Events content, Batch batch, boolean hasRepeats, Runnable onStored) {
    int weight() {
      return Math.clamp(batch.size(), LEAST_WEIGHT, MOST_WAITING_EVENTS);
    }
  }

  /** It has no drafts if they could not be written. The turn then meets that failure itself. */
  private record Group(List<Page> pages, CompletableFuture<Optional<NewRuns>> drafts) {}

  private final Archive archive;

  /** The full ones that are being drafted. The writer is busy while there are any. */
  private final Deque<Group> groups = new ConcurrentLinkedDeque<>();

  private final Backlogs backlogs = new Backlogs();
  private final BlockingQueue<Page> waiting = new LinkedBlockingQueue<>();
  private final Semaphore room = new Semaphore(MOST_WAITING_EVENTS, true);

  PageWriter(Archive archive) {
    this.archive = archive;
  }

  /**
   * Waits if the archive is behind, or is busy with feeds that are further behind. A site's pages
   * must come in order.
   */
  void add(Page page) throws InterruptedException {
    room.acquire(page.weight());
    waiting.put(page);
    long begunNanos = System.nanoTime();
    backlogs.note(page.site, page.batch.columns().lastMillis(), page.content.more(), begunNanos);
    while (!groups.isEmpty()
        && backlogs.isAhead(page.site, System.nanoTime())
        && System.nanoTime() - begunNanos < MOST_YIELDING.toNanos()) {
      Thread.sleep(WHILE_DRAFTING);
    }
  }

  @Override
  public Duration step() {
    boolean isFull = waitingEvents() >= FULL_GROUP_EVENTS;
    if (groups.isEmpty() || (isFull && groups.size() < MOST_GROUPS)) {
      Group group = draftWaiting();
      if (!isFull) {
        store(group);
        return waitingEvents() > MOST_WAITING_EVENTS / 2 ? Duration.ZERO : PAUSE;
      }
      groups.add(group);
    }
    if (!groups.getFirst().drafts.isDone()) {
      return WHILE_DRAFTING;
    }
    store(groups.removeFirst());
    return Duration.ZERO;
  }

  private int waitingEvents() {
    return MOST_WAITING_EVENTS - room.availablePermits();
  }

  private Group draftWaiting() {
    List<Page> pages = new ArrayList<>();
    waiting.drainTo(pages);
    room.release(pages.stream().mapToInt(Page::weight).sum());
    long position =
        archive.call(tables -> tables.events().lastPosition())
            + groups.stream()
                .flatMap(group -> group.pages.stream())
                .mapToLong(page -> page.batch.size())
                .sum();
    List<NewRuns.Placed> guess = new ArrayList<>();
    for (Page page : pages) {
      if (page.batch.size() > 0) {
        guess.add(new NewRuns.Placed(page.batch, position + 1, new BitSet()));
        position += page.batch.size();
      }
    }
    return new Group(
        pages,
        CompletableFuture.supplyAsync(
                () -> Optional.of(new NewRuns(archive.folder(), guess)),
                task -> Thread.ofPlatform().name("drafts").start(task))
            .exceptionally(_ -> Optional.empty()));
  }

  private void store(Group group) {
    Optional<NewRuns> drafts = group.drafts.join();
    archive.change(
        tables -> {
          tables.events().write();
          group.pages.forEach(page -> store(page, tables));
          drafts.ifPresent(tables.events()::write);
        });
    archive.commit();
    group.pages.forEach(page -> page.onStored.run());
  }

  /** It must follow the last step. The pages that are not stored will be read again. */
  @Override
  public void close() {
    groups.forEach(group -> group.drafts.join().ifPresent(NewRuns::abandon));
  }

  private static void store(Page page, Tables tables) {
    // After a fence, adjustments may stand for the site's events already.
    if (tables.coverage().isFenced(page.site)) {
      return;
    }
    tables.identity().checkStamp(page.site, page.content.stamp());
    if (page.hasRepeats) {
      // Adjustments may have offset the repeats, so the accounts are compared again.
      tables.coverage().noteGap(page.site, page.content.through().toEpochMilli());
    }
    cover(page, tables.coverage());
    page.content.clockErrors().forEach(tables.lots()::allowFor);
    tables.append(page.batch);
  }

  private static void cover(Page page, Coverage coverage) {
    List<Event> events = page.content.events();
    long expected = coverage.cursorOf(page.site).seq() + 1;
    long first = events.isEmpty() ? page.content.next() + 1 : events.getFirst().seq();
    if (first > expected) {
      LOG.warn(
          "{} no longer keeps its events {} to {}, so adjustments will stand for them",
          page.site,
          expected,
          first - 1);
      Instant end = events.isEmpty() ? page.content.through() : events.getFirst().time();
      coverage.noteGap(page.site, end.toEpochMilli());
    }
    page.content.lostTimes().forEach(lost -> coverage.noteLostTime(page.site, lost));
    coverage.advance(page.site, page.content);
  }
}
