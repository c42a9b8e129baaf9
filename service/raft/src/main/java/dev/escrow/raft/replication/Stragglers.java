package dev.escrow.raft.replication;

import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.replication.Followers.Follower;
import dev.escrow.raft.wire.Message.Behind;
import dev.escrow.raft.wire.Peers;
import java.util.Comparator;
import java.util.List;

/**
 * Mends the gaps in a busy shared log that no commit waits for, at no cost to the sequencer's link.
 *
 * <p>Such a gap is usually a few entries that are still queued at a late relay. So the node goes on
 * getting new entries, which it keeps as {@link EarlyEntries}. If the gap does not close by itself,
 * the node copies just that from a follower with nothing else to do. See
 * journal/a-late-relay-in-a-flood.md.
 */
final class Stragglers {
  /** Less than this costs the sequencer no more to send again than one busy entry does. */
  private static final long LEAST_MISSING_BYTES = 128 << 10;

  /** A relay that is late but working passes something on within so many ticks. */
  private static final int PATIENCE_TICKS = 3;

  /** A copy that takes longer has more to fetch than the node could keep meanwhile. */
  private static final int FED_TICKS = 80;

  private final Peers peers;
  private final Followers followers;
  private final Roles roles;
  private final FanOut fanOut;
  private final StateMachine machine;
  private int turn;

  Stragglers(Peers peers, Followers followers, Roles roles, FanOut fanOut, StateMachine machine) {
    this.peers = peers;
    this.followers = followers;
    this.roles = roles;
    this.fanOut = fanOut;
    this.machine = machine;
  }

  boolean takesOn(EntryBatch missing) {
    return machine.isShared() && roles.isLarge() && missing.bytes() > LEAST_MISSING_BYTES;
  }

  /** Takes each of that node's reports of its gap. */
  void mend(int node) {
    Follower straggler = followers.get(node);
    straggler.fedUntilTick = followers.now() + FED_TICKS;
    if (followers.now() - straggler.advancedTick >= PATIENCE_TICKS) {
      straggler.nextResendTick = followers.now() + PATIENCE_TICKS;
      peers.send(node, new Behind(sourceFor(straggler)));
    }
  }

  private int sourceFor(Follower straggler) {
    List<Integer> sources =
        followers.members(
            node ->
                followers.healthy(node) && followers.get(node).commitIndex > straggler.syncedIndex);
    int first = ++turn;
    return sources.stream()
        .min(
            Comparator.comparing(fanOut::relays)
                .thenComparingInt(machine::dutiesOf)
                .thenComparing(followers::condition)
                .thenComparingInt(node -> Math.floorMod(node - 7 * first, Long.SIZE)))
        .orElse(peers.self());
  }
}
