package dev.escrow.client;

import static java.util.stream.Collectors.joining;

import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Reads all of a site's events, whether or not its cluster is divided into parts. It is for one
 * thread.
 *
 * <p>Each account's events come in order. In a divided cluster the query's {@code limit} and {@code
 * last} apply to each part, and a page's {@code next} is only the sum of the parts', so keep the
 * {@link #cursor} in its place.
 */
public final class FeedFollower {
  /** The other parts' events are not seen while one is waited for. */
  private static final Duration LONGEST_WAIT_FOR_ONE = Duration.ofSeconds(1);

  private final EscrowClient client;
  private final EventQuery query;

  /** The last event that has been read of each part, or none before the first page. */
  private List<Long> seqs;

  /** The same, but past the events that the last read found to be gone. */
  private List<Long> oldestSeqs = List.of();

  private int parts;

  /** Starts where the query does. In a divided cluster its {@code after} can only be 0. */
  public FeedFollower(EscrowClient client, EventQuery query) {
    this.client = client;
    this.query = query;
    seqs = query.after().orElse(0) == 0 ? List.of() : List.of(query.after().getAsLong());
  }

  /** Goes on from an earlier follower's {@link #cursor}. */
  public FeedFollower(EscrowClient client, EventQuery query, String cursor) {
    this(client, cursor.equals("0") ? query.withAfter(0) : query);
    if (!cursor.matches("[0-9]{1,18}(\\.[0-9]{1,18}){0,63}")) {
      throw new IllegalArgumentException(
          "a cursor is a whole number from 0, or one for each part with dots between");
    }
    if (!cursor.equals("0")) {
      seqs = Arrays.stream(cursor.split("\\.", -1)).map(Long::valueOf).toList();
    }
  }

  /**
   * Blocks, and gives {@link FeedReply.Events} or a failure. A failure moves the cursor nowhere.
   */
  public FeedReply next() {
    if (parts == 0) {
      Optional<FeedReply> failure = client.learnParts(told -> parts = told);
      if (failure.isPresent()) {
        return failure.get();
      }
    }
    if (!seqs.isEmpty() && seqs.size() != parts) {
      return new FeedReply.Failure(
          Code.INVALID,
          "this cluster's cursors have one number for each part, and parts is " + parts);
    }
    List<FeedReply.Events> pages = new ArrayList<>();
    boolean hasNews = false;
    FeedReply.Failure expired = null;
    oldestSeqs = new ArrayList<>(seqs.isEmpty() ? Collections.nCopies(parts, 0L) : seqs);
    for (int part = 0; part < parts; part++) {
      EventQuery own = seqs.isEmpty() ? query : query.withAfter(seqs.get(part));
      Duration wait = hasNews || part < parts - 1 ? Duration.ZERO : patience();
      FeedReply reply = client.feed(part).events(own.withPatience(wait));
      if (reply instanceof FeedReply.Events page) {
        hasNews |= page.more() || !page.events().isEmpty();
        pages.add(page);
      } else if (reply instanceof FeedReply.Failure failure
          && failure.problem().code() == Code.EXPIRED) {
        hasNews = true;
        expired = failure;
        oldestSeqs.set(part, failure.oldest());
      } else {
        return reply;
      }
    }
    if (expired != null) {
      return expired;
    }
    seqs = pages.stream().map(FeedReply.Events::next).toList();
    return parts == 1 ? pages.get(0) : merge(pages);
  }

  private Duration patience() {
    return parts == 1
        ? query.patience()
        : Collections.min(List.of(query.patience(), LONGEST_WAIT_FOR_ONE));
  }

  /** A feed's time can go back, and its order must be kept, so this is a merge and not a sort. */
  private static FeedReply merge(List<FeedReply.Events> pages) {
    record Dated(Instant latest, Event event) {}
    List<Dated> events = new ArrayList<>();
    for (FeedReply.Events page : pages) {
      Instant latest = Instant.MIN;
      for (Event event : page.events()) {
        latest = event.time().isAfter(latest) ? event.time() : latest;
        events.add(new Dated(latest, event));
      }
    }
    return new FeedReply.Events(
        events.stream().sorted(Comparator.comparing(Dated::latest)).map(Dated::event).toList(),
        pages.stream().mapToLong(FeedReply.Events::next).sum(),
        pages.stream().anyMatch(FeedReply.Events::more),
        Collections.min(pages.stream().map(FeedReply.Events::through).toList()),
        pages.stream().flatMap(page -> page.clockErrors().stream()).distinct().toList(),
        pages.get(0).stamp(),
        pages.stream().flatMap(page -> page.lostTimes().stream()).toList());
  }

  /** Where the next page starts, once a page has been read or a cursor given. */
  public Optional<String> cursor() {
    return seqs.isEmpty() ? Optional.empty() : Optional.of(textOf(seqs));
  }

  /**
   * After {@code expired}, the least cursor that works. The failure's own {@code oldest} is only
   * one part's.
   */
  public String oldestCursor() {
    return textOf(oldestSeqs);
  }

  private static String textOf(List<Long> seqs) {
    return seqs.stream().map(String::valueOf).collect(joining("."));
  }

  /** How many parts the cluster has, once a page has been read. */
  public int parts() {
    return parts;
  }
}
