package dev.escrow.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the archive of an earlier release to today's format. Until its last commit it only adds to
 * the archive, and that release can still use it.
 *
 * <p>Format 4 kept its events in a table. Each batch of them is committed with its run, so an
 * interrupted migration goes on where it was. The step from format 5 changes only the SQLite file,
 * in one transaction.
 */
final class Migration {
  private static final int EVENTS_PER_BATCH = 200_000;

  private static final Logger LOG = LoggerFactory.getLogger(Migration.class);
  private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(10);

  private final Tables tables;
  private final Database database;

  Migration(Tables tables) {
    this.tables = tables;
    database = tables.database();
    if (database.keepsEventsInATable()) {
      database.runScript("migration-begin.sql");
    }
  }

  /** For a copy of an archive's SQLite file alone, whose migration may have been interrupted. */
  static void forgetFiles(Path folder) throws IOException {
    try (Database copy = Database.forWriting(folder)) {
      for (String table : List.of("catalogue", "runs", "files", "run_feeds", "withdrawals")) {
        copy.update("DROP TABLE " + table);
      }
      copy.commit();
    }
  }

  void run() {
    if (database.keepsEventsInATable()) {
      moveEventsIntoFiles();
    }
    database.runScript("format-6-begin.sql");
    database.runScript("schema.sql");
    database.runScript("format-6-end.sql");
    database.markAsCurrent();
    database.commit();
  }

  private void moveEventsIntoFiles() {
    long events = database.number("SELECT max(position) FROM events");
    LOG.info(
        "Moving the archive's {} events into Parquet files. This is safe to interrupt", events);
    long reportedNanos = System.nanoTime();
    while (copy(EVENTS_PER_BATCH)) {
      if (System.nanoTime() - reportedNanos > BETWEEN_REPORTS.toNanos()) {
        LOG.info("Moved {} of {} events", tables.events().lastPosition(), events);
        reportedNanos = System.nanoTime();
      }
    }
    database.runScript("migration-end.sql");
    database.runScript("schema.sql");
    tables.rewound().listEarlierLosses();
  }

  /** Returns false if no event was left. */
  boolean copy(int most) {
    List<Entry> batch =
        database.list(
            "SELECT %s FROM events LEFT JOIN captures USING (position) WHERE position > ? ORDER BY position LIMIT ?"
                .formatted(Entry.READ),
            Entry::read,
            tables.events().lastPosition(),
            most);
    for (int first = 0, end = 1; first < batch.size(); end++) {
      if (end == batch.size() || batch.get(end).position() != batch.get(end - 1).position() + 1) {
        var stretch = new Batch(batch.subList(first, end).stream().map(Entry::event).toList());
        tables.events().append(stretch, batch.get(first).position());
        first = end;
      }
    }
    tables.events().write();
    database.commit();
    return !batch.isEmpty();
  }
}
