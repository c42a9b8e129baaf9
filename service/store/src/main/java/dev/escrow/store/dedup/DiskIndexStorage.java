package dev.escrow.store.dedup;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.ledger.dedup.Coverage;
import dev.escrow.ledger.dedup.IndexStorage;
import dev.escrow.ledger.dedup.Positions;
import dev.escrow.ledger.dedup.Ranges;
import dev.escrow.ledger.dedup.StreamMark;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.IndexManifestProto;
import dev.escrow.store.file.IndexFolder;
import dev.escrow.store.file.Scrubber;
import dev.escrow.store.file.WriteBudget;
import dev.escrow.store.ids.Growth;
import dev.escrow.store.lsm.Filters;
import dev.escrow.store.lsm.ReadCounts;
import dev.escrow.store.lsm.Search;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An {@link IndexStorage} on a node's disk: a log-structured merge tree that is no part of any
 * checkpoint. All calls are on the loop.
 *
 * <p>The payers' streams are its write-ahead log. New records gather in tables, and each second a
 * <em>commit</em> writes them as runs and publishes a manifest. The manifest has the cursors from
 * when the commit began, so a crash only makes the node fetch its last second again.
 */
public final class DiskIndexStorage implements IndexStorage {
  /** A record of an account that is not busy, with its share of fences and filter. */
  public static final int DISK_BYTES_PER_RECORD = 40;

  /** This bounds the records that exist only in memory here if their payer is destroyed. */
  static final long COMMIT_NANOS = SECONDS.toNanos(1);

  /** In a backlog, a commit starts as soon as it has so many records. */
  private static final int COMMIT_ROWS = 4 * RecordTable.MAX_ROWS;

  /** One commit's records and the next one's, which take 18 MB. */
  private static final int MAX_UNWRITTEN_ROWS = 2 * COMMIT_ROWS;

  /** The free space is checked this often too, or one second of a backlog could take the log's. */
  private static final int ROWS_PER_CHECK = 1024;

  /**
   * A roomy disk is checked less often: when the index has taken one part in so many of the room.
   */
  private static final int CHECKS_TO_FILL = 1024;

  /**
   * Until the filters have loaded, each lookup reads the disk. A restarted node's backlog would
   * then take all its processors, so those reads are held to 4,000 a second.
   */
  private static final long NANOS_PER_COLD_READ = 250_000;

  /** Filters that leave fewer reads than this for each ID are as good as loaded. */
  private static final double COLD_READS_PER_ID = 0.25;

  private final Loop loop;
  private final Filters filters;
  private final ReadCounts reads;

  /** All that are not yet runs. Records are added only to the open ones, by generation. */
  private final List<RecordTable> tables = new ArrayList<>();

  private final Map<Long, RecordTable> open = new TreeMap<>();
  private final int[] checksums = new int[Topology.MAX_SITES];
  private IndexFolder folder;
  private RecordRuns runs;

  /** The runs in the durable manifest, which is a user of their files. */
  private List<RecordRun> published;

  private int ranges = ChargeRecord.ALL_RANGES;
  private Positions cursors;
  private Coverage covered;
  private Coverage savedCoverage;
  private boolean filled;
  private boolean filledOnDisk;
  private @Nullable Configuration recoveredUnder;
  private @Nullable Eviction evicted;
  private long highestGeneration;
  private long highestTick;
  private long forgotten = -1;
  private int unwrittenRows;
  private long rowsUntilCheck = ROWS_PER_CHECK;
  private boolean changed;
  private boolean committing;
  private boolean timerIsSet;
  private boolean diskIsFull;
  private long coldReadsPaidNanos;
  private Runnable lossListener = () -> {};

  public DiskIndexStorage(
      Host host,
      int slot,
      Filters filters,
      ReadCounts reads,
      WriteBudget budget,
      LongSupplier keptFreeBytes) {
    this.filters = filters;
    this.reads = reads;
    loop = host.loop();
    coldReadsPaidNanos = loop.nanos();
    folder = new IndexFolder(host, "index/" + slot + "/", budget, keptFreeBytes, _ -> lose());
    start(folder.open());
  }

  private void start(IndexFolder.Saved saved) {
    tables.clear();
    open.clear();
    unwrittenRows = 0;
    changed = false;
    committing = false;
    timerIsSet = false;
    diskIsFull = false;
    ranges = saved.manifest().getRanges() == 0 ? ranges : saved.manifest().getRanges();
    cursors = Positions.fromList(saved.manifest().getCursorsList());
    covered = Coverage.of(saved.manifest().getCoverage());
    savedCoverage = coverage();
    filled = saved.manifest().getFilled();
    filledOnDisk = filled;
    Arrays.setAll(
        checksums,
        payer ->
            payer < saved.manifest().getChecksumsCount()
                ? saved.manifest().getChecksums(payer)
                : StreamMark.UNKNOWN);
    recoveredUnder =
        saved.manifest().hasRecoveredUnder()
            ? Configuration.of(saved.manifest().getRecoveredUnder())
            : null;
    evicted =
        saved.manifest().hasEvictedUnder()
            ? new Eviction(
                saved.manifest().getEvictedGeneration(),
                Configuration.of(saved.manifest().getEvictedUnder()))
            : null;
    highestGeneration = saved.manifest().getHighestGeneration();
    highestTick = saved.manifest().getHighestTick();
    published = saved.runs();
    published.forEach(run -> run.file().retain());
    runs = new RecordRuns(folder, filters, this::noteChange);
    runs.add(published);
    new Scrubber(folder, Runnable::run).scheduleRound();
  }

