package dev.escrow.archive;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.escrow.api.Event;
import dev.escrow.archive.Catalogue.Slice;
import dev.escrow.archive.Catalogue.Span;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One account's archived events, in order of time. */
final class History {
  /** The most that a replay keeps in memory. */
  static final int EVENTS_PER_QUERY = 500_000;

  private static final int EVENTS_PER_PAGE = 100_000;
  private static final int FIRST_FILES = 4;

  /** A place in the order of events. Those of one millisecond are in order of arrival. */
  record Place(long millis, long position) implements Comparable<Place> {
    private static final Comparator<Place> ORDER =
        Comparator.comparingLong(Place::millis).thenComparingLong(Place::position);

    static Place before(long millis) {
      return new Place(millis, 0);
    }

    @Override
    public int compareTo(Place other) {
      return ORDER.compare(this, other);
    }
  }

  /** The account's balance, and all of its {@link BareEvents} from some time on. */
  record Fetched(LongSupplier remaining, long sinceMillis, List<Event> events) {
    Stream<Event> since(long millis) {
      return events.stream().filter(event -> event.time().toEpochMilli() >= millis);
    }
  }

  private final Tables tables;
  private final String account;
  private final long lastPosition;
  private final @Nullable Fetched fetched;

  /**
   * @param lastPosition later arrivals are not listed, so that all of a statement's pages agree
   */
  History(Tables tables, String account, long lastPosition) {
    this(tables, account, lastPosition, null);
  }

  History(Tables tables, String account, long lastPosition, @Nullable Fetched fetched) {
    this.tables = tables;
    this.account = account;
    this.lastPosition = lastPosition;
    this.fetched = fetched;
  }

  String account() {
    return account;
  }

  long lastPosition() {
    return lastPosition;
  }

  /**
   * The sum of all the events before that time. It reads the side that has fewer files, if both are
   * whole.
   */
  long balanceAt(long millis) {
    if (fetched != null && millis >= fetched.sinceMillis) {
      return fetched.remaining.getAsLong() - changeSince(millis);
    }
    List<Slice> before = slices(Long.MIN_VALUE, millis - 1);
    return keptSinceMillis() == 0 && before.size() <= slices(millis, Long.MAX_VALUE).size()
        ? sumOf(before, "time_ms < " + millis)
        : tables.totals().of(account).remaining() - changeSince(millis);
  }

  /** Some earlier events have been deleted, unless this is 0. */
  long keptSinceMillis() {
    return tables.events().catalogue().keptSinceMillis();
  }

  /** The sum of all the events from that time on. */
  long changeSince(long millis) {
    if (fetched != null && millis >= fetched.sinceMillis) {
      return fetched.since(millis).mapToLong(Event::change).sum();
    }
    return sumOf(slices(millis, Long.MAX_VALUE), "time_ms >= " + millis);
  }

  /** The sum of {@link LotReplay#lostBy} the events from that time on. */
  long lostSince(long millis) {
    if (fetched != null && millis >= fetched.sinceMillis) {
      return fetched.since(millis).mapToLong(LotReplay::lostBy).sum();
    }
    return -sumOf(
        slices(millis, Long.MAX_VALUE),
        "type = 'adjustment' AND change < 0 AND time_ms >= " + millis);
  }

  private List<Slice> slices(long firstMillis, long lastMillis) {
    return tables
        .events()
        .catalogue()
        .slicesIn(new Span(account, account, firstMillis, lastMillis));
  }

  private long sumOf(List<Slice> slices, String condition) {
    return list(slices, "SELECT sum(change)::BIGINT", condition, row -> row.getLong(1)).stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  private <T> List<T> list(
      List<Slice> slices, String select, String rest, Database.RowReader<T> reader) {
    return new Scan(tables.events().folder(), slices, Span.ofAccounts(account, account))
        .list(select, "AND " + rest, reader);
  }

  /** Hands over the {@link BareEvents} from the first time until before the second. */
  void forEach(long sinceMillis, long untilMillis, Consumer<Event> action) {
    if (fetched != null && sinceMillis >= fetched.sinceMillis) {
      fetched
          .since(sinceMillis)
          .takeWhile(event -> event.time().toEpochMilli() < untilMillis)
          .forEach(action);
      return;
    }
    var bare = BareEvents.of(tables);
    Folder folder = tables.events().folder();
    var whole = new Span(account, account, sinceMillis, untilMillis - 1);
    Map<Long, List<Slice>> byDay =
        slices(sinceMillis, untilMillis - 1).stream()
            .collect(
                groupingBy(
                    slice -> Catalogue.dayOf(slice.span().firstMillis()), TreeMap::new, toList()));
    for (List<Slice> day : byDay.values()) {
      var rows = new Scan(folder, day, whole);
      for (Span span : rows.cutByTime(EVENTS_PER_QUERY)) {
        rows.within(span)
            .forEach(
                "SELECT " + bare.columns(),
                "ORDER BY time_ms, position",
                row -> bare.read(row, account),
                action);
      }
    }
  }

  /** The same with whole events, which takes several times as long. None may have been deleted. */
  void forEachWhole(long sinceMillis, long untilMillis, Consumer<Event> action) {
    if (sinceMillis < keptSinceMillis()) {
      throw new IllegalArgumentException(
          "this needs events of %s from before %s, which --keep-events has deleted"
              .formatted(account, Instant.ofEpochMilli(keptSinceMillis())));
    }
    forEachEntry(sinceMillis, untilMillis, entry -> action.accept(entry.event()));
  }

  /** The same with their positions, for as many as are kept. */
  void forEachEntry(long sinceMillis, long untilMillis, Consumer<Entry> action) {
    for (Place after = Place.before(sinceMillis); ; ) {
      List<Entry> batch = entries(after, untilMillis, EVENTS_PER_PAGE);
      batch.forEach(action);
      if (batch.size() < EVENTS_PER_PAGE) {
        return;
      }
      after = batch.getLast().place();
    }
  }

  /**
   * The first so many events after that place and before that time. It reads ever more files at a
   * time, until the next one begins too late to matter.
   */
  List<Entry> entries(Place after, long untilMillis, int most) {
    List<Slice> slices = slices(after.millis, untilMillis - 1);
    List<Entry> entries = new ArrayList<>();
    long lastMillis = untilMillis - 1;
    for (int first = 0;
        first < slices.size() && slices.get(first).span().firstMillis() <= lastMillis; ) {
      int end = Math.min(slices.size(), FIRST_FILES * (first + 1));
      entries.addAll(
          list(
              slices.subList(first, end),
              "SELECT " + Entry.READ,
              """
              time_ms BETWEEN %1$d AND %3$d AND (time_ms > %1$d OR position > %2$d) AND position <= %4$d
              ORDER BY time_ms, position LIMIT %5$d
              """
                  .formatted(after.millis, after.position, lastMillis, lastPosition, most),
              Entry::read));
      entries.sort(Comparator.comparing(Entry::place));
      if (entries.size() >= most) {
        entries.subList(most, entries.size()).clear();
        lastMillis = entries.getLast().millis();
      }
      first = end;
    }
    return entries;
  }
}
