package dev.escrow.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A snapshot gets the same answers from the writer's memory as from the files, however old it is.
 */
@Tag("long")
class RecentEventsTest {
  private static final int STEPS = 60;

  /** Two views of one commit, of which only the first knows the writer's memory. */
  private record Views(Tables beside, Tables apart, long millis) {
    void close() {
      beside.close();
      apart.close();
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private long nowMillis = 1_000;
  private int sumsFromMemory;
  private int eventsFromMemory;

  @Test
  void whileTheWriterGoesOn(@TempDir Path folder) throws IOException {
    Deque<Views> open = new ArrayDeque<>();
    try (var archive = new Archive(folder)) {
      for (int step = 0; step < STEPS; step++) {
        archive.change(this::append);
        archive.commit();
        open.add(new Views(archive.snapshot(), Tables.forReading(folder), nowMillis));
        archive.change(this::append);
        switch (random.nextInt(8)) {
          case 0 -> archive.change(tables -> tables.totals().checkpoint());
          case 1, 2 ->
              archive.change(
                  tables -> tables.totals().load().forgetBefore(nowMillis - random.nextInt(300)));
          default -> {}
        }
        open.forEach(this::compare);
        if (open.size() > 2) {
          open.removeFirst().close();
        }
      }
      open.forEach(Views::close);
    }
    assertThat(List.of(sumsFromMemory, eventsFromMemory))
        .as("of %d comparisons, those that memory answered", 3 * STEPS)
        .allMatch(count -> count > STEPS && count < 3 * STEPS - 10);
  }

  /** The many other accounts keep a commit from making a checkpoint. */
  private void append(Tables tables) {
    tables.append(
        IntStream.range(0, 2_200)
            .mapToObj(i -> anyEvent(i % 50 == 0 ? anyAccount() : "b" + i))
            .toList());
    nowMillis += 50;
  }

  private String anyAccount() {
    return "a" + random.nextInt(1 + random.nextInt(40));
  }

  private Event anyEvent(String account) {
    var time = Instant.ofEpochMilli(nowMillis + random.nextInt(80));
    String site = random.nextInt(10) == 0 ? "west" : "east";
    long units = random.nextInt(1, 99);
    Instant heldAt = random.nextBoolean() ? null : time.minusMillis(7);
    return switch (random.nextInt(8)) {
      case 0 -> new Event(site, 1, time, Event.Type.PURCHASE, account, "order", "r", units, 0);
      case 1 -> new Event(site, 1, time, Event.Type.DUPLICATE, account, "job", "r", units, 1);
      case 2 ->
          new Event(
              site,
              1,
              time,
              Event.Type.REDEMPTION,
              account,
              "held",
              "r",
              units,
              0,
              null,
              true,
              heldAt);
      default -> new Event(site, 1, time, Event.Type.REDEMPTION, account, "job", "r", units, 0);
    };
  }

  private void compare(Views views) {
    String account = anyAccount();
    long sinceMillis = views.millis - random.nextInt(200);
    assertThat(views.beside.totals().of(account)).isEqualTo(views.apart.totals().of(account));
    assertThat(eventsOf(views.beside, account, sinceMillis))
        .isEqualTo(eventsOf(views.apart, account, sinceMillis));

    RecentEvents recent = views.beside.totals().load();
    long last = views.beside.events().lastPosition();
    long totalled = views.beside.database().number("SELECT totalled_position FROM progress");
    sumsFromMemory += recent.sumOf(account, totalled, last) == null ? 0 : 1;
    eventsFromMemory += recent.eventsOf(account, sinceMillis, last) == null ? 0 : 1;
  }

  private static List<Event> eventsOf(Tables tables, String account, long sinceMillis) {
    List<Event> events = new ArrayList<>();
    Histories.forEach(
        tables,
        Map.of(account, sinceMillis),
        history -> history.forEach(sinceMillis, Long.MAX_VALUE, events::add));
    return events;
  }
}
