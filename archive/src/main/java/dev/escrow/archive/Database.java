package dev.escrow.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static java.util.Objects.requireNonNull;

import dev.escrow.server.config.SecretFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.sqlite.Function;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteOpenMode;

/**
 * A connection to an archive's SQLite file, always within a transaction. One thread uses it at a
 * time.
 */
final class Database implements AutoCloseable {
  static final String FILE = "archive.db";

  /** An archive's format, which is its {@code user_version}. See {@link Migration}. */
  private static final int FORMAT = 6;

  /** That of the releases that kept the events in a table. */
  private static final int FIRST_FORMAT = 4;

  private static final int WRITER_CACHE_KIB = 128 << 10;
  private static final int ROWS_PER_STATEMENT = 64;

  interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  private interface Action<T> {
    T run() throws SQLException;
  }

  private final Path file;
  private final Connection connection;
  private final Map<String, PreparedStatement> prepared = new HashMap<>();
  private long committedChanges = -1;
  private @Nullable RowSums rowSums;

  /** It is null unless there are changes that can be undone. */
  private @Nullable Runnable undoSums;

  /** Of a reader that is used again, what it has found at that version of the file. */
  private @Nullable Map<String, Object> remembered;

  private long rememberedVersion;

  /** Of a file that is read without locks, when it was last changed. Otherwise null. */
  private final @Nullable Long unlockedAtMillis;

  private Database(Path folder, SQLiteConfig settings, boolean isUnlocked) {
    file = folder.resolve(FILE);
    unlockedAtMillis = isUnlocked ? file.toFile().lastModified() : null;
    settings.setGetGeneratedKeys(false);
    settings.setOpenMode(SQLiteOpenMode.NOMUTEX);
    settings.setBusyTimeout(60_000);
    connection =
        attempt(
            () -> {
              Connection opened =
                  settings.createConnection(
                      "jdbc:sqlite:" + file.toUri() + (isUnlocked ? "?immutable=1" : ""));
              opened.setAutoCommit(false);
              return opened;
            });
  }

  /** Makes the file if there is none. */
  static Database forWriting(Path folder) throws IOException {
    var settings = new SQLiteConfig();
    settings.setJournalMode(SQLiteConfig.JournalMode.WAL);
    settings.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
    settings.setCacheSize(-WRITER_CACHE_KIB);
    // A statement of many rows keeps a journal, which would otherwise spill to a file.
    settings.setTempStore(SQLiteConfig.TempStore.MEMORY);
    StaleLog.refuse(folder.resolve(FILE));
    hideFromOthers(folder);
    var database = new Database(folder, settings, false);
    database.refuseDamage();
    if (database.number("SELECT count(*) FROM sqlite_schema") == 0) {
      database.markAsCurrent();
    }
    database.ofAKnownRelease().runScript("schema.sql");
    database.commit();
    return database;
  }

  boolean isOld() {
    return number("PRAGMA user_version") < FORMAT;
  }

  boolean keepsEventsInATable() {
    return number("PRAGMA user_version") == FIRST_FORMAT;
  }

  void markAsCurrent() {
    run("PRAGMA user_version = " + FORMAT);
  }

  /** A new file is its owner's alone, and an old one keeps its group. SQLite's others follow it. */
  private static void hideFromOthers(Path folder) throws IOException {
    if (!Files.exists(folder.resolve(FILE))) {
      SecretFiles.write(folder.resolve(FILE), "");
    }
    for (String name : List.of(FILE, FILE + "-wal", FILE + "-shm")) {
      Path path = folder.resolve(name);
      if (Files.exists(path)) {
        Folder.hideFromOthers(path);
      }
    }
  }

