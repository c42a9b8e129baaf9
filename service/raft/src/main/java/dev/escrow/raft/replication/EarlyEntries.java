package dev.escrow.raft.replication;

import dev.escrow.raft.model.Entry;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.wire.Message.Append;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A follower's reorder buffer. Entries that come through one relay can overtake those that come
 * through another, and the leader would have to send them again if they were dropped.
 *
 * <p>It holds only what one term's leader has sent. That leader never changes its log, so entries
 * with consecutive indexes are a piece of that log, whichever messages brought them.
 */
final class EarlyEntries {
  /** About half a second of the busiest site's log. */
  static final long MAX_BYTES = 2 << 20;

  /** A second of the busiest shared log, whose {@link Stragglers} keep entries while they copy. */
  static final long MAX_SHARED_BYTES = 16 << 20;

  private record Kept(Position previous, Entry entry) {}

  private final long maxBytes;
  private final TreeMap<Long, Kept> byIndex = new TreeMap<>();
  private int leaderTerm;
  private long commitIndex;
  private long bytes;

  EarlyEntries(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Keeps entries that did not fit the log. The oldest make room, since a resend covers those. */
  void keep(Append append) {
    enter(append.term());
    commitIndex = Math.max(commitIndex, append.commitIndex());
    Position previous = append.batch().previous();
    for (Entry entry : append.batch().entries()) {
      bytes += byIndex.put(entry.index(), new Kept(previous, entry)) == null ? entry.bytes() : 0;
      previous = entry.position();
    }
    while (bytes > maxBytes) {
      removeFirst();
    }
  }

  /**
   * Adds the kept entries that continue the append's without a gap. They bring the commit that came
   * with them, since a change of members may only follow the commit of the last.
   */
  Append extend(Append append) {
    enter(append.term());
    EntryBatch batch = append.batch();
    if (batch.isEmpty() || byIndex.isEmpty()) {
      return append;
    }
    List<Entry> entries = new ArrayList<>(batch.entries());
    for (Kept next; (next = byIndex.get(entries.getLast().index() + 1)) != null; ) {
      entries.add(next.entry);
    }
    return new Append(
        append.term(),
        Math.max(commitIndex, append.commitIndex()),
        append.leaderNanos(),
        new EntryBatch(batch.previous(), entries));
  }

  /**
   * Puts the kept entries before the append's, if they bridge the whole way from an entry that the
   * log has. A copy from a peer can have brought the log that far.
   */
  Append bridge(Append append, Predicate<Position> isInLog) {
    enter(append.term());
    var entries = new ArrayDeque<>(append.batch().entries());
    Position previous = append.batch().previous();
    while (!isInLog.test(previous)) {
      Kept kept = byIndex.get(previous.index());
      if (kept == null) {
        return append;
      }
      entries.addFirst(kept.entry);
      previous = kept.previous;
    }
    return new Append(
        append.term(),
        append.commitIndex(),
        append.leaderNanos(),
        new EntryBatch(previous, List.copyOf(entries)));
  }

  void forgetThrough(long index) {
    while (!byIndex.isEmpty() && byIndex.firstKey() <= index) {
      removeFirst();
    }
  }

  private void enter(int term) {
    if (term != leaderTerm) {
      leaderTerm = term;
      commitIndex = 0;
      forgetThrough(Long.MAX_VALUE);
    }
  }

  private void removeFirst() {
    bytes -= byIndex.pollFirstEntry().getValue().entry.bytes();
  }
}
