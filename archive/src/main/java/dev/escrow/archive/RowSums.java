package dev.escrow.archive;

import static java.util.stream.Collectors.joining;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.sqlite.Function;

/**
 * A checksum of each of an archive's tables, since SQLite has none. It is the sum of the rows'
 * CRC-32Cs, so the writer's triggers keep it up at the cost of only the rows that change. Each
 * commit stores the sums in the table {@code checksums}.
 *
 * <p>They are stored with the commit's number and the file's format. A migration and an earlier
 * release do not keep them, and the sums then say nothing until they have been taken anew.
 */
final class RowSums {
  /** The name of the row that says which commit the others are of. */
  private static final String COMMIT = "";

  private final Database database;
  private final List<String> tables;
  private final long[] sums;
  private final Map<String, Long> stored = new HashMap<>();

  /** Reads every row. */
  private RowSums(Database database) {
    this.database = database;
    tables =
        database.list(
            "SELECT name FROM sqlite_schema WHERE type = 'table' AND name != 'checksums' AND name NOT GLOB 'sqlite_*'",
            row -> row.getString(1));
    sums = new long[tables.size()];
    for (int i = 0; i < sums.length; i++) {
      int number = i;
      database.forEach(
          "SELECT %s FROM \"%s\" AS each NOT INDEXED".formatted(textOf(i, "each"), tables.get(i)),
          row -> checksumOf(row.getBytes(1)),
          checksum -> sums[number] += checksum);
    }
  }

  private long sumOf(String table) {
    return tables.contains(table) ? sums[tables.indexOf(table)] : 0;
  }

  private String textOf(int table, String row) {
    return database
        .list("SELECT name FROM pragma_table_info(?)", each -> each.getString(1), tables.get(table))
        .stream()
        .map(column -> "%s.\"%s\"".formatted(row, column))
        .collect(joining(", ',', ", "concat(',', ", ")"));
  }

  private static long checksumOf(byte @Nullable [] row) {
    if (row == null) {
      return 0;
    }
    var checksum = new CRC32C();
    checksum.update(row);
    return checksum.getValue();
  }

  private static long commitOf(Database database) {
    return database.number("PRAGMA user_version") << Integer.SIZE
        ^ database.number("PRAGMA application_id");
  }

  /** What is wrong with the rows or with their indexes, if anything. It reads them all. */
  static Optional<String> damageIn(Database database) {
    Map<String, Long> kept = new TreeMap<>();
    if (database.number("SELECT count(*) FROM sqlite_schema WHERE name = 'checksums'") > 0) {
      database.forEach(
          "SELECT name, sum FROM checksums",
          row -> Map.entry(row.getString(1), row.getLong(2)),
          each -> kept.put(each.getKey(), each.getValue()));
    }
    if (!Long.valueOf(commitOf(database)).equals(kept.remove(COMMIT))) {
      return Optional.empty();
    }
    var found = new RowSums(database);
    kept.entrySet().removeIf(table -> table.getValue() == found.sumOf(table.getKey()));
    List<String> findings = new ArrayList<>();
    kept.keySet()
        .forEach(table -> findings.add("its table " + table + " is not as it was written"));
    findings.addAll(database.list("PRAGMA integrity_check(1)", row -> row.getString(1)));
    return findings.stream().filter(finding -> !finding.equals("ok")).findFirst();
  }

  /** Takes the sums of the tables as they are, and follows each change from now on. */
  static RowSums follow(Database writer) {
    writer.run(
        """
        CREATE TABLE IF NOT EXISTS checksums (name TEXT PRIMARY KEY, sum INTEGER NOT NULL) STRICT, WITHOUT ROWID;
        DELETE FROM checksums;
        PRAGMA recursive_triggers = ON; -- Or a REPLACE would not tell of the row that it deletes.
        """);
    var followed = new RowSums(writer);
    IntStream.range(0, followed.sums.length).forEach(followed::addTriggers);
    return followed;
  }

  /** A call out of SQLite costs a microsecond, so each change makes only one. */
  private void addTriggers(int table) {
    database.define(
        "tally_" + table,
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            sums[table] += checksumOf(value_blob(1)) - checksumOf(value_blob(0));
          }
        });
    String before = textOf(table, "old");
    String after = textOf(table, "new");
    addTrigger("INSERT", table, "NULL", after);
    addTrigger("UPDATE", table, before, after);
    addTrigger("DELETE", table, before, "NULL");
  }

  private void addTrigger(String change, int table, String before, String after) {
    database.run(
        "CREATE TEMP TRIGGER \"%1$s %2$s\" AFTER %1$s ON main.\"%2$s\" BEGIN SELECT tally_%3$s(%4$s, %5$s); END"
            .formatted(change, tables.get(table), table, before, after));
  }

  /** What puts the sums back as they are now, for when the tables are. */
  Runnable undoer() {
    long[] now = sums.clone();
    return () -> System.arraycopy(now, 0, sums, 0, now.length);
  }

  /** It must be the last change before a commit. */
  void store() {
    for (int i = 0; i < sums.length; i++) {
      store(tables.get(i), sums[i]);
    }
    store(COMMIT, commitOf(database));
  }

  private void store(String name, long sum) {
    if (!Long.valueOf(sum).equals(stored.put(name, sum))) {
      database.update("REPLACE INTO checksums VALUES (?, ?)", name, sum);
    }
  }
}
