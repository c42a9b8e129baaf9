package dev.escrow.raft.replication;

import dev.escrow.host.Loop;
import dev.escrow.raft.model.Entry;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.wire.Message.Append;
import dev.escrow.raft.wire.Peers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets the two followers of a site of three take turns. A commit needs only one of them, so in a
 * steady stream each is sent every second entry at once, together with the one before. That halves
 * their packets and syncs, and leaves each a whole gap in which to apply.
 *
 * <p>One entry at most is <i>withheld</i>, from one follower. It goes as soon as its commit is
 * overdue, so a stall of the other follower or of the leader's own disk costs little. What counts
 * as a commit does not change. See journal/followers-take-turns.md.
 */
final class Turns {
  /** Entries that are further apart are no stream, and a follower would wait long for the next. */
  private static final long STREAM_GAP_NANOS = 16_000_000;

  /** A larger entry takes longer to send and sync than a packet's fixed cost is worth. */
  private static final int MOST_BYTES = 64 << 10;

  /** A follower that has had entries so lately needs no heartbeat. */
  private static final long FRESH_NANOS = 10_000_000;

  /** A stream begins turns after so many entries. */
  private static final int WARY_ENTRIES = 64;

  // If more than one turn in so many is overdue, until the debt is so high, they pause for so long.
  private static final int TURNS_PER_OVERDUE = 3;
  private static final int MOST_DEBT = 48;
  private static final int PAUSED_ENTRIES = 256;

  // A commit is overdue after two and a half quick ones, which are taken to last within these.
  private static final long QUICKEST_NANOS = 400_000;
  private static final long SLOWEST_NANOS = 2_400_000;

  private record Withheld(int node, EntryBatch batch) {}

  private final Peers peers;
  private final Replica replica;
  private final Followers followers;
  private final Loop loop;
  private final StateMachine machine;
  private @Nullable Withheld withheld;

  /** The last entry that was offered, and when. */
  private Position offered = Position.ORIGIN;

  private long offeredNanos;
  private boolean isTimed;

  /** About two fifths of the commits take less. */
  private long quickCommitNanos = QUICKEST_NANOS;

  private int waryEntries = WARY_ENTRIES;
  private int overdueDebt;

  Turns(Peers peers, Replica replica, Followers followers, Loop loop, StateMachine machine) {
    this.peers = peers;
    this.replica = replica;
    this.followers = followers;
    this.loop = loop;
    this.machine = machine;
    offeredNanos = loop.nanos() - STREAM_GAP_NANOS;
  }

  /** Whether both followers are about to be sent entries, which other messages can accompany. */
  boolean areOn() {
    return waryEntries == 0 && loop.nanos() - offeredNanos < STREAM_GAP_NANOS;
  }

  /**
   * Sends a new entry, unless it returns false. Nothing is withheld then.
   *
   * @param mayWait whether a follower can do without it, and without its news of commits
   */
  boolean send(Append append, boolean mayWait) {
    if (replica.members().size() != 3) {
      release();
      waryEntries = WARY_ENTRIES;
      return false;
    }
    if (mayWait) {
      noteOffer(append);
    }
    if (!areOn() && withheld == null) {
      return false;
    }
    List<Integer> nodes = followers.members(followers::streaming);
    Withheld earlier = withheld;
    withheld = null;
    if (mayWait && areOn() && suits(append, nodes)) {
      int next = earlier == null ? nodes.getFirst() : earlier.node;
      int spared = nodes.get(1 - nodes.indexOf(next));
      if (hasAllBefore(next, earlier == null ? append.batch() : earlier.batch)) {
        withhold(new Withheld(spared, append.batch()));
        nodes = List.of(next);
      }
    }
    for (int node : nodes) {
      sendTo(node, earlier != null && earlier.node == node ? joined(earlier, append) : append);
    }
    return true;
  }

  private void noteOffer(Append append) {
    boolean isStream = append.leaderNanos() - offeredNanos < STREAM_GAP_NANOS;
    if (isStream) {
      waryEntries = Math.max(0, waryEntries - 1);
    } else if (waryEntries < WARY_ENTRIES) {
      waryEntries += 2;
    }
    offered = append.batch().last();
    offeredNanos = append.leaderNanos();
    isTimed = true;
  }

  /** The leader's own disk must be ready to make the majority, and no other entry be in flight. */
  private boolean suits(Append append, List<Integer> nodes) {
    long previous = append.batch().previous().index();
    return nodes.size() == 2
        && followers.healthy(nodes.getFirst())
        && followers.healthy(nodes.getLast())
        && append.commitIndex() == previous
        && replica.syncedIndex() == previous
        && append.batch().bytes() <= MOST_BYTES;
  }

  private boolean hasAllBefore(int node, EntryBatch batch) {
    return followers.countedIndex(node) >= batch.previous().index();
  }

  private static Append joined(Withheld earlier, Append append) {
    List<Entry> entries = new ArrayList<>(earlier.batch.entries());
    entries.addAll(append.batch().entries());
    var batch = new EntryBatch(earlier.batch.previous(), entries);
    return new Append(append.term(), append.commitIndex(), append.leaderNanos(), batch);
  }

  private void withhold(Withheld entry) {
    withheld = entry;
    overdueDebt = Math.max(0, overdueDebt - 1);
    loop.schedule(quickCommitNanos * 5 / 2, () -> releaseIfOverdue(entry.batch.last()));
  }

  private void releaseIfOverdue(Position entry) {
    if (withheld != null && entry.equals(offered) && isTimed) {
      release();
      overdueDebt += TURNS_PER_OVERDUE;
      if (overdueDebt >= MOST_DEBT) {
        overdueDebt = 0;
        waryEntries = PAUSED_ENTRIES;
      }
    }
  }

  /** A majority has synced the log so far. */
  void committed(long index) {
    if (isTimed && index >= offered.index()) {
      isTimed = false;
      long step = quickCommitNanos / 100;
      quickCommitNanos += loop.nanos() - offeredNanos > quickCommitNanos ? 2 * step : -3 * step;
      quickCommitNanos = Math.clamp(quickCommitNanos, QUICKEST_NANOS, SLOWEST_NANOS);
    }
  }

  /** Sends what is withheld, if anything. */
  void release() {
    if (withheld != null) {
      EntryBatch batch = withheld.batch;
      int node = withheld.node;
      withheld = null;
      sendTo(
          node, new Append(batch.last().term(), replica.committed().index(), loop.nanos(), batch));
    }
  }

  /** The term is over, so nothing more is sent in it. */
  void end() {
    withheld = null;
  }

  /** Called once a tick. Returns those of the nodes that entries do not keep in touch. */
  List<Integer> needingHeartbeats(List<Integer> nodes) {
    if (withheld == null) {
      return nodes;
    }
    List<Integer> needy = new ArrayList<>(nodes);
    needy.removeIf(this::isInTouch);
    if (needy.contains(withheld.node)) {
      release();
    }
    return needy;
  }

  private boolean isInTouch(int node) {
    Followers.Follower follower = followers.get(node);
    return followers.healthy(node)
        && follower.heardTick >= followers.now() - 1
        && loop.nanos() - follower.turnNanos < FRESH_NANOS;
  }

  private void sendTo(int node, Append append) {
    followers.get(node).turnNanos = append.leaderNanos();
    peers.send(node, append);
    machine.sentEntriesTo(node);
  }
}
