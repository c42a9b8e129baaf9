package dev.escrow.archive;

import dev.escrow.api.Event;
import dev.escrow.api.FeedReply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;

/** The program of testing/tools/archive-memory. It fails if any answer is wrong. */
final class ArchiveMemory {
  private static final long FIRST_MILLIS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private static final Instant EXPIRY = Instant.parse("2028-01-01T00:00:00Z");
  private static final String PREFIX = "customer:".repeat(20);
  private static final int NAME_LENGTH = 64;
  private static final int EVENTS_PER_BATCH = 100_000;
  private static final int UNITS = 1_000;

  /** A prime, by which each batch has accounts from all over the alphabet. */
  private static final long STRIDE = 1_000_003;

  private final Path folder;
  private final int accounts;
  private final int days;

  /** The last day has so many events of each account, all while one site is not read. */
  private final int lastRounds;

  private long seq;

  private ArchiveMemory(Path folder, int accounts, int days, int lastRounds) {
    this.folder = folder;
    this.accounts = accounts;
    this.days = days;
    this.lastRounds = lastRounds;
  }

  private interface Phase {
    void run() throws Exception;
  }

  public static void main(String[] args) throws Exception {
    var run =
        new ArchiveMemory(
            Path.of(args[1]),
            Integer.parseInt(args[2]),
            Integer.parseInt(args[3]),
            Integer.parseInt(args[4]));
    Duck.spillInto(run.folder.resolve(Folder.DRAFTS));
    if (args[0].equals("fill")) {
      run.fill();
    } else {
      run.query();
    }
  }

  private static void time(String name, Phase phase) throws Exception {
    long begunNanos = System.nanoTime();
    phase.run();
    System.out.printf(
        "%-36s %6.1f s, and at most %d MiB so far%n",
        name, (System.nanoTime() - begunNanos) / 1e9, mostMebibytes());
  }

  private static long mostMebibytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("VmHWM"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")) >> 10)
        .sum();
  }

  private static String nameOf(long number) {
    return PREFIX.substring(0, NAME_LENGTH - 16) + HexFormat.of().toHexDigits(number);
  }

  private long spent() {
    return days - 2L + lastRounds;
  }

  private void fill() throws Exception {
    try (var archive = new Archive(folder)) {
      archive.change(tables -> tables.coverage().copyOnly(Set.of("iad", "fra")));
      time(
          "Storing and merging " + (days - 1) + " days",
          () -> {
            for (int day = 0; day < days - 1; day++) {
              useAll(archive, day, 0);
              readThrough(archive, day + 1);
              mergeAll(archive);
            }
          });
      time("Their sweep", () -> new LotSweeper(archive).step());
      time(
          "Storing the last day",
          () -> {
            for (int round = 0; round < lastRounds; round++) {
              useAll(archive, days - 1, round);
            }
          });
    }
  }

  /** On the first day each account buys, and each twentieth purchase expires. */
  private void useAll(Archive archive, int day, int round) {
    for (int first = 0; first < accounts; first += EVENTS_PER_BATCH) {
      List<Event> events = new ArrayList<>();
      for (int i = first; i < Math.min(accounts, first + EVENTS_PER_BATCH); i++) {
        long number = i * STRIDE % accounts;
        long millis = FIRST_MILLIS + day * Catalogue.DAY_MILLIS + round * 60_000L + i / 100;
        events.add(
            new Event(
                "iad",
                ++seq,
                Instant.ofEpochMilli(millis),
                day == 0 ? Event.Type.PURCHASE : Event.Type.REDEMPTION,
                nameOf(number),
                "job-" + day + "-" + round,
                "00000000" + HexFormat.of().toHexDigits(seq),
                day == 0 ? UNITS : 1,
                0,
                day == 0 && number % 20 == 0 ? EXPIRY : null));
      }
      var batch = new Batch(events);
      archive.change(tables -> tables.append(batch));
      archive.commit();
    }
  }

  private static void readThrough(Archive archive, int day) {
    var through = Instant.ofEpochMilli(FIRST_MILLIS + day * Catalogue.DAY_MILLIS);
    var page = new FeedReply.Events(List.of(), 1, false, through, List.of());
    archive.change(
        tables -> List.of("iad", "fra").forEach(site -> tables.coverage().advance(site, page)));
    archive.commit();
  }

  private static void mergeAll(Archive archive) {
    var merger = new Merger(archive, Merger.Shape.USUAL);
    while (merger.step().isZero()) {}
    var _ = merger.step();
    check(archive.setbacks().byWork().isEmpty(), "a merge has failed");
  }

  private void query() throws Exception {
    time("An export", this::export);
    time("The invoices, with a day unmerged", this::invoice);
    time("A start", () -> new Archive(folder).close());
    try (var archive = new Archive(folder)) {
      time("A check of the tables", () -> new Scrubber(archive).step());
      time("A search of all balances", () -> search(archive));
      readThrough(archive, 31);
      time(
          "The last day's sweep beside its merge",
          () -> {
            Thread merging = Thread.ofPlatform().start(() -> mergeAll(archive));
            var _ = new LotSweeper(archive).step();
            merging.join();
          });
      check(
          archive.call(tables -> tables.events().catalogue().runs()).stream()
              .allMatch(Catalogue.Run::hasTotals),
          "a day has no totals");
      time("The invoices", this::invoice);
    }
  }

  private void export() {
    var units = new LongSummaryStatistics();
    var _ = Balances.export(folder, line -> units.accept(line.units()));
    checkAll(units, UNITS - spent());
  }

  private void invoice() {
    var billed = new LongSummaryStatistics();
    Usage.ofMonth(
        folder, YearMonth.of(2027, 1), _ -> true, (_, usage) -> billed.accept(usage.billed()));
    checkAll(billed, spent());
  }

  private void search(Archive archive) {
    var units = new LongSummaryStatistics();
    for (String after = ""; !after.equals(Catalogue.LAST_ACCOUNT); ) {
      try (Tables tables = archive.snapshot()) {
        Totals.Page page = tables.totals().pageAfter(after, 50_000);
        page.sums().values().forEach(sum -> units.accept(sum.remaining()));
        after = page.lastAccount();
      }
    }
    checkAll(units, UNITS - spent());
  }

  private void checkAll(LongSummaryStatistics figures, long each) {
    check(
        figures.getCount() == accounts && figures.getMin() == each && figures.getMax() == each,
        "each account should have " + each + ", but they have " + figures);
  }

  private static void check(boolean holds, String complaint) {
    if (!holds) {
      throw new AssertionError(complaint);
    }
  }
}
