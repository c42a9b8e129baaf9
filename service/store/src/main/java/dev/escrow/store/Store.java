package dev.escrow.store;

import static java.util.stream.Collectors.toSet;

import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.ledger.dedup.IndexStorage;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.ledger.state.Snapshot;
import dev.escrow.ledger.state.Spools;
import dev.escrow.store.dedup.DiskIndexStorage;
import dev.escrow.store.dedup.RecordRun;
import dev.escrow.store.file.FrameFile;
import dev.escrow.store.file.Manifest;
import dev.escrow.store.file.Scrubber;
import dev.escrow.store.file.Workspace;
import dev.escrow.store.file.WriteBudget;
import dev.escrow.store.ids.Charges;
import dev.escrow.store.ids.ChargesObserver;
import dev.escrow.store.ids.Findings;
import dev.escrow.store.ids.Forecast;
import dev.escrow.store.ids.Growth;
import dev.escrow.store.lsm.Filters;
import dev.escrow.store.lsm.ReadCounts;
import dev.escrow.store.lsm.Search;
import dev.escrow.store.lsm.Slice;
import dev.escrow.store.lsm.WorkListener;
import dev.escrow.store.spool.SpillingSpool;
import dev.escrow.store.spool.SpoolRead;
import dev.escrow.store.spool.Tails;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A ledger's {@link LedgerStorage} on a node's disk, and its checkpoints. All calls are on the
 * loop.
 *
 * <p>The replicated log is the write-ahead log, so the working files under {@code store/} mean
 * nothing after a restart. Files never change once written, and a checkpoint is a folder of hard
 * links to them.
 */
public final class Store {
  /** The version of the store's files. */
  public static final int FORMAT = FrameFile.VERSION;

  /**
   * Sizes. They change speed and memory but never an answer, so nodes need not agree on them.
   *
   * @param tableCharges how many charges gather in memory before they are written
   * @param filterBytes the memory for filters; with less of it, lookups read the disk more often
   * @param spoolBytes how much of one spool gathers in memory before it is written
   * @param scrubBytes a checkpoint up to this size is read in full when it is restored
   */
  public record Settings(int tableCharges, long filterBytes, int spoolBytes, long scrubBytes) {
    /** The system property {@code escrow.filterBytes} overrides the filters' share of the heap. */
    public static final Settings DEFAULTS =
        new Settings(
            1 << 20,
            Long.getLong("escrow.filterBytes", filterBytesIn(Runtime.getRuntime().maxMemory())),
            4 << 20,
            256 << 20);

    /** The filters' share of a heap: most of what the ledger and the callers' requests leave. */
    public static long filterBytesIn(long heapBytes) {
      return Math.max(heapBytes / 3, (heapBytes - (3L << 29)) / 100 * 85);
    }
  }

  /**
   * The stored request IDs, for operators.
   *
   * @param ids how many take up room, expired ones included until their generation is dropped
   * @param idsPerSecond the recent rate of redemptions' IDs
   * @param secondsUntilDiskFull at that rate, or infinity if IDs expire before the disk is full
   * @param readsPerNewId the pages that a lookup of a new ID of its slice is expected to read
   * @param slice the redemptions' IDs whose filters this node keeps
   * @param indexReadsPerSecond the pages that the duplicate indexes are expected to read
   * @param loadingFilters whether filters are still being read, as they are after a restart
   * @param reads the pages that lookups have read in the background since the node started
   * @param readsOnLoop the pages for which the loop has had to wait since then
   */
  public record Usage(
      long ids,
      double idsPerSecond,
      long diskBytes,
      double secondsUntilDiskFull,
      long filterBytes,
      long filterBudgetBytes,
      double readsPerNewId,
      Slice slice,
      double indexReadsPerSecond,
      boolean loadingFilters,
      long reads,
      long readsOnLoop) {
    public static final Usage NONE =
        new Usage(0, 0, 0, Double.POSITIVE_INFINITY, 0, 0, 0, Slice.WHOLE, 0, false, 0, 0);

    /** Whether lookups need so many reads, for lack of memory, that they make callers wait. */
    public boolean lacksMemory() {
      return !loadingFilters
          && idsPerSecond / slice.count() * readsPerNewId + indexReadsPerSecond
              > Sizing.MOST_READS_PER_SECOND;
    }
  }

