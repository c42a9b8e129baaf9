package dev.escrow.raft.replication;

import dev.escrow.raft.model.Entry;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.wire.Message.Append;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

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

  private final TreeMap<Long, Entry> byIndex = new TreeMap<>();
  private int leaderTerm;
  private long commitIndex;
  private long bytes;

  /** Keeps entries that did not fit the log. The oldest make room, since a resend covers those. */
  void keep(Append append) {
    enter(append.term());
    commitIndex = Math.max(commitIndex, append.commitIndex());
    for (Entry entry : append.batch().entries()) {
      bytes += byIndex.put(entry.index(), entry) == null ? entry.bytes() : 0;
    }
    while (bytes > MAX_BYTES) {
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
    for (Entry next; (next = byIndex.get(entries.getLast().index() + 1)) != null; ) {
      entries.add(next);
    }
    return new Append(
        append.term(),
        Math.max(commitIndex, append.commitIndex()),
        append.leaderNanos(),
        new EntryBatch(batch.previous(), entries));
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
    bytes -= byIndex.pollFirstEntry().getValue().bytes();
  }
}
