package dev.escrow.archive;

import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.ClockError;
import dev.escrow.api.Event;
import dev.escrow.api.FeedReply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lots that advance by checkpoints come out as those of a {@link WholeReplay}. */
@Tag("long")
class LotCheckpointsTest {
  private static final List<String> ACCOUNTS =
      IntStream.range(0, 200).mapToObj(i -> "a" + i).toList();
  private static final List<String> SITES = List.of("east", "west");
  private static final int STEPS = 24;
  private static final long STEP_MILLIS = 100;

  private final Path folder;
  private final Map<String, List<Event>> arrivals = new HashMap<>();
  private Archive archive;
  private SplittableRandom random = new SplittableRandom(0);
  private long nowMillis = 1_000;
  private long throughMillis;
  private int refs;
  private int resumed;
  private boolean dies = true;

  LotCheckpointsTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    archive = new Archive(folder);
    archive.change(tables -> tables.coverage().copyOnly(Set.copyOf(SITES)));
    archive.change(tables -> tables.identity().checkStamp("east", 1));
  }

  @AfterEach
  void close() throws IOException {
    archive.close();
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("seeds", 10));
  }

  /** Each seed has 200 accounts' histories. The archiver is killed in every step. */
  @ParameterizedTest
  @MethodSource("seeds")
  void inRandomHistories(int seed) throws Exception {
    play(seed);
  }

  /** Most replays then take their events from memory. */
  @ParameterizedTest
  @ValueSource(ints = {11, 12})
  void inRandomHistoriesWithoutKills(int seed) throws Exception {
    dies = false;
    play(seed);
  }

  private void play(int seed) throws Exception {
    random = new SplittableRandom(seed);
    if (seed % 2 == 0) {
      archive.change(tables -> tables.coverage().noteGap("west", nowMillis));
    }
    for (int step = 0; step < STEPS; step++) {
      arrive(nextEvents());
      compare();
      sweepAndDie();
      hearOfTrouble();
      compare();
      expireSome();
    }
    assertThat(resumed)
        .as("the comparisons that had a checkpoint")
        .isGreaterThan(STEPS * ACCOUNTS.size());
  }

  private List<Event> nextEvents() {
    List<Event> events = new ArrayList<>();
    for (String account : ACCOUNTS) {
      for (int i = random.nextInt(5); i > 0; i--) {
        boolean isLate = random.nextInt(60) == 0;
        long millis =
            isLate
                ? random.nextLong(900, nowMillis)
                : random.nextLong(Math.max(900, throughMillis), nowMillis + STEP_MILLIS);
        events.add(nextEvent(account, Instant.ofEpochMilli(millis)));
      }
    }
    nowMillis += STEP_MILLIS;
    // One site may lag.
    throughMillis = Math.max(throughMillis, nowMillis - random.nextLong(2 * STEP_MILLIS));
    return events;
  }

  private Event nextEvent(String account, Instant time) {
    String site = SITES.get(random.nextInt(SITES.size()));
    String ref = "%024x".formatted(++refs);
    long units = random.nextInt(1, 30);
    int kind = random.nextInt(100);
    if (kind < 22) {
      Instant expiry = kind < 15 ? time.plusMillis(random.nextInt(-50, 1_500)) : null;
      return new Event(
          site, refs, time, Event.Type.PURCHASE, account, "order", ref, 5 * units, 0, expiry);
    }
    if (kind < 40) {
      Instant heldAt = kind < 24 ? null : time.minusMillis(random.nextInt(600));
      return new Event(
          site,
          refs,
          time,
          Event.Type.REDEMPTION,
          account,
          "held",
          ref,
          units,
          0,
          null,
          true,
          heldAt);
    }
    List<Lot> lots =
        kind < 46 ? archive.call(tables -> tables.lots().storedOf(account)) : List.of();
    if (!lots.isEmpty()) {
      String id = lots.getFirst().expiryId() + (kind < 43 ? "" : ":part");
      return new Event(site, refs, time, Event.Type.WITHDRAWAL, account, id, ref, units, 0);
    }
    Event.Type type =
        switch (kind / 3) {
          case 16 -> Event.Type.REFUND;
          case 17 -> Event.Type.DUPLICATE;
          case 18 -> Event.Type.WRITE_OFF;
          case 19 -> Event.Type.CREDIT;
          case 20 -> Event.Type.ADJUSTMENT;
          case 21 -> Event.Type.WITHDRAWAL;
          default -> Event.Type.REDEMPTION;
        };
    boolean mayFall = type == Event.Type.WRITE_OFF || type == Event.Type.ADJUSTMENT;
    return new Event(
        type == Event.Type.ADJUSTMENT ? "" : site,
        refs,
        time,
        type,
        account,
        "job",
        ref,
        mayFall && random.nextInt(3) == 0 ? -units : units,
        type == Event.Type.DUPLICATE ? random.nextLong(units) : 0);
  }

  private void arrive(List<Event> events) {
    var page =
        new FeedReply.Events(List.of(), 0, false, Instant.ofEpochMilli(throughMillis), List.of());
    archive.change(
        tables -> {
          // One late event drops the checkpoints of all its batch's accounts.
          long horizonMillis = tables.database().number("SELECT horizon_ms FROM sweep");
          var byLateness =
              events.stream()
                  .collect(partitioningBy(event -> event.time().toEpochMilli() < horizonMillis));
          byLateness.values().forEach(tables::append);
          SITES.forEach(site -> tables.coverage().advance(site, page));
        });
    archive.commit();
    events.forEach(
        event -> arrivals.computeIfAbsent(event.account(), _ -> new ArrayList<>()).add(event));
  }

  /** A sweep ends, or stops after some accounts, and events may come while it replays. */
  private void sweepAndDie() throws IOException, InterruptedException {
    if (random.nextBoolean()) {
      var _ = new LotSweeper(archive).step();
    } else {
      long untilMillis = archive.call(LotSweeper::begin);
      archive.commit();
      try (Tables snapshot = archive.snapshot()) {
        List<String> accounts = snapshot.lots().accountsToSweep(untilMillis);
        boolean ends = random.nextBoolean();
        var advanced =
            snapshot
                .lots()
                .advance(ends ? accounts : accounts.subList(0, accounts.size() / 2), untilMillis);
        arrive(nextEvents());
        archive.change(tables -> advanced.forEach(tables.lots().checkpoints()::save));
        if (ends) {
          archive.change(tables -> tables.lots().checkpoints().endSweep(untilMillis));
        }
      }
    }
    if (random.nextInt(4) > 0) {
      archive.commit();
    }
    var _ = new Merger(archive, new Merger.Shape(1_000, 3, 1 << 20, 1 << 20)).step();
    if (dies) {
      archive.close();
      archive = new Archive(folder);
    }
  }

  private void hearOfTrouble() {
    archive.change(
        tables -> {
          switch (random.nextInt(12)) {
            case 0 -> tables.coverage().noteGap("west", nowMillis);
            case 1 ->
                tables
                    .identity()
                    .checkStamp("west", Math.max(tables.identity().stampOf("west"), 1));
            case 2, 3 -> {
              var since = Instant.ofEpochMilli(random.nextLong(nowMillis));
              var most = Duration.ofMillis(random.nextInt(1, 150));
              tables
                  .lots()
                  .allowFor(new ClockError(since, since.plusMillis(random.nextInt(500)), most));
            }
            default -> {}
          }
          for (int i = 0; i < 5; i++) {
            tables.lots().allowForLostDebits(anyAccount(), random.nextInt(20));
            tables.lots().allowForUnheard(anyAccount(), random.nextInt(40), nowMillis);
          }
        });
    archive.commit();
  }

  private String anyAccount() {
    return ACCOUNTS.get(random.nextInt(ACCOUNTS.size()));
  }

  private void expireSome() {
    List<String> some = ACCOUNTS.stream().filter(_ -> random.nextInt(12) == 0).toList();
    String emptied = anyAccount();
    archive.change(
        tables -> {
          Lots lots = tables.lots();
          lots.store(lots.standingsAt(some, throughMillis), throughMillis);
          lots.storedOf(emptied).stream().limit(1).forEach(lot -> lots.remove(emptied, lot));
        });
  }

  private void compare() {
    try (Tables tables = archive.snapshot()) {
      for (long untilMillis : List.of(throughMillis, Long.MAX_VALUE)) {
        var left = tables.lots().standingsAt(ACCOUNTS, untilMillis);
        for (String account : ACCOUNTS) {
          var whole = new WholeReplay(tables, account, arrivals.getOrDefault(account, List.of()));
          assertThat(left.get(account))
              .as("%s at %d", account, nowMillis)
              .isEqualTo(whole.standingAt(untilMillis));
        }
      }
      resumed += (int) tables.database().number("SELECT count(state) FROM lot_checkpoints");
    }
  }

  /** The old files are gone, so that any query of them would fail. */
  @Test
  void anExpiryAndAnExportReadNoEventThatHasBeenSwept() throws Exception {
    var east = new FakeFeed("east");
    archive.change(tables -> tables.coverage().copyOnly(Set.of("east")));
    east.stamp = 1;
    east.add(10, Event.Type.PURCHASE, "acme", "lot", 1_000, Instant.ofEpochMilli(5_000));
    for (int round = 0; round < 3; round++) {
      east.add(100 + round, Event.Type.REDEMPTION, "acme", "job-" + round, 10);
      east.add(
          100 + round, Event.Type.PURCHASE, "acme", "lot-" + round, 1, Instant.ofEpochMilli(9_000));
      east.copyTo(archive);
      var _ = new LotSweeper(archive).step();
      for (String path : new Folder(folder).paths()) {
        Files.delete(folder.resolve(path));
      }
    }
    east.add(200, Event.Type.REDEMPTION, "acme", "last job", 5);
    east.throughMillis = 6_000;
    east.copyTo(archive);

    List<Long> exported = new ArrayList<>();
    Balances.export(folder, line -> exported.add(line.units()));
    assertThat(exported).containsExactly(965L, 1L, 1L, 1L);
    assertThat(
            archive.<List<Lot>>call(
                tables -> tables.lots().dueBy(List.of("acme"), 6_000).get("acme")))
        .map(Lot::units)
        .containsExactly(965L);
  }

  @Test
  void aSweepOfSeveralRangesLeavesNoAccountBehind() throws Exception {
    var east = new FakeFeed("east");
    archive.change(tables -> tables.coverage().copyOnly(Set.of("east")));
    east.stamp = 1;
    List<String> accounts = IntStream.range(0, 2_500).mapToObj(i -> "a" + i).toList();
    accounts.forEach(
        name -> east.add(10, Event.Type.PURCHASE, name, "lot", 9_000, Instant.ofEpochMilli(5_000)));
    for (int i = 0; i < accounts.size(); i++) {
      east.add(100, Event.Type.REDEMPTION, accounts.get(i), "job", i + 1);
    }
    east.throughMillis = 200;
    east.copyTo(archive);

    var _ = new LotSweeper(archive).step();

    archive.commit();
    archive.close();
    archive = new Archive(folder);
    for (String path : new Folder(folder).paths()) {
      Files.delete(folder.resolve(path));
    }
    Map<String, List<Lot>> left = archive.call(tables -> tables.lots().leftAt(accounts, 200));
    for (int i = 0; i < accounts.size(); i++) {
      assertThat(left.get(accounts.get(i))).map(Lot::units).containsExactly(8_999L - i);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAccountWithMoreEventsThanOneQueryTakesIsReplayedWhole(boolean isFromFiles)
      throws IOException {
    var east = new FakeFeed("east");
    east.add(
        10,
        Event.Type.PURCHASE,
        "acme",
        "lot",
        9_000_000,
        Instant.ofEpochMilli(Long.MAX_VALUE / 2));
    archive.change(tables -> tables.append(east.events));
    int jobs = History.EVENTS_PER_QUERY * 5 / 2;
    for (int first = 0; first < jobs; first += 50_000) {
      List<Event> events =
          IntStream.range(first, first + 50_000)
              .mapToObj(
                  i ->
                      new Event(
                          "east",
                          i + 2,
                          Instant.ofEpochMilli(20 + 100L * i),
                          Event.Type.REDEMPTION,
                          "acme",
                          "",
                          "",
                          1,
                          0))
              .toList();
      archive.change(tables -> tables.append(events));
    }
    if (isFromFiles) {
      archive.commit();
      archive.close();
      archive = new Archive(folder);
    }

    assertThat(
            archive.<List<Lot>>call(
                tables -> tables.lots().leftAt(List.of("acme"), Long.MAX_VALUE).get("acme")))
        .map(Lot::units)
        .containsExactly(9_000_000L - jobs);
  }
}