  private void lose() {
    folder = folder.emptied();
    filters.removeAbandoned();
    start(IndexFolder.Saved.EMPTY);
    lossListener.run();
  }

  @Override
  public void whenLost(Runnable listener) {
    lossListener = listener;
  }

  @Override
  public int ranges() {
    return ranges;
  }

  @Override
  public void setRanges(int next) {
    if (!Ranges.include(ranges, next)) {
      rewind();
    }
    ranges = next;
  }

  @Override
  public Positions cursors() {
    return cursors;
  }

  @Override
  public Coverage coverage() {
    return covered.max(Coverage.of(ranges, cursors));
  }

  @Override
  public Coverage savedCoverage() {
    return savedCoverage;
  }

  @Override
  public void cover(Coverage more) {
    covered = covered.max(more);
    advance(covered.least(ranges));
    noteChange();
  }

  @Override
  public boolean isFilled() {
    return filled;
  }

  @Override
  public boolean isFilledOnDisk() {
    return filledOnDisk;
  }

  @Override
  public void setFilled(boolean next) {
    if (filled != next) {
      filled = next;
      filledOnDisk = false;
      noteChange();
      if (filled && !committing) {
        commit(); // A change of the site's members may be waiting for this.
      }
    }
  }

  @Override
  public long highestGeneration() {
    return highestGeneration;
  }

  @Override
  public long highestTick() {
    return highestTick;
  }

  @Override
  public boolean hasRoom() {
    if (diskIsFull || runs.isCongested()) {
      setTimer(); // Nothing else would notice that the disk has room again.
      return false;
    }
    return unwrittenRows < MAX_UNWRITTEN_ROWS
        && !(coldReadsPaidNanos - loop.nanos() > 0 && isCold());
  }

  private boolean isCold() {
    return filters.isLoading() && Search.falseMatches(runs.all()) > COLD_READS_PER_ID;
  }

  @Override
  public boolean isFull() {
    return diskIsFull || runs.awaitRoomToMerge();
  }

  @Override
  public void add(List<ChargeRecord> records) {
    RecordTable table = null;
    for (ChargeRecord record : records) {
      highestGeneration = Math.max(highestGeneration, record.generation());
      highestTick = Math.max(highestTick, record.tick());
      if (record.generation() > forgotten) {
        if (table == null || !table.takes(record)) {
          table = openTableFor(record);
        }
        table.add(record);
        unwrittenRows++;
      }
    }
    reads.listener.indexed(records.size());
    rowsUntilCheck -= records.size();
    if (rowsUntilCheck <= 0) {
      checkRoom();
    }
    noteChange();
    if (unwrittenRows >= COMMIT_ROWS && !committing) {
      commit();
    }
  }

  private RecordTable openTableFor(ChargeRecord record) {
    RecordTable table = open.get(record.generation());
    if (table == null || !table.takes(record)) {
      table = new RecordTable(record.generation());
      open.put(record.generation(), table);
      tables.add(table);
    }
    return table;
  }

  @Override
  public void advance(int payer, StreamMark cursor) {
    if (cursor.position() > cursors.of(payer)) {
      cursors = cursors.raised(payer, cursor.position());
      checksums[payer] = cursor.checksum();
      noteChange();
    }
  }

  @Override
  public StreamMark cursor(int payer) {
    return new StreamMark(cursors.of(payer), checksums[payer]);
  }

  @Override
  public @Nullable Configuration recoveredUnder() {
    return recoveredUnder;
  }

  @Override
  public void markRecovered(Configuration configuration) {
    recoveredUnder = configuration;
    noteChange();
  }

  @Override
  public void forgetThrough(long generation) {
    if (generation > forgotten) {
      forgotten = generation;
      runs.forgetThrough(generation);
    }
  }

  /** It waits for a commit that is under way, whose manifest lacks the mark. */
  @Override
  public void evict(Eviction eviction) {
    if (!committing && runs.evictThrough(eviction.generation())) {
      evicted =
          evicted == null || evicted.generation() < eviction.generation() ? eviction : evicted;
      commit();
    }
  }

  @Override
  public @Nullable Eviction evicted() {
    return evicted;
  }

  @Override
  public boolean shedNewestGeneration(int payers) {
    OptionalLong shed =
        committing || !tables.isEmpty()
            ? OptionalLong.empty()
            : runs.shedNewest(
                Positions.byPayer(
                    payer -> (payers >> payer & 1) != 0 ? Long.MAX_VALUE : Position.START));
    if (shed.isPresent()) {
      long start = Position.of(shed.getAsLong(), 0);
      cursors = cursors.lowered(payers, start);
      covered = covered.map(positions -> positions.lowered(payers, start));
      Arrays.fill(checksums, StreamMark.UNKNOWN);
      commit();
    }
    return shed.isPresent();
  }

