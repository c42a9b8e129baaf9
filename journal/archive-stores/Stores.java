package dev.escrow.archive;

import dev.escrow.api.Event;
import dev.escrow.api.MintedId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.duckdb.DuckDBConnection;

/**
 * Times three stores on the events of workloads/peak.json, dated at 107,000 a second. Compile it
 * against cli/target/lib and duckdb_jdbc. It takes chained, indexed or parquet, an empty folder,
 * and the millions of events.
 */
public final class Stores {
  private static final int PAGE = 400_000;
  private static final int PAGES_PER_COMMIT = 1;
  private static final int PAGES_PER_FILE = 10;
  private static final HexFormat HEX = HexFormat.of();
  private static final SplittableRandom RANDOM = new SplittableRandom();
  private static long seq;

  public static void main(String[] args) throws Exception {
    Path folder = Files.createDirectories(Path.of(args[1]));
    int pages = Integer.parseInt(args[2]) * 1_000_000 / PAGE;
    long begun = System.nanoTime();
    if (args[0].equals("parquet")) {
      parquet(folder, pages);
    } else {
      sqlite(folder, pages, args[0].equals("indexed"));
    }
    double seconds = (System.nanoTime() - begun) / 1e9;
    double cpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e3;
    long bytes = Files.list(folder).mapToLong(file -> file.toFile().length()).sum();
    long written =
        Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).split(" ")[1]);
    System.out.printf(
        "%s: %,.0f a second; each takes %.1f us of CPU, %d bytes kept and %d written%n",
        args[0], seq / seconds, cpu / seq, bytes / seq, written / seq);
  }

  private static void sqlite(Path folder, int pages, boolean indexed) throws Exception {
    try (Database database = Database.forWriting(folder)) {
      if (indexed) {
        database.update("CREATE INDEX by_account ON events (account, time_ms)");
      }
      for (int page = 1; page <= pages; page++) {
        if (indexed) {
          database.updateAll(
              "INSERT INTO events (site, seq, time_ms, type, account, id, ref, units, change, refunded, expires_ms, previous)"
                  + " VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, 0, 0, 0)",
              page().stream()
                  .sorted(java.util.Comparator.comparing(Event::account))
                  .map(Stores::rowOf)
                  .toList());
        } else {
          new Events(database).append(page());
        }
        if (page % PAGES_PER_COMMIT == 0) {
          database.commit();
        }
      }
    }
  }

  private static void parquet(Path folder, int pages) throws Exception {
    try (var duck =
            (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:" + folder + "/db");
        var sql = duck.createStatement()) {
      sql.execute(
          "CREATE TABLE recent (site TEXT, seq BIGINT, time_ms BIGINT, type TEXT, account TEXT,"
              + " id TEXT, ref TEXT, units BIGINT, change BIGINT)");
      for (int page = PAGES_PER_COMMIT; page <= pages; page += PAGES_PER_COMMIT) {
        try (var rows = duck.createAppender("main", "recent")) {
          for (int i = 0; i < PAGES_PER_COMMIT; i++) {
            for (Event event : page()) {
              rows.beginRow();
              for (Object value : rowOf(event)) {
                var _ =
                    value instanceof String text ? rows.append(text) : rows.append((long) value);
              }
              rows.endRow();
            }
          }
        }
        if (page % PAGES_PER_FILE == 0) {
          sql.execute(
              "COPY (FROM recent ORDER BY account, time_ms) TO '%s/%d.parquet' (COMPRESSION zstd)"
                  .formatted(folder, page));
          sql.execute("TRUNCATE recent");
        }
      }
    }
    Files.delete(folder.resolve("db"));
  }

  private static Object[] rowOf(Event e) {
    return new Object[] {
      e.site(),
      e.seq(),
      e.time().toEpochMilli(),
      e.type().text(),
      e.account(),
      e.id(),
      e.ref(),
      e.units(),
      e.change()
    };
  }

  private static List<Event> page() {
    List<Event> events = new ArrayList<>();
    while (events.size() < PAGE) {
      int stream = RANDOM.nextInt(400);
      int number =
          stream < 60
              ? 0
              : RANDOM.nextInt(stream < 230 ? 2_000 : stream < 380 ? 200_000 : 2_000_000);
      long millis = 1_800_000_000_000L + ++seq / 107;
      String id =
          stream >= 60 && stream < 230
              ? MintedId.mint("iad", millis, RANDOM)
              : HEX.toHexDigits(RANDOM.nextLong()) + HEX.toHexDigits(RANDOM.nextLong());
      String account = HEX.toHexDigits(number * 0x9E3779B97F4A7C15L);
      String ref = HEX.toHexDigits(RANDOM.nextLong()) + HEX.toHexDigits(RANDOM.nextInt());
      Instant time = Instant.ofEpochMilli(millis);
      events.add(new Event("iad", seq, time, Event.Type.REDEMPTION, account, id, ref, 1, 0));
    }
    return events;
  }
}
