package dev.escrow.store.dedup;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.escrow.ledger.dedup.IndexStorage.Opening;
import dev.escrow.ledger.model.ChargeRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns complete {@link Block}s into runs, off the loop. A block goes only once all of its runs are
 * written, so a crash may repeat records, but loses none.
 */
final class BlockOpener {
  /** So many records become one run, and take 16 MB until then. */
  static final int RUN_RECORDS = 1 << 18;

  /** Each waits for the disk most of the time, and a node has two background threads. */
  private static final int MOST_AT_ONCE = 4;

  /** Someone waits until these blocks have gone. */
  private record Wait(Set<Block> left, Runnable done) {}

  private final Blocks blocks;
  private final RecordRuns runs;
  private final Consumer<RecordRun> onRun;
  private final Consumer<Block> onOpened;
  private final List<Wait> waits = new ArrayList<>();
  private final Set<Block> underWay = new HashSet<>();
  private Opening opening = Opening.NEVER;
  private boolean lacksRoom;

  /**
   * @param onRun takes each new run
   * @param onOpened is told of each block whose runs are all there
   */
  BlockOpener(Blocks blocks, RecordRuns runs, Consumer<RecordRun> onRun, Consumer<Block> onOpened) {
    this.blocks = blocks;
    this.runs = runs;
    this.onRun = onRun;
    this.onOpened = onOpened;
  }

  Opening opening() {
    return opening;
  }

  void setOpening(Opening next) {
    if (opening != next) {
      opening = next;
      advance();
    }
  }

  boolean isIdle() {
    return underWay.isEmpty();
  }

  /** Whether a block is due, and the disk has no room for its runs. */
  boolean lacksRoom() {
    return lacksRoom;
  }

  /** Runs {@code done} once these blocks, which have ended, are open or forgotten. */
  void await(List<Block> awaited, Runnable done) {
    waits.add(new Wait(new HashSet<>(awaited), done));
    advance();
  }

  /**
   * Drops the chosen blocks, and tells whether there were any. One that is being opened may still
   * add its runs.
   */
  boolean remove(Predicate<Block> chosen) {
    boolean any = blocks.remove(chosen);
    waits.forEach(wait -> wait.left.removeIf(chosen));
    advance();
    return any;
  }

  /** Ends the waits that are over, and begins on the blocks that are due. */
  void advance() {
    for (Block block = next(); block != null; block = next()) {
      underWay.add(block);
      block.file.retain();
      readRun(block, new BlockReader(block));
    }
    List<Wait> over = waits.stream().filter(wait -> wait.left.isEmpty()).toList();
    waits.removeIf(wait -> wait.left.isEmpty());
    over.forEach(wait -> wait.done.run());
  }

  /** Awaited blocks go first, and then the newest, since the oldest may expire meanwhile. */
  private @Nullable Block next() {
    int most =
        switch (opening) {
          case NEVER -> 0;
          case AT_LEISURE -> 1;
          case AT_ONCE -> MOST_AT_ONCE;
        };
    lacksRoom = false;
    if (underWay.size() >= most || runs.awaitMerges()) {
      return null;
    }
    Block next =
        blocks.all().reversed().stream()
            .filter(block -> block.isComplete() && !underWay.contains(block))
            .max(comparing(Block::hasRoom).thenComparing(this::isAwaited))
            .orElse(null);
    lacksRoom = next != null && !blocks.findRoom(next);
    return lacksRoom ? null : next;
  }

  private boolean isAwaited(Block block) {
    return waits.stream().anyMatch(wait -> wait.left.contains(block));
  }

  private void readRun(Block block, BlockReader reader) {
    // A chain's last few records are not left to make a run of their own.
    read(
        block,
        reader,
        new ArrayList<>(),
        reader.records() + RUN_RECORDS + BlockReader.STEP_RECORDS);
  }

  private void read(Block block, BlockReader reader, List<RecordTable> tables, long end) {
    if (reader.hasMore() && reader.records() < end) {
      reader.step(
          0, record -> add(record, tables), () -> false, () -> read(block, reader, tables, end));
    } else {
      var groups =
          tables.stream().collect(groupingBy(RecordTable::generation, TreeMap::new, toList()));
      write(block, reader, groups.values().iterator());
    }
  }

  private static void add(ChargeRecord record, List<RecordTable> tables) {
    if (tables.isEmpty() || !tables.getLast().takes(record)) {
      tables.add(new RecordTable(record.generation()));
    }
    tables.getLast().add(record);
  }

  private void write(Block block, BlockReader reader, Iterator<List<RecordTable>> groups) {
    if (groups.hasNext()) {
      runs.writeOpened(
          groups.next(),
          () -> opening == Opening.AT_ONCE,
          run -> {
            onRun.accept(run);
            write(block, reader, groups);
          });
    } else if (reader.hasMore()) {
      readRun(block, reader);
    } else {
      underWay.remove(block);
      block.file.release();
      onOpened.accept(block);
      remove(block::equals);
    }
  }
}