  void runScript(String name) {
    try (var text = requireNonNull(Database.class.getResourceAsStream(name))) {
      run(new String(text.readAllBytes(), UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives back the space that a migration has freed. Nothing may await a commit. */
  void shrinkIfMostlyFree() {
    if (number("PRAGMA freelist_count") > number("PRAGMA page_count") / 2) {
      runOutsideATransaction("VACUUM; PRAGMA wal_checkpoint(TRUNCATE)");
    }
  }

  /** Writes a snapshot of the archive's SQLite file into a new file for its owner alone. */
  static void copy(Path folder, Path target) throws IOException {
    SecretFiles.write(target, "");
    try (Database source = besideItsWriter(folder)) {
      source.runOutsideATransaction("VACUUM INTO " + Duck.text(target.toAbsolutePath().toString()));
    }
    try (var channel = FileChannel.open(target, StandardOpenOption.WRITE)) {
      channel.force(true);
    }
  }

  private void runOutsideATransaction(String script) {
    try {
      connection.setAutoCommit(true);
      run(script);
      connection.setAutoCommit(false);
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  /**
   * SQLite copies its log into the file no further than the oldest snapshot that any process reads.
   *
   * @param logged the frames in the log
   * @param copied how many of them every reader sees
   */
  record LogProgress(long logged, long copied) {}

  /** It must follow a commit at once. */
  LogProgress copyLog() {
    return list(
            "PRAGMA wal_checkpoint(PASSIVE)",
            row -> new LogProgress(row.getLong(2), row.getLong(3)))
        .getFirst();
  }

  void run(String script) {
    try (var statement = connection.createStatement()) {
      statement.executeUpdate(script);
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  /** It sees the archive as of one moment, and holds up no writer. */
  static Database forReading(Path folder) {
    if (!Files.isRegularFile(folder.resolve(FILE))) {
      throw new IllegalArgumentException(folder + " has no " + FILE);
    }
    StaleLog.refuse(folder.resolve(FILE));
    Database database = besideItsWriter(folder);
    database.refuseDamage();
    return database;
  }

  /** It reads every row, and closes the connection unless they agree with their checksums. */
  void refuseDamage() {
    try {
      Optional<String> damage = RowSums.damageIn(this);
      if (damage.isPresent()) {
        String message =
            "%s is damaged, since %s; go on from a whole backup".formatted(file, damage.get());
        throw new UncheckedIOException(message, new IOException(message));
      }
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** From now on the writer keeps {@link RowSums}, and must add or alter no table. */
  void keepChecksums() {
    rowSums = RowSums.follow(this);
    committedChanges = -1;
    commit();
  }

  void define(String name, Function function) {
    try {
      Function.create(connection, name, function);
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  /** The changes from now on can be {@linkplain #undoChanges undone}, until they are kept. */
  void markChanges() {
    update("SAVEPOINT mark");
    undoSums = requireNonNull(rowSums).undoer();
  }

  /** It is due before anything outside the file comes to depend on the changes. */
  void keepChanges() {
    if (undoSums != null) {
      undoSums = null;
      update("RELEASE mark");
    }
  }

  /** Returns false if it is too late. */
  boolean undoChanges() {
    Runnable undo = undoSums;
    if (undo == null) {
      return false;
    }
    update("ROLLBACK TO mark");
    undo.run();
    keepChanges();
    return true;
  }

  /** Only SQLite may open the file here, since closing it would drop all this process's locks. */
  static Database besideItsWriter(Path folder) {
    var settings = new SQLiteConfig();
    settings.setReadOnly(true);
    // SQLite's locks need files beside the archive, which it cannot make beside a read-only backup.
    boolean isUnlocked = !Files.isWritable(folder) && !Files.exists(folder.resolve(FILE + "-wal"));
    return new Database(folder, settings, isUnlocked).ofAKnownRelease();
  }

  private Database ofAKnownRelease() {
    long format = number("PRAGMA user_version");
    if (format < FIRST_FORMAT || format > FORMAT) {
      close();
      throw new IllegalArgumentException(file + " is no archive of this release");
    }
    return this;
  }

  void update(String sql, Object... values) {
    attempt(() -> bind(prepare(sql), values).executeUpdate());
  }

  /** Runs a statement that has {@code %s} in place of its list of rows. */
  void updateAll(String sql, List<Object[]> rows) {
    inGroups(sql, rows, this::update);
  }

  /** The same for a query. */
  <T> void forEachOfAll(String sql, List<Object[]> rows, RowReader<T> reader, Consumer<T> action) {
    inGroups(sql, rows, (query, values) -> forEach(query, reader, action, values));
  }

  /** Running a statement costs more than adding a row to it, so each takes many rows. */
  private static void inGroups(String sql, List<Object[]> rows, BiConsumer<String, Object[]> run) {
    int next = 0;
    for (int size = ROWS_PER_STATEMENT; next < rows.size(); size = 1) {
      int width = rows.getFirst().length;
      String row = "(" + String.join(",", nCopies(width, "?")) + ")";
      String statement = sql.formatted(String.join(",", nCopies(size, row)));
      var values = new Object[size * width];
      for (; next + size <= rows.size(); next += size) {
        for (int i = 0; i < size; i++) {
          System.arraycopy(rows.get(next + i), 0, values, i * width, width);
        }
        run.accept(statement, values);
      }
    }
  }

  <T> void forEach(String sql, RowReader<T> reader, Consumer<T> action, Object... values) {
    try (ResultSet rows = bind(prepare(sql), values).executeQuery()) {
      while (rows.next()) {
        action.accept(reader.read(rows));
      }
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  <T> List<T> list(String sql, RowReader<T> reader, Object... values) {
    List<T> all = new ArrayList<>();
    forEach(sql, reader, all::add, values);
    return all;
  }

  /** The first column of the first row, or 0 if that is null or there is none. */
  long number(String sql, Object... values) {
    return values.length == 0
        ? remembering(sql, Long.class, () -> firstNumber(sql))
        : firstNumber(sql, values);
  }

  private long firstNumber(String sql, Object... values) {
    List<Long> numbers = list(sql, row -> row.getLong(1), values);
    return numbers.isEmpty() ? 0 : numbers.getFirst();
  }

  /** It counts itself for {@link StaleLog}, unless no row has changed. */
  void commit() {
    keepChanges();
    if (number("SELECT total_changes()") != committedChanges) {
      run("PRAGMA application_id = " + (number("PRAGMA application_id") + 1));
      if (rowSums != null) {
        rowSums.store();
      }
      committedChanges = number("SELECT total_changes()");
    }
    try {
      connection.commit();
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  /** A reader lets go of its snapshot. */
  void endSnapshot() {
    try {
      connection.rollback();
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  /** From now on that reader sees the archive as of this moment. */
  void beginSnapshot() {
    long version = firstNumber("PRAGMA data_version");
    if (remembered == null || version != rememberedVersion) {
      remembered = new HashMap<>();
      rememberedVersion = version;
    }
  }

  /**
   * What the query returns, which must follow from the key and the tables alone and never change.
   */
  <T> T remembering(String key, Class<T> type, Supplier<T> query) {
    if (remembered == null) {
      return query.get();
    }
    Object known = remembered.get(key);
    if (known == null) {
      known = query.get();
      remembered.put(key, known);
    }
    return type.cast(known);
  }

  /** Drops whatever has not been committed. */
  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw failure(e);
    }
    if (unlockedAtMillis != null && unlockedAtMillis != file.toFile().lastModified()) {
      throw failure(new SQLException("it changed while it was being read; try again"));
    }
  }

  private PreparedStatement prepare(String sql) throws SQLException {
    PreparedStatement statement = prepared.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      prepared.put(sql, statement);
    }
    return statement;
  }

  private static PreparedStatement bind(PreparedStatement statement, Object[] values)
      throws SQLException {
    for (int i = 0; i < values.length; i++) {
      statement.setObject(i + 1, values[i]);
    }
    return statement;
  }

  private <T> T attempt(Action<T> action) {
    try {
      return action.run();
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  private UncheckedIOException failure(SQLException cause) {
    return new UncheckedIOException(file + ": " + cause.getMessage(), new IOException(cause));
  }
}
