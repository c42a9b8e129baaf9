package dev.escrow.archive;

import dev.escrow.api.Event;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An archive's tables and files, through one connection. */
final class Tables implements AutoCloseable {
  private final Database database;
  private final Events events;
  private final Totals totals;
  private Consumer<Database> closing = Database::close;

  Tables(Database database, Folder folder) {
    this(database, folder, null);
  }

  private Tables(Database database, Folder folder, @Nullable RecentEvents recent) {
    this.database = database;
    events = new Events(database, folder);
    totals = new Totals(database, events, recent);
  }

  /** A snapshot in the writer's process, which hands its connection back as it is closed. */
  static Tables besideItsWriter(
      Database database, Folder folder, RecentEvents recent, Consumer<Database> closing) {
    var tables = new Tables(database, folder, recent);
    tables.closing = closing;
    return tables;
  }

  /** Makes the archive if there is none, and migrates that of an earlier release. */
  static Tables forWriting(Folder folder) throws IOException {
    var tables = new Tables(Database.forWriting(folder.root()), folder);
    try {
      folder.prepare();
      folder.keepOnly(tables.events.catalogue());
      if (tables.database.isOld()) {
        new Migration(tables).run();
      }
      tables.database.shrinkIfMostlyFree();
      var _ = tables.totals.load();
      return tables;
    } catch (IOException | RuntimeException e) {
      tables.close();
      throw e;
    }
  }

  /** It changes nothing in the folder, so it migrates a temporary copy of an older archive. */
  static Tables forReading(Path folder) {
    Database database = Database.forReading(folder);
    if (!database.isOld()) {
      return new Tables(database, new Folder(folder));
    }
    try {
      var copy = new Folder(Files.createTempDirectory("escrow-archive"));
      try {
        Database.copy(folder, copy.root().resolve(Database.FILE));
        Tables tables =
            database.keepsEventsInATable() ? withOwnFiles(copy) : withFilesOf(folder, copy);
        // While the original is open, its archiver deletes no file that the copy lists.
        tables.closing =
            tables.closing.andThen(_ -> copy.deleteAll()).andThen(_ -> database.close());
        return tables;
      } catch (IOException | RuntimeException e) {
        copy.deleteAll();
        database.close();
        throw e;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Tables withOwnFiles(Folder copy) throws IOException {
    Migration.forgetFiles(copy.root());
    return forWriting(copy);
  }

  private static Tables withFilesOf(Path folder, Folder copy) throws IOException {
    var tables = new Tables(Database.forWriting(copy.root()), new Folder(folder));
    try {
      new Migration(tables).run();
      return tables;
    } catch (RuntimeException e) {
      tables.close();
      throw e;
    }
  }

  /** Adds the events, and the work that they call for. */
  void append(Batch batch) {
    long first = events.lastPosition() + 1;
    events.append(batch, first);
    totals.load().add(batch, first);
    alerts().follow(batch, first);
    lots().checkpoints().follow(batch);
    batch.notables().forEach(notable -> follow(notable.event()));
  }

  void append(List<Event> news) {
    append(new Batch(news));
  }

  private void follow(Event event) {
    writeOffs().tally(event);
    openings().follow(event);
    if (event.type() == Event.Type.THRESHOLD) {
      alerts().set(event);
    }
    if (event.expiresAt() != null) {
      new WitnessedPurchases(database).note(event, events.lastPosition());
      if (event.type() == Event.Type.PURCHASE) {
        lots().add(event);
      }
    }
    if (LotLosses.mayFallBy(event)) {
      lots().postpone(event.account(), 0);
    }
    if (event.type() == Event.Type.FREEZE) {
      freezes().note(event);
    }
    if (event.type() == Event.Type.WRITE_OFF) {
      writeOffs().noteTotals(event);
      // It can come after an adjustment that has already taken its units off.
      coverage().markUnreconciled(event.account(), event.time().toEpochMilli());
    }
  }

  /** See {@link WitnessedPurchases#takeLost}. */
  void restorePurchases(String account, long position, long purchased) {
    List<Event> lost =
        new WitnessedPurchases(database)
            .takeLost(account, position, purchased - totals.of(account).purchased());
    if (!lost.isEmpty()) {
      append(lost);
    }
  }

  /** The files are durable before the cursors that count their events are. */
  void commit() {
    events.write();
    totals.checkpointIfDue();
    database.commit();
  }

  Database database() {
    return database;
  }

  Events events() {
    return events;
  }

  Totals totals() {
    return totals;
  }

  History historyOf(String account) {
    return new History(this, account, events.lastPosition());
  }

  Lots lots() {
    return new Lots(this);
  }

  WriteOffs writeOffs() {
    return new WriteOffs(database);
  }

  Openings openings() {
    return new Openings(database);
  }

  Alerts alerts() {
    return new Alerts(this);
  }

  Freezes freezes() {
    return new Freezes(database);
  }

  Identity identity() {
    return new Identity(database);
  }

  Coverage coverage() {
    return new Coverage(database);
  }

  RewoundEvents rewound() {
    return new RewoundEvents(this);
  }

  @Override
  public void close() {
    Consumer<Database> once = closing;
    closing = _ -> {};
    once.accept(database);
  }
}