  private final Host host;
  private final Settings settings;
  private final LongSupplier keptFreeBytes;
  private final WriteBudget budget;
  private final Filters filters;
  private final Consumer<Runnable> askLeave;
  private final ReadCounts reads = new ReadCounts();
  private final List<Charges> chargesByKind;
  private final LedgerStorage storage = new CurrentShelf();
  private final SortedMap<Integer, SpillingSpool> spools = new TreeMap<>();
  private final SortedMap<Integer, DiskIndexStorage> indexes = new TreeMap<>();
  private Slice slice = Slice.WHOLE;
  private Workspace workspace;
  private SnapshotChain snapshots;

  public Store(Host host) {
    this(host, Settings.DEFAULTS, () -> 0, () -> 0, Runnable::run);
  }

  /**
   * @param keptFreeBytes the room on the disk that merges must leave. A merge's inputs stay until
   *     the next checkpoint, so this must be enough to save one
   * @param logSyncNanos how long a sync of the log takes now, by which background writes are paced
   * @param askLeave runs its argument if the node can be spared now. That stops the node, so that
   *     it can mend damage which nothing has needed to read yet
   */
  public Store(
      Host host,
      Settings settings,
      LongSupplier keptFreeBytes,
      LongSupplier logSyncNanos,
      Consumer<Runnable> askLeave) {
    this.settings = settings;
    this.askLeave = askLeave;
    this.host = host;
    this.keptFreeBytes = keptFreeBytes;
    budget = new WriteBudget(host, logSyncNanos);
    workspace =
        new Workspace(
            host.loop(), host.disk(), budget, () -> keptFreeBytes.getAsLong() + indexMergeBytes());
    snapshots = new SnapshotChain(workspace);
    filters = new Filters(settings.filterBytes());
    chargesByKind =
        IdKind.ALL.stream()
            .map(_ -> new Charges(settings.tableCharges(), reads, workspace, filters))
            .toList();
  }

  public void reportWorkTo(WorkListener listener) {
    reads.listener = listener;
  }

  public void observe(IdKind kind, ChargesObserver observer) {
    chargesByKind.get(kind.ordinal()).observeWith(observer);
  }

  /** The storage and its parts stay valid across a restore. */
  public LedgerStorage storage() {
    return storage;
  }

  /** See {@link SpillingSpool#beginRead}. */
  public SpoolRead beginRead(Spools spool, long[] numbers) {
    return spoolNumbered(spool.number()).beginRead(numbers);
  }

  /**
   * The files of the slot's duplicate index, which the first call opens. They share the disk and
   * the filters' memory with the storage, but no checkpoint or restore touches them.
   *
   * @param marginBytes the free space that the index leaves beyond what a checkpoint needs, so that
   *     a site whose index is full still has room to answer retries and reads
   */
  public IndexStorage index(int slot, LongSupplier marginBytes) {
    LongSupplier keptBytes = () -> marginBytes.getAsLong() + bytesKeptFrom(slot);
    return indexes.computeIfAbsent(
        slot, _ -> new DiskIndexStorage(host, slot, filters, reads, budget, keptBytes));
  }

  /** The free space that the log, the storage and the other indexes may need. */
  private long bytesKeptFrom(int slot) {
    DiskIndexStorage own = indexes.get(slot);
    return keptFreeBytes.getAsLong()
        + promisedBytes()
        - (own == null ? 0 : own.mergingBytes() + own.unwrittenBytes());
  }

  private long indexMergeBytes() {
    long bytes = 0;
    for (DiskIndexStorage index : indexes.values()) {
      bytes += index.mergingBytes();
    }
    return bytes;
  }

  /** How many records the duplicate indexes hold. */
  public long indexedIds() {
    return indexes.values().stream().mapToLong(DiskIndexStorage::size).sum();
  }

  private Stream<RecordRun> indexRuns() {
    return indexes.values().stream().flatMap(index -> index.runs().stream());
  }

  /**
   * Looks the IDs up without making the loop wait for the disk. It may call {@code done} at once,
   * and never calls it if the storage is restored meanwhile.
   */
  public void find(IdKind kind, List<Key> ids, Consumer<Findings> done) {
    chargesByKind.get(kind.ordinal()).find(ids, done);
  }

  /**
   * Says that these IDs will soon be looked up in storage, with what an earlier {@link #find} of
   * every one of them found, on any replica. It spares reads of the disk, and changes no answer.
   */
  public void prime(IdKind kind, List<Key> ids, Findings findings) {
    chargesByKind.get(kind.ordinal()).prime(ids, findings);
  }

