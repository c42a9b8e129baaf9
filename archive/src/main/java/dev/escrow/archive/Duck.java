package dev.escrow.archive;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;

/**
 * A connection to this process's embedded DuckDB, which reads and writes Parquet files and keeps
 * nothing of its own. One thread uses it at a time.
 */
final class Duck implements AutoCloseable {
  /** A statement decodes one group of rows in each file, so the groups are small. */
  private static final String PARQUET =
      "(FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1, PARQUET_VERSION v2, ROW_GROUP_SIZE 16384)";

  static final Pattern WILDCARD = Pattern.compile("[*?\\[]");

  interface Filler {
    void fill(DuckDBAppender rows) throws SQLException;
  }

  /** A query has failed. */
  static final class Failure extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    private Failure(SQLException cause) {
      super(String.valueOf(cause.getMessage()).strip(), new IOException(cause));
    }
  }

  private static volatile Path spillFolder = Path.of(System.getProperty("java.io.tmpdir"));

  /**
   * New events have an engine to themselves, so that no reader or merge takes their memory. The two
   * limits and the heap that the launcher gives are one budget: see journal/archive-memory.md. Both
   * are loaded at the first use of either, which takes a second.
   */
  private enum Engine {
    WRITER("512MiB"),
    READER("768MiB");

    /** Each thread needs memory of its own, so a large machine gets no more. */
    private static final int MOST_THREADS = 4;

    /** So does each query, and further ones wait. */
    private static final int MOST_QUERIES = 4;

    @SuppressWarnings("ImmutableEnumChecker") // It stands for a part of the process.
    final DuckDBConnection root;

    @SuppressWarnings("ImmutableEnumChecker")
    final Semaphore turns = new Semaphore(MOST_QUERIES, true);

    Engine(String memory) {
      var settings = new Properties();
      settings.setProperty("autoinstall_known_extensions", "false");
      settings.setProperty("autoload_known_extensions", "false");
      settings.setProperty("enable_external_file_cache", "false");
      settings.setProperty("memory_limit", memory);
      settings.setProperty(
          "temp_directory", spillFolder.resolve("escrow-spill-" + UUID.randomUUID()).toString());
      int threads = Math.min(MOST_THREADS, Runtime.getRuntime().availableProcessors());
      settings.setProperty("threads", Integer.toString(threads));
      // The driver can end a streamed result early and drop the error.
      settings.setProperty(DuckDBDriver.JDBC_STREAM_RESULTS, "false");
      try {
        root = (DuckDBConnection) new DuckDBDriver().connect("jdbc:duckdb:", settings);
        deleteUnpackedLibrary();
      } catch (SQLException | IOException e) {
        throw new IllegalStateException("cannot start DuckDB: " + e.getMessage(), e);
      }
    }

    /** The driver would leave its 60 MB in the temporary folder each time a process is killed. */
    private static void deleteUnpackedLibrary() throws IOException {
      Path mappings = Path.of("/proc/self/maps");
      if (Files.isReadable(mappings)) {
        for (String line : Files.readAllLines(mappings)) {
          if (line.matches(".*/libduckdb_java[0-9]+\\.so")) {
            Files.deleteIfExists(Path.of(line.substring(line.indexOf('/'))));
          }
        }
      }
    }
  }

  private final Engine engine;
  private final DuckDBConnection connection;

  private Duck(Engine engine) {
    this.engine = engine;
    try {
      connection = (DuckDBConnection) engine.root.duplicate();
    } catch (SQLException e) {
      throw new Failure(e);
    }
  }

  /** For the files of new events. */
  static Duck forWriting() {
    return new Duck(Engine.WRITER);
  }

  /** For queries of stored files, and merges. */
  static Duck forReading() {
    return new Duck(Engine.READER);
  }

  /** Where queries put what exceeds their memory. It counts only before the process's first. */
  static void spillInto(Path folder) {
    spillFolder = folder.toAbsolutePath();
  }

  static String text(String value) {
    return "'" + value.replace("'", "''") + "'";
  }

  /** For a function that reads files, which takes some characters for wildcards. */
  static String path(Path file) {
    return text(WILDCARD.matcher(file.toAbsolutePath().toString()).replaceAll("[$0]"));
  }

  /** The rows of those files, for a {@code FROM} clause. */
  static String rowsOf(Collection<Path> files) {
    return files.stream()
        .map(Duck::path)
        .collect(joining(",", "read_parquet([", "], hive_partitioning = false)"));
  }

  /** Makes a table that only this connection sees. */
  void load(String table, String columns, Filler filler) {
    run("CREATE TEMP TABLE %s (%s)".formatted(table, columns));
    try (DuckDBAppender rows = connection.createAppender("temp", "main", table)) {
      filler.fill(rows);
    } catch (SQLException e) {
      throw new Failure(e);
    }
  }

  /** The file is not synced. */
  void write(String query, Path file) {
    run("COPY (%s) TO %s %s".formatted(query, text(file.toAbsolutePath().toString()), PARQUET));
  }

  private void run(String sql) {
    try (var statement = connection.createStatement()) {
      execute(statement, sql);
    } catch (SQLException e) {
      throw new Failure(e);
    }
  }

  private void execute(Statement statement, String sql) throws SQLException {
    engine.turns.acquireUninterruptibly();
    try {
      statement.execute(sql);
    } finally {
      engine.turns.release();
    }
  }

  /** The whole result is in memory before its first row is handed over. */
  <T> void forEach(String query, Database.RowReader<T> reader, Consumer<T> action) {
    try (var statement = connection.createStatement()) {
      execute(statement, query);
      try (ResultSet rows = statement.getResultSet()) {
        while (rows.next()) {
          action.accept(reader.read(rows));
        }
      }
    } catch (SQLException e) {
      throw new Failure(e);
    }
  }

  <T> List<T> list(String query, Database.RowReader<T> reader) {
    List<T> all = new ArrayList<>();
    forEach(query, reader, all::add);
    return all;
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new Failure(e);
    }
  }
}
