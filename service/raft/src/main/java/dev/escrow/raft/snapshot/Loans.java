package dev.escrow.raft.snapshot;

import dev.escrow.raft.snapshot.Checkpoints.Checkpoint;
import dev.escrow.raft.wal.Segments;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The checkpoints and the log that a node keeps for the peers that are copying them. */
final class Loans {
  private static final int LOAN_TICKS = 200;

  /** A loan keeps at most as much log as its checkpoint weighs, and this many intervals more. */
  private static final int LOAN_INTERVALS = 8;

  /** What is kept for a peer: a checkpoint, and the log after what it has copied so far. */
  private record Loan(Checkpoint checkpoint, long afterIndex, long untilTick) {}

  private final Segments segments;
  private final long intervalBytes;
  private final Map<Integer, Loan> byPeer = new TreeMap<>();
  private long ticks;

  Loans(Segments segments, long intervalBytes) {
    this.segments = segments;
    this.intervalBytes = intervalBytes;
  }

  /** Returns whether any loan has ended. */
  boolean tick() {
    ticks++;
    return byPeer.values().removeIf(loan -> loan.untilTick() < ticks || isOutgrown(loan));
  }

  /** A peer that copies slower than the log grows would otherwise fill this node's disk. */
  private boolean isOutgrown(Loan loan) {
    long allowedBytes = loan.checkpoint().manifest().bytes() + LOAN_INTERVALS * intervalBytes;
    return segments.bytesAfter(loan.afterIndex()) > allowedBytes;
  }

  void lend(int peer, Checkpoint checkpoint) {
    byPeer.put(peer, new Loan(checkpoint, checkpoint.index(), ticks + LOAN_TICKS));
  }

  /** Extends the peer's loan, if it has one, and notes that it has the log through the index. */
  @Nullable Checkpoint renew(int peer, long copiedIndex) {
    Loan loan =
        byPeer.computeIfPresent(
            peer,
            (_, old) ->
                new Loan(
                    old.checkpoint(), Math.max(old.afterIndex(), copiedIndex), ticks + LOAN_TICKS));
    return loan == null ? null : loan.checkpoint();
  }

  /** Returns whether the peer had a loan. */
  boolean end(int peer) {
    return byPeer.remove(peer) != null;
  }

  void endAll() {
    byPeer.clear();
  }

  List<Long> checkpointNumbers() {
    return byPeer.values().stream().map(loan -> loan.checkpoint().number()).toList();
  }

  /** The index through which every borrower has the log. */
  long copiedIndex() {
    return byPeer.values().stream().mapToLong(Loan::afterIndex).min().orElse(Long.MAX_VALUE);
  }
}