  /**
   * Whether another replica's findings are fit to {@link #prime} with: it found them in a state
   * that this one has lately been in. They are then true, and what has been put since is in memory.
   */
  public boolean recognizes(IdKind kind, Findings findings) {
    return chargesByKind.get(kind.ordinal()).recognizes(findings);
  }

  /**
   * Keeps the filters of only this slice of the {@linkplain IdKind#isSliced sliced} IDs, and loads
   * those that it lacks. Any other ID is still found, at the cost of a read of every large run.
   */
  public void keepFiltersOf(Slice owned) {
    if (!owned.equals(slice)) {
      slice = owned;
      slicedCharges().forEach(charges -> charges.keepFiltersOf(owned));
    }
  }

  public Slice slice() {
    return slice;
  }

  /** Takes the place of {@link Settings#filterBytes}. */
  public void setFilterBytes(long bytes) {
    filters.setBudget(bytes);
  }

  /** Whether so much of the filters has yet to be loaded that most lookups would read the disk. */
  public boolean isCold() {
    return filters.isLoading() && mostReadsPerId() > 1;
  }

  /** The pages that a new ID of its slice is expected to read, if it is of the dearest kind. */
  public double mostReadsPerId() {
    return slicedCharges()
        .mapToDouble(charges -> Search.falseMatches(charges.searchedRuns()))
        .max()
        .orElse(0);
  }

  private Stream<Charges> slicedCharges() {
    return IdKind.ALL.stream()
        .filter(IdKind::isSliced)
        .map(kind -> chargesByKind.get(kind.ordinal()));
  }

  /** Whether so many charges wait in memory for the disk that the caller should put no more. */
  public boolean congested() {
    long capacity = 0;
    for (Charges charges : chargesByKind) {
      capacity += charges.sealedCapacity();
    }
    return capacity >= Charges.MAX_SEALED_CAPACITY;
  }

  /** The size of the working files, other than those that a checkpoint calls by these names. */
  public long workingBytesExcept(Set<String> names) {
    return workspace.bytesExcept(names);
  }

  /** What the merges that are under way have yet to write, and what waits in memory to be. */
  public long promisedBytes() {
    long ids = 0;
    for (Charges charges : chargesByKind) {
      ids += charges.unwritten();
    }
    long bytes =
        workspace.promisedBytes() + indexMergeBytes() + (long) (ids * Sizing.DISK_BYTES_PER_ID);
    for (DiskIndexStorage index : indexes.values()) {
      bytes += index.unwrittenBytes();
    }
    for (SpillingSpool spool : spools.values()) {
      bytes += spool.unwrittenBytes();
    }
    return bytes;
  }

  /** The time is the ledger's. */
  public Usage usage(long nowSecond, long freeDiskBytes) {
    List<IdKind> redemptions = List.of(IdKind.OWN, IdKind.MINTED, IdKind.HOLD);
    List<Forecast> forecasts =
        redemptions.stream()
            .map(kind -> chargesByKind.get(kind.ordinal()).forecast(kind, nowSecond))
            .toList();
    long ownKeptSeconds = forecasts.get(redemptions.indexOf(IdKind.OWN)).keptSeconds();
    List<Growth> growths =
        Stream.concat(
                forecasts.stream().map(Forecast::growth),
                indexes.values().stream().map(index -> index.growth(ownKeptSeconds)))
            .toList();
    return new Usage(
        chargesByKind.stream().mapToLong(Charges::size).sum(),
        forecasts.stream().mapToDouble(Forecast::idsPerSecond).sum(),
        Stream.concat(
                    chargesByKind.stream().flatMap(charges -> charges.runs().stream()), indexRuns())
                .mapToLong(run -> run.file().size())
                .sum()
            + indexes.values().stream().mapToLong(DiskIndexStorage::sealedBytes).sum(),
        Growth.secondsToGrowBy(growths, freeDiskBytes),
        Stream.concat(
                chargesByKind.stream().flatMap(charges -> charges.searchedRuns().stream()),
                indexRuns())
            .mapToLong(run -> run.filter().bytes())
            .sum(),
        filters.budgetBytes(),
        readsPerNewId(forecasts),
        slice,
        indexes.values().stream().mapToDouble(DiskIndexStorage::readsPerSecond).sum(),
        filters.isLoading(),
        reads.offLoop,
        reads.onLoop);
  }

