package dev.escrow.raft.shared;

import static dev.escrow.base.Invariants.check;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.host.Host;
import dev.escrow.raft.model.Manifest;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.shared.Item.Floor;
import dev.escrow.raft.shared.Item.OfVault;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Fold} as it is now, and as it was at a few <em>marks</em> on the way. Raft trims its
 * log by the fold's checkpoint and copies that to other nodes, so only a mark that the floor has
 * passed is ever saved. Rule 17.
 */
final class FoldedLog {
  private static final int MARKS_PER_INTERVAL = 32;

  /** So even a quiet site's log is replaced, once its parts have refreshed their checkpoints. */
  private static final long MARK_EVERY_NANOS = MILLISECONDS.toNanos(600_000);

  private record Mark(Manifest point, byte[] fold) {}

  private final Host host;
  private final int parts;
  private final long markEveryBytes;
  private final NavigableMap<Long, Mark> marks = new TreeMap<>();
  private Fold fold;
  private long unmarkedBytes;
  private long markedNanos;

  // What the next checkpoint saves: the last mark that may be saved, or what was restored.
  private @Nullable Manifest savablePoint;
  private long savableIndex;
  private byte[] savableFold = {};

  FoldedLog(Host host, int parts, long intervalBytes) {
    this.host = host;
    this.parts = parts;
    markEveryBytes = intervalBytes / MARKS_PER_INTERVAL;
    fold = new Fold(parts);
  }

  Fold fold() {
    return fold;
  }

  /** Takes the entry that the replica has just committed, and returns its items that count. */
  List<Item> apply(byte[] entry, Replica replica) {
    List<Item> counted = fold.apply(entry);
    if (callsForMark(counted)) {
      unmarkedBytes += entry.length;
      if (unmarkedBytes >= markEveryBytes
          || host.loop().nanos() - markedNanos >= MARK_EVERY_NANOS) {
        marks.put(replica.committed().index(), new Mark(replica.committedPoint(), encoded()));
        unmarkedBytes = 0;
        markedNanos = host.loop().nanos();
      }
    }
    return counted;
  }

  /** A floor or a seal must not make the mark that calls for the next one. */
  private static boolean callsForMark(List<Item> counted) {
    for (Item item : counted) {
      if (!(item instanceof Floor || item instanceof OfVault)) {
        return true;
      }
    }
    return false;
  }

  private byte[] encoded() {
    Encoder out = new Encoder();
    fold.write(out);
    return out.take();
  }

  boolean hasMarkAfter(long index) {
    return marks.higherKey(index) != null;
  }

  /** About how much log there is after an index that the floor has not passed. */
  int intervalsAfter(long index) {
    return marks.tailMap(index, false).size() / MARKS_PER_INTERVAL;
  }

  boolean hasMarkWithin(long afterIndex, long throughIndex) {
    Long next = marks.higherKey(afterIndex);
    return next != null && next <= throughIndex;
  }

  /**
   * Chooses what the next checkpoint saves.
   *
   * @param neededAfter this node's own parts would need the log after this index if it restarted
   */
  Manifest chooseSavable(Manifest saved, long neededAfter) {
    NavigableMap<Long, Mark> passed = marks.headMap(Math.min(fold.floor(), neededAfter), true);
    if (!passed.isEmpty()) {
      savableIndex = passed.lastKey();
      savablePoint = passed.lastEntry().getValue().point();
      savableFold = passed.lastEntry().getValue().fold();
      passed.clear();
    }
    return savablePoint == null ? saved : savablePoint;
  }

  void save(String folder, Runnable done) {
    long index = savableIndex;
    byte[] bytes = savableFold;
    StateFile.save(host, folder, out -> out.count(parts).count(index).blob(bytes), done);
  }

  /** Returns the index after which the log goes on. */
  long restore(@Nullable String folder) {
    marks.clear();
    unmarkedBytes = 0;
    markedNanos = host.loop().nanos();
    fold = new Fold(parts);
    savablePoint = null;
    savableIndex = Position.ORIGIN.index();
    if (folder != null) {
      Decoder in = StateFile.open(host.disk(), folder);
      check(in.count() == parts, "a site keeps the number of parts with which it was founded");
      savableIndex = in.count();
      fold = Fold.read(new Decoder(in.blob()), parts);
    }
    savableFold = encoded();
    return savableIndex;
  }
}
