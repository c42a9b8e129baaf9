package dev.escrow.store;

import static dev.escrow.core.Invariants.check;

import dev.escrow.core.Charge;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Every charge that is not forgotten, by key. From newest to oldest they lie in the active table,
 * in sealed tables that wait to be written, and in {@link Runs}; the newest under a key is the
 * answer.
 *
 * <p>Forgetting only moves the horizon, which every answer is held against. So it is exact, however
 * late the space is given back.
 */
final class Charges {
  /** Tables start this small, so that a store with little in it costs little. */
  private static final int FIRST_TABLE_CHARGES = 256;

  private static final int TABLE_GROWTH = 4;
  private static final int MAX_EXPECTED = 64;

  record Snapshot(long horizonSecond, List<Run> runs) {
    void save(Manifest.Writer manifest) {
      manifest.out().count(horizonSecond).all(runs, run -> run.save(manifest));
    }
  }

  private record Sealed(Table table, Filter cover) {}

  /** A snapshot that lacks the tables up to and including {@code lastTable}. */
  private record AwaitedSnapshot(Table lastTable, Consumer<Snapshot> taker) {}

  private final Workspace workspace;
  private final int maxTableCharges;
  private final Ring<Sealed> sealed = new Ring<>();
  private final Runs runs;
  private final Cover cover;
  private Table active;
  private @Nullable Table spare;
  private @Nullable AwaitedSnapshot awaited;
  private long horizonSecond;
  private long latestSecond;
  private final long[] expected = new long[MAX_EXPECTED];
  private int expectedCount;

  /** Java cannot prefetch, and would drop a load whose value goes nowhere. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  Charges(Workspace workspace, Store.Settings settings) {
    this.workspace = workspace;
    maxTableCharges = settings.tableCharges();
    runs = new Runs(workspace, settings.filterBytes());
    cover = new Cover(workspace, runs);
    active = new Table(Math.min(FIRST_TABLE_CHARGES, maxTableCharges));
  }

  /** A hint that a key with this high half will soon be looked up. */
  void expect(long high) {
    if (expectedCount == expected.length) {
      fetchExpected();
    }
    expected[expectedCount++] = high;
  }

  /** Loads the cache lines of those lookups. Each loop is short, so many misses overlap. */
  private void fetchExpected() {
    long sum = runs.touch(expected, expectedCount) + cover.touch(expected, expectedCount);
    sum += active.touch(expected, expectedCount);
    for (int i = 0; i < sealed.size(); i++) {
      sum += sealed.get(i).table().touch(expected, expectedCount);
    }
    touched += sum;
    expectedCount = 0;
  }

  @Nullable Charge get(long high, long low) {
    if (expectedCount > 0) {
      fetchExpected();
    }
    Charge latest = active.get(high, low);
    for (int i = sealed.size() - 1; latest == null && i >= 0; i--) {
      latest = sealed.get(i).table().get(high, low);
    }
    if (latest == null && runs.mayHold(high, low)) {
      latest = runs.get(high, low);
    }
    return latest != null && latest.second() >= horizonSecond ? latest : null;
  }

  void put(long high, long low, Charge charge) {
    check(charge.second() >= latestSecond, "the seconds of charges never fall");
    check(charge.site() >>> Cursor.SITE_BITS == 0, "a charge names a site");
    latestSecond = charge.second();
    cover.add(high, low);
    active.put(high, low, charge);
    if (active.isFull()) {
      seal();
    }
  }

  void forgetBefore(long second) {
    if (second > horizonSecond) {
      horizonSecond = second;
      // A snapshot that is still being written needs all that was remembered when it was asked for.
      if (awaited == null) {
        runs.forgetBefore(second);
      }
    }
  }

  /** Hands over the charges as they are now, once they are all in runs. */
  void snapshot(Consumer<Snapshot> taker) {
    check(awaited == null, "one checkpoint runs at a time");
    if (active.size() > 0) {
      seal();
    }
    if (sealed.isEmpty()) {
      taker.accept(runs.snapshot());
    } else {
      awaited = new AwaitedSnapshot(sealed.getLast().table(), taker);
    }
  }

  /** Reads what {@link Snapshot#save} wrote. */
  void load(Manifest.Reader manifest) {
    horizonSecond = manifest.in().count();
    for (long left = manifest.in().count(); left > 0; left--) {
      Run run = Run.load(manifest);
      latestSecond = run.extent().lastSecond();
      runs.addRestored(run);
    }
    runs.forgetBefore(horizonSecond);
  }

  private void seal() {
    sealed.add(new Sealed(active, cover.endTable()));
    boolean spareFits = spare != null && spare.capacity() >= active.capacity();
    active = spare != null && spareFits ? spare : new Table(capacityAfter(active));
    spare = null;
    if (sealed.size() == 1) {
      writeOldestSealed();
    }
  }

  private void writeOldestSealed() {
    Table table = sealed.getFirst().table();
    RunWriter.write(workspace, table.extent(), table::cursor, this::written);
  }

  @SuppressWarnings("ReferenceEquality")
  private void written(Run run) {
    Table table = sealed.getFirst().table();
    runs.add(run.withCover(sealed.removeFirst().cover()));
    if (!sealed.isEmpty()) {
      writeOldestSealed();
    }
    // Tables are large and live long: reusing them spares the loop and the garbage collector.
    int capacity = Math.max(capacityAfter(table), active.capacity());
    workspace.compute(() -> table.recycle(capacity), empty -> spare = empty);

    if (awaited != null && awaited.lastTable() == table) {
      Consumer<Snapshot> taker = awaited.taker();
      awaited = null;
      taker.accept(runs.snapshot());
      runs.forgetBefore(horizonSecond);
    }
  }

  private int capacityAfter(Table table) {
    return Math.min(maxTableCharges, table.capacity() * (table.isFull() ? TABLE_GROWTH : 1));
  }
}