  /** Each kind counts by its recent rate. If none has had an ID lately, the worst kind counts. */
  private double readsPerNewId(List<Forecast> forecasts) {
    double ids = 0;
    double pages = 0;
    double worst = 0;
    for (Forecast forecast : forecasts) {
      Charges charges = chargesByKind.get(forecast.kind().ordinal());
      double each = Search.falseMatches(charges.searchedRuns());
      ids += forecast.idsPerSecond();
      pages += forecast.idsPerSecond() * each;
      worst = Math.max(worst, each);
    }
    return ids > 0 ? pages / ids : worst;
  }

  /**
   * Saves the storage as it is now, and the image, into the folder. It works in the background,
   * waits out a full disk, and calls {@code done} once all is durable. One runs at a time.
   */
  public void checkpoint(String folder, Snapshot image, Runnable done) {
    var tails = new Tails(workspace, spools.values(), settings.spoolBytes());
    new Checkpoint(workspace, folder, tails, done).save(chargesByKind, snapshots, image);
  }

  /** The names of the files that {@link #checkpoint} has saved there. This works off the loop. */
  public Set<String> namesIn(String folder) {
    return Manifest.filesIn(workspace, folder).stream().map(FrameFile::name).collect(toSet());
  }

  /** Why a write that it keeps repeating fails, if there is one. */
  public Optional<String> refusal() {
    return workspace.refusal();
  }

  /**
   * Reads the chosen files of a checkpoint in the background, whatever their size, and tells
   * whether they are sound. If not, the next restore reads all of its own too, since the two may
   * share files.
   */
  public void verify(String folder, Predicate<String> chosenNames, Consumer<Boolean> sound) {
    new CheckpointVerifier(workspace, folder, chosenNames, sound).start();
  }

  /** Whether a checkpoint's file of this name has the same bytes on every node. */
  public static boolean isNamedUniquely(String name) {
    return !name.equals(Manifest.NAME);
  }

  /**
   * Replaces the storage with a checkpoint's, or with an empty one, and returns the blocks of the
   * checkpoint's chain of snapshots. It needs no room on the disk. The folder must stay until a
   * later checkpoint is saved or restored.
   *
   * @throws MalformedException if the checkpoint is damaged, as does the iterator. The storage is
   *     then empty
   */
  public Iterator<byte[]> restore(@Nullable String folder) {
    workspace = workspace.startAfresh();
    snapshots = new SnapshotChain(workspace);
    new Scrubber(workspace, askLeave).scheduleRound();
    filters.removeAbandoned();
    chargesByKind.forEach(charges -> charges.reset(workspace, filters));
    spools.values().forEach(spool -> spool.reset(workspace));
    try {
      return folder == null ? Collections.emptyIterator() : load(folder);
    } catch (MalformedException damage) {
      restore(null); // Or a merge could meet the damage, and stop a node that is mending itself.
      throw damage;
    }
  }

  private Iterator<byte[]> load(String folder) {
    var manifest = Manifest.Reader.adopting(workspace, folder);
    chargesByKind.forEach(charges -> charges.load(manifest));
    manifest.in().all(() -> loadSpool(manifest));
    snapshots.load(manifest);
    List<FrameFile> files = manifest.files();
    boolean small = files.stream().mapToLong(FrameFile::size).sum() <= settings.scrubBytes();
    if (small || workspace.damageSuspected()) {
      files.forEach(FrameFile::scrub);
    }
    workspace.clearSuspicion();
    manifest.release();
    return snapshots.blocks(() -> restore(null));
  }

  private SpillingSpool loadSpool(Manifest.Reader manifest) {
    SpillingSpool spool = spoolNumbered((int) manifest.in().word());
    spool.load(manifest);
    return spool;
  }

  private SpillingSpool spoolNumbered(int number) {
    return spools.computeIfAbsent(
        number, n -> new SpillingSpool(n, workspace, settings.spoolBytes()));
  }

  private final class CurrentShelf implements LedgerStorage {
    @Override
    public LedgerStorage.Charges charges(IdKind kind) {
      return chargesByKind.get(kind.ordinal());
    }

    @Override
    public Spool spool(int number) {
      return spoolNumbered(number);
    }
  }
}
