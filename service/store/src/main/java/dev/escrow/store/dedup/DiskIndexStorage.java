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
import dev.escrow.ledger.dedup.SealedBatch;
import dev.escrow.ledger.dedup.StreamMark;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.IndexManifestProto;
import dev.escrow.store.file.FrameFile;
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
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An {@link IndexStorage} on a node's disk: a log-structured merge tree that is no part of any
 * checkpoint. All calls are on the loop.
 *
 * <p>The payers' streams are its write-ahead log. New records gather in tables, and each second a
 * <em>commit</em> writes them as runs and publishes a manifest. The manifest has the cursors from
 * when the commit began, so a crash only makes the node fetch its last second again.
 *
 * <p>A commit appends sealed batches to their {@link Block}s in the same way. While blocks are
 * being opened, the room that their runs will take is kept free.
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

  /** The same for sealed batches. */
  private static final int COMMIT_BYTES = 4 << 20;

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
  private final List<Runnable> awaitingCommit = new ArrayList<>();
  private final List<Block> openedSinceManifest = new ArrayList<>();
  private final int[] checksums = new int[Topology.MAX_SITES];
  private IndexFolder folder;
  private RecordRuns runs;

  private Blocks blocks;
  private BlockOpener opener;
  private BlockScans blockScans;

  /** The files in the durable manifest, which is a user of them. */
  private List<FrameFile> published;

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
  private long rowsSinceCommit;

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
    awaitingCommit.clear();
    openedSinceManifest.clear();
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
    published =
        Stream.concat(saved.runs().stream().map(RecordRun::file), saved.blocks().stream()).toList();
    published.forEach(FrameFile::retain);
    runs = new RecordRuns(folder, filters, this::noteChange);
    runs.add(saved.runs());
    blocks = new Blocks(folder, saved);
    opener = new BlockOpener(blocks, runs, this::addOpened, this::onOpened);
    blockScans = new BlockScans();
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
    if (diskIsFull || opener.lacksRoom() || runs.isCongested()) {
      setTimer(); // Nothing else would notice that the disk has room again.
      return false;
    }
    return unwrittenRows < MAX_UNWRITTEN_ROWS
        && blocks.waitingBytes() < 2 * COMMIT_BYTES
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
    noteAdded(records.size());
  }

  private void noteAdded(int rows) {
    rowsSinceCommit += rows;
    rowsUntilCheck -= rows;
    if (rowsUntilCheck <= 0) {
      checkRoom();
    }
    noteChange();
    if (isCommitUrgent() && !committing) {
      commit();
    }
  }

  private boolean isCommitUrgent() {
    return unwrittenRows >= COMMIT_ROWS
        || blocks.waitingBytes() >= COMMIT_BYTES
        || !awaitingCommit.isEmpty();
  }

  @Override
  public boolean seal(SealedBatch batch, long held) {
    if (!blocks.add(batch, held, opener.opening() != Opening.NEVER)) {
      return false;
    }
    if (batch.size() > 0) {
      noteAdded(batch.size());
    }
    return true;
  }

  @Override
  public long sealedRecords() {
    return blocks.records();
  }

  @Override
  public boolean hasEndedBlocks() {
    return blocks.all().stream().anyMatch(Block::hasEnded);
  }

  @Override
  public void setOpening(Opening opening) {
    opener.setOpening(opening);
  }

  @Override
  public void openAll(Runnable done) {
    List<Block> ended = blocks.end(_ -> true);
    if (ended.stream().anyMatch(Block::hasWaiting)) {
      afterCommit(() -> {});
    }
    opener.await(ended, done);
  }

  private void afterCommit(Runnable task) {
    awaitingCommit.add(task);
    if (!committing) {
      commit();
    }
  }

  private void onOpened(Block block) {
    openedSinceManifest.add(block);
    noteChange();
  }

  private void addOpened(RecordRun run) {
    highestGeneration = Math.max(highestGeneration, run.generation());
    highestTick = Math.max(highestTick, run.bounds().lastTick());
    reads.listener.indexed((int) run.bounds().rows());
    runs.add(List.of(run));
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
      if (opener.remove(block -> block.generation() <= generation)) {
        noteChange();
      }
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
    long newest =
        blocks.all().stream()
            .mapToLong(Block::generation)
            .reduce(runs.newestGeneration(), Math::max);
    List<Block> shed = blocks.all().stream().filter(block -> block.generation() == newest).toList();
    Positions limits =
        Positions.byPayer(payer -> (payers >> payer & 1) != 0 ? Long.MAX_VALUE : Position.START);
    if (newest < 0
        || committing
        || !tables.isEmpty()
        || !opener.isIdle()
        || shed.stream().anyMatch(block -> block.exceeds(limits))
        || !runs.shed(newest, limits)) {
      return false;
    }
    lower(payers, Position.of(newest, 0));
    shed.forEach(block -> lower(1 << block.payer(), block.after()));
    opener.remove(shed::contains);
    commit();
    return true;
  }

  private void lower(int payers, long position) {
    cursors = cursors.lowered(payers, position);
    covered = covered.map(positions -> positions.lowered(payers, position));
    Arrays.fill(checksums, StreamMark.UNKNOWN);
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
    opener.advance();
  }

  private void commit() {
    committing = true;
    changed = false;
    List<Runnable> awaiting = List.copyOf(awaitingCommit);
    awaitingCommit.clear();
    runs.noteArrivals(rowsSinceCommit);
    rowsSinceCommit = 0;
    open.clear();
    IndexManifestProto.Builder manifest =
        IndexManifestProto.newBuilder()
            .setRanges(ranges)
            .addAllCursors(cursors.toList())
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
    blocks.write(
        () -> {
          opener.advance();
          writeEach(byGeneration.values().iterator(), () -> publish(manifest, coverage, awaiting));
        });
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

  private void publish(
      IndexManifestProto.Builder manifest, Coverage coverage, List<Runnable> awaiting) {
    List<Block> opened = List.copyOf(openedSinceManifest);
    manifest.setHighestGeneration(highestGeneration).setHighestTick(highestTick);
    List<FrameFile> listed = new ArrayList<>();
    for (RecordRun run : runs.all()) {
      listed.add(run.file());
      manifest.addRuns(run.toProto());
    }
    for (Block block : blocks.all()) {
      if (block.synced().getBytes() > 0) {
        listed.add(block.file);
        manifest.addBlocks(block.synced());
      }
    }
    listed.forEach(FrameFile::retain);
    folder.publish(
        manifest.build(),
        () -> {
          published.forEach(FrameFile::release);
          published = listed;
          openedSinceManifest.removeAll(opened);
          savedCoverage = coverage;
          filledOnDisk = filled && manifest.getFilled();
          committing = false;
          checkRoom();
          if (isCommitUrgent()) {
            commit();
          } else if (changed) {
            setTimer();
          }
          awaiting.forEach(Runnable::run);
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
    if (!BlockScans.includes(from)) {
      reader(wanted).scan(floors, from % BlockScans.END, records, done);
      return;
    }
    List<Block> passing = blocks.end(block -> block.exceeds(floors));
    // A crash must not turn runs back into a block that the scan has passed over.
    if (!passing.stream().allMatch(Block::isComplete)
        || openedSinceManifest.stream().anyMatch(block -> block.exceeds(floors))) {
      afterCommit(() -> scan(wanted, floors, from, records, done));
    } else if (passing.isEmpty()) {
      reader(wanted).scan(floors, 0, records, done);
    } else {
      blockScans.read(passing, wanted, floors, from, records, done);
    }
  }

  @Override
  public void scanRepeated(Positions floors, long from, Consumer<Page> done) {
    runs.keepFilters();
    runs.deferMerges();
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
    return runs.growth(keptSeconds, blocks);
  }

  /** How many records take up room. */
  public long size() {
    return unwrittenRows
        + blocks.records()
        + runs.all().stream().mapToLong(run -> run.bounds().rows()).sum();
  }

  /** What its merges have yet to write. */
  public long mergingBytes() {
    return folder.promisedBytes();
  }

  /** What its blocks take on the disk. */
  public long sealedBytes() {
    return blocks.bytes();
  }

  /** What its tables will add to the disk, and the blocks that are to be opened. */
  public long unwrittenBytes() {
    return (long) unwrittenRows * DISK_BYTES_PER_RECORD + blocks.promisedBytes();
  }
}
