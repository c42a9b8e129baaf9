package dev.escrow.archive;

import dev.escrow.api.Event;
import dev.escrow.archive.Catalogue.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Hands over many accounts' histories. A query takes milliseconds, so unless they are {@link
 * RecentEvents} it fetches the events of many at once, each from its own time on.
 */
final class Histories {
  private static final int ACCOUNTS_PER_QUERY = 20_000;

  private final Tables tables;
  private final Map<String, Long> sinceMillis;
  private final Consumer<History> action;
  private final List<String> all;

  /** They are read once any is asked for, which a replay from a checkpoint does not do. */
  private final Map<String, Totals.Sum> totals = new HashMap<>();

  private Histories(
      Tables tables, Map<String, Long> sinceMillis, Consumer<History> action, List<String> all) {
    this.tables = tables;
    this.sinceMillis = sinceMillis;
    this.action = action;
    this.all = all;
  }

  /** The action may append no event. */
  static void forEach(Tables tables, Map<String, Long> sinceMillis, Consumer<History> action) {
    List<String> accounts = sinceMillis.keySet().stream().sorted().toList();
    for (int first = 0; first < accounts.size(); first += ACCOUNTS_PER_QUERY) {
      int end = Math.min(accounts.size(), first + ACCOUNTS_PER_QUERY);
      new Histories(tables, sinceMillis, action, accounts.subList(first, end)).handOverAll();
    }
  }

  private void handOverAll() {
    RecentEvents recent = tables.totals().recent();
    long lastPosition = tables.events().lastPosition();
    List<String> unknown = new ArrayList<>();
    for (String account : all) {
      List<Event> events =
          recent == null ? null : recent.eventsOf(account, sinceOf(account), lastPosition);
      if (events == null) {
        unknown.add(account);
      } else {
        handOver(account, events);
      }
    }
    if (!unknown.isEmpty()) {
      handOver(unknown);
    }
  }

  private void handOver(String account, List<Event> events) {
    var fetched = new History.Fetched(() -> remainingOf(account), sinceOf(account), events);
    action.accept(new History(tables, account, Long.MAX_VALUE, fetched));
  }

  private long remainingOf(String account) {
    if (totals.isEmpty()) {
      totals.putAll(tables.totals().of(all));
    }
    return totals.getOrDefault(account, Totals.Sum.ZERO).remaining();
  }

  /** An account with too many events to keep in memory is left to read them as it goes. */
  private void handOver(List<String> accounts) {
    var counts = new long[accounts.size()];
    query(
            accounts,
            "SELECT number, count(*)",
            "GROUP BY number",
            row -> new long[] {row.getLong(1), row.getLong(2)})
        .forEach(count -> counts[(int) count[0]] = count[1]);
    List<String> group = new ArrayList<>();
    long events = 0;
    for (int i = 0; i < counts.length; i++) {
      if (events + counts[i] > History.EVENTS_PER_QUERY) {
        fetch(group, events);
        group.clear();
        events = 0;
      }
      if (counts[i] > History.EVENTS_PER_QUERY) {
        action.accept(new History(tables, accounts.get(i), Long.MAX_VALUE));
      } else {
        group.add(accounts.get(i));
        events += counts[i];
      }
    }
    fetch(group, events);
  }

  private void fetch(List<String> accounts, long events) {
    Map<String, List<Event>> byAccount = new HashMap<>();
    if (events > 0) {
      var bare = BareEvents.of(tables);
      for (Event event :
          query(
              accounts,
              "SELECT " + bare.columns() + ", number",
              "ORDER BY number, time_ms, position",
              row -> bare.read(row, accounts.get(row.getInt(BareEvents.COLUMNS + 1))))) {
        byAccount.computeIfAbsent(event.account(), _ -> new ArrayList<>()).add(event);
      }
    }
    accounts.forEach(account -> handOver(account, byAccount.getOrDefault(account, List.of())));
  }

  private long sinceOf(String account) {
    return sinceMillis.getOrDefault(account, Long.MAX_VALUE);
  }

  /** A row's {@code number} is its account's place in the list. */
  private <T> List<T> query(
      List<String> accounts, String select, String rest, Database.RowReader<T> reader) {
    long firstMillis = accounts.stream().mapToLong(this::sinceOf).min().orElseThrow();
    var span = new Span(accounts.getFirst(), accounts.getLast(), firstMillis, Long.MAX_VALUE);
    Scan events = tables.events().in(span);
    if (events.slices().isEmpty()) {
      return List.of();
    }
    return events.read(
        (duck, rows) -> {
          duck.load(
              "wanted",
              "number INTEGER, account TEXT, since_ms BIGINT",
              wanted -> {
                int number = 0;
                for (String account : accounts) {
                  wanted
                      .beginRow()
                      .append(number++)
                      .append(account)
                      .append(sinceOf(account))
                      .endRow();
                }
              });
          return duck.list(
              "%s FROM (FROM %s) JOIN wanted USING (account) WHERE time_ms >= since_ms %s"
                  .formatted(select, rows, rest),
              reader);
        });
  }
}
