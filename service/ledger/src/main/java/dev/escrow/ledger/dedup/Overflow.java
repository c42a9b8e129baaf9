package dev.escrow.ledger.dedup;

import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.Topology;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One pass of a full index over the records for which it has no room, as in a block nested-loop
 * join. Each is compared with what is stored, and is then dropped. The watermarks do not move.
 *
 * <p>Once the pass has gone a whole window beyond a stored generation, and the log has its matches,
 * nothing more can match that generation. Its records may then be evicted, which makes room for the
 * next part of the backlog. A pass proves this only for records that were stored before it began,
 * so it ends as soon as the index stores anything. See journal/evicting-from-a-full-index.md.
 */
final class Overflow {
  /** The pass has been read beyond this generation's window by the lookups before this number. */
  private record Goal(long generation, long lookups) {}

  private final Matcher matcher;
  private final StreamMark[] cursors = new StreamMark[Topology.MAX_SITES];
  private @Nullable Goal goal;
  private long comparedGeneration = -1;

  Overflow(Matcher matcher, IndexStorage storage) {
    this.matcher = matcher;
    Arrays.setAll(cursors, storage::cursor);
  }

  StreamMark cursor(int payer) {
    return cursors[payer];
  }

  /** Takes a batch that begins at or before the cursor. */
  void take(StreamBatch batch) {
    StreamMark cursor = cursors[batch.payer()];
    matcher.compareWithStored(batch.recordsAfter(cursor.position()));
    cursors[batch.payer()] = cursor.orLater(batch.end());
  }

  /** The last generation whose stored records have no match that the log lacks, and never will. */
  long evictable(int members) {
    noteIfReached();
    if (goal == null && matcher.watchesEveryAsk()) {
      goal = new Goal(lowestGeneration(members) - 1 - ChargeRecord.WINDOW, matcher.lookups());
      noteIfReached();
    }
    return Math.min(comparedGeneration, matcher.earliestUnloggedGeneration() - 1);
  }

  private void noteIfReached() {
    if (goal != null && matcher.hasFinished(goal.lookups)) {
      comparedGeneration = goal.generation;
      goal = null;
    }
  }

  private long lowestGeneration(int members) {
    long lowest = Long.MAX_VALUE;
    for (int rest = members; rest != 0; rest &= rest - 1) {
      lowest = Math.min(lowest, cursors[Integer.numberOfTrailingZeros(rest)].position());
    }
    return Position.generation(lowest);
  }
}