  @Override
  public void rewind() {
    cursors = Positions.START;
    Arrays.fill(checksums, StreamMark.UNKNOWN);
    covered = Coverage.NONE;
    setFilled(false);
    recoveredUnder = null;
    evicted = null;
    noteChange();
  }

  private void noteChange() {
    changed = true;
    setTimer();
  }

  private void checkRoom() {
    long spareBytes = folder.spareBytes();
    rowsUntilCheck = Math.max(ROWS_PER_CHECK, spareBytes / CHECKS_TO_FILL / DISK_BYTES_PER_RECORD);
    diskIsFull = spareBytes <= unwrittenBytes();
  }

  private void setTimer() {
    if (!timerIsSet) {
      timerIsSet = true;
      folder.after(COMMIT_NANOS, this::onTimer);
    }
  }

  private void onTimer() {
    timerIsSet = false;
    checkRoom();
    if (changed && !committing) {
      commit();
    } else {
      runs.tidy();
    }
  }

  private void commit() {
    committing = true;
    changed = false;
    open.clear();
    IndexManifestProto.Builder manifest =
        IndexManifestProto.newBuilder()
            .setRanges(ranges)
            .addAllCursors(cursors.toList())
            .setHighestGeneration(highestGeneration)
            .setHighestTick(highestTick)
            .setFilled(filled);
    Coverage coverage = coverage();
    if (!coverage.equals(Coverage.of(ranges, cursors))) {
      manifest.setCoverage(coverage.toProto());
    }
    Arrays.stream(checksums, 0, manifest.getCursorsCount()).forEach(manifest::addChecksums);
    if (recoveredUnder != null) {
      manifest.setRecoveredUnder(recoveredUnder.toProto());
    }
    if (evicted != null) {
      manifest
          .setEvictedGeneration(evicted.generation())
          .setEvictedUnder(evicted.configuration().toProto());
    }
    Map<Long, List<RecordTable>> byGeneration =
        tables.stream().collect(groupingBy(RecordTable::generation, TreeMap::new, toList()));
    writeEach(byGeneration.values().iterator(), () -> publish(manifest, coverage));
  }

  private void writeEach(Iterator<List<RecordTable>> groups, Runnable then) {
    if (!groups.hasNext()) {
      then.run();
      return;
    }
    List<RecordTable> group = groups.next();
    runs.write(
        group,
        run -> {
          tables.removeAll(group);
          unwrittenRows -= (int) run.bounds().rows();
          runs.add(List.of(run));
          writeEach(groups, then);
        });
  }

  private void publish(IndexManifestProto.Builder manifest, Coverage coverage) {
    List<RecordRun> listed = runs.all();
    for (RecordRun run : listed) {
      run.file().retain();
      manifest.addRuns(run.toProto());
    }
    folder.publish(
        manifest.build(),
        () -> {
          published.forEach(run -> run.file().release());
          published = listed;
          savedCoverage = coverage;
          filledOnDisk = filled && manifest.getFilled();
          committing = false;
          checkRoom();
          if (unwrittenRows >= COMMIT_ROWS) {
            commit();
          } else if (changed) {
            setTimer();
          }
        });
  }

  @Override
  public void find(List<Key> ids, Consumer<List<ChargeRecord>> done) {
    runs.keepFilters();
    reads.listener.searchedIndex(ids.size());
    if (isCold()) {
      long owedNanos = Math.max(0, coldReadsPaidNanos - loop.nanos());
      double expectedReads = ids.size() * Search.falseMatches(runs.all());
      coldReadsPaidNanos = loop.nanos() + owedNanos + (long) (expectedReads * NANOS_PER_COLD_READ);
    }
    reader(ranges).find(ids, reads, done);
  }

  @Override
  public void scan(int wanted, Positions floors, long from, int records, Consumer<Page> done) {
    reader(wanted).scan(floors, from, records, done);
  }

  @Override
  public void scanRepeated(Positions floors, long from, Consumer<Page> done) {
    runs.keepFilters();
    reader(ranges).scanRepeated(floors, from, reads, done);
  }

  private IndexReader reader(int scanned) {
    return new IndexReader(folder, runs, tables, scanned);
  }

  public List<RecordRun> runs() {
    return runs.all();
  }

  public double readsPerSecond() {
    return runs.readsPerSecond();
  }

  public Growth growth(long keptSeconds) {
    return runs.growth(keptSeconds);
  }

  /** How many records take up room. */
  public long size() {
    return unwrittenRows + runs.all().stream().mapToLong(run -> run.bounds().rows()).sum();
  }

  /** What its merges have yet to write. */
  public long mergingBytes() {
    return folder.promisedBytes();
  }

  public long unwrittenBytes() {
    return (long) unwrittenRows * DISK_BYTES_PER_RECORD;
  }
}
