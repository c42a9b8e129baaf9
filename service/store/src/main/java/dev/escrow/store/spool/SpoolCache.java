package dev.escrow.store.spool;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.base.Decoder;
import dev.escrow.base.MalformedException;
import dev.escrow.store.file.FrameFile;
import dev.escrow.store.file.Workspace;
import dev.escrow.store.spool.SpillingSpool.Span;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of a {@link SpillingSpool} that have been read back from the disk. Readers go through
 * a spool in order, each at its own place, so the cache reads ahead of each in the background. It
 * evicts the blocks that a reader has passed, and then the least recently used. It empties itself
 * once nobody reads.
 */
final class SpoolCache {
  /** About 6 MiB, which serves eight readers that are far apart. */
  private static final int MAX_BLOCKS = 96;

  private static final int BLOCKS_PER_READ = 8;

  /** The next read starts once a reader has fewer than this many blocks ahead of it. */
  private static final int BLOCKS_AHEAD = 4;

  private static final long IDLE_NANOS = SECONDS.toNanos(10);

  /** Consecutive records. */
  record Block(long start, List<byte[]> records) {
    static final Block NONE = new Block(0, List.of());

    boolean holds(long number) {
      return number >= start && number < end();
    }

    long end() {
      return start + records.size();
    }

    byte[] get(long number) {
      return records.get((int) (number - start));
    }
  }

  private final Workspace workspace;
  private final LongFunction<@Nullable Span> spanOf;
  private final List<Block> leastRecentFirst = new ArrayList<>();
  private final Set<Span> beingRead = new HashSet<>();
  private Block lastUsed = Block.NONE;
  private boolean watchesForIdleness;
  private boolean wasUsed;

  /**
   * @param spanOf gives the span that has a record, or null if the record is not kept on the disk
   */
  SpoolCache(Workspace workspace, LongFunction<@Nullable Span> spanOf) {
    this.workspace = workspace;
    this.spanOf = spanOf;
  }

  /** Makes the loop wait for the disk if the record is not cached. */
  byte[] read(Span span, long number) {
    Block block = find(number);
    if (block == null) {
      try {
        block = readBlocks(span.file(), span, number, 1).getFirst();
      } catch (MalformedException damage) {
        throw workspace.fatal(damage);
      }
    }
    return use(block, number);
  }

  /** If the record is not cached, this starts to read it and returns null. */
  byte @Nullable [] readWithoutWaiting(long number) {
    Block block = find(number);
    if (block == null) {
      fetch(number, BLOCKS_PER_READ);
      return null;
    }
    return use(block, number);
  }

  void dropBefore(long number) {
    leastRecentFirst.removeIf(block -> block.end() <= number);
  }

  private @Nullable Block find(long number) {
    for (int i = leastRecentFirst.size() - 1; i >= 0; i--) {
      if (leastRecentFirst.get(i).holds(number)) {
        return leastRecentFirst.get(i);
      }
    }
    return null;
  }

  @SuppressWarnings("ReferenceEquality")
  private byte[] use(Block block, long number) {
    wasUsed = true;
    if (block != lastUsed) {
      lastUsed = block;
      demote(find(block.start() - 1));
      keep(block);
      readAheadOf(block);
    }
    return block.get(number);
  }

  private void demote(@Nullable Block passed) {
    if (passed != null) {
      leastRecentFirst.removeIf(other -> other.start() == passed.start());
      leastRecentFirst.addFirst(passed);
    }
  }

  private void keep(Block block) {
    leastRecentFirst.removeIf(other -> other.start() == block.start());
    leastRecentFirst.add(block);
    if (leastRecentFirst.size() > MAX_BLOCKS) {
      leastRecentFirst.removeFirst();
    }
    if (!watchesForIdleness) {
      watchesForIdleness = true;
      workspace.loop().schedule(IDLE_NANOS, this::emptyIfIdle);
    }
  }

  private void emptyIfIdle() {
    watchesForIdleness = wasUsed;
    if (wasUsed) {
      wasUsed = false;
      workspace.loop().schedule(IDLE_NANOS, this::emptyIfIdle);
    } else {
      leastRecentFirst.clear();
    }
  }

  private void readAheadOf(Block block) {
    long next = block.end();
    for (int cached = 0; cached < BLOCKS_AHEAD; cached++) {
      Block ahead = find(next);
      if (ahead == null) {
        fetch(next, BLOCKS_PER_READ);
        return;
      }
      next = ahead.end();
    }
  }

  /** Reads so many blocks in the background, from the one that holds the record. */
  private void fetch(long number, int wanted) {
    Span span = spanOf.apply(number);
    if (wanted == 0 || span == null || !beingRead.add(span)) {
      return;
    }
    FrameFile own = span.file().reopened();
    workspace.read(
        () -> {
          try {
            return readBlocks(own, span, number, wanted);
          } finally {
            own.close();
          }
        },
        blocks -> {
          beingRead.remove(span);
          blocks.forEach(this::keep);
          fetch(blocks.getLast().end(), wanted - blocks.size());
        });
  }

  /** The block that holds the record, and those that follow it in the span, up to so many. */
  static List<Block> readBlocks(FrameFile file, Span span, long number, int most) {
    var index = new Decoder(file.read(span.indexPosition()));
    List<Block> blocks = new ArrayList<>();
    for (long first = span.start(); first < span.end() && blocks.size() < most; ) {
      long position = index.count();
      int count = index.below(Integer.MAX_VALUE);
      if (first + count > number) {
        var in = new Decoder(file.read(position));
        List<byte[]> records = new ArrayList<>();
        while (records.size() < count) {
          records.add(in.blob());
        }
        blocks.add(new Block(first, records));
      }
      first += count;
    }
    return blocks;
  }
}
