package dev.escrow.raft.replication;

import dev.escrow.raft.consensus.Consensus;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.replication.Followers.Follower;
import dev.escrow.raft.wire.Message.Append;
import dev.escrow.raft.wire.Message.Footing;
import dev.escrow.raft.wire.Peers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Sends followers the recent entries that they have missed.
 *
 * <p>A large site's followers miss entries together, when their relay is late. A copy for each
 * would fill the leader's link and make the other relays late too. So they wait for the next tick,
 * and share one copy, which one of them passes on. That one is cured in any case, so a node that it
 * cannot reach is served by another the next time. See journal/whole-customer.md.
 */
final class Resends {
  /** Resending more than this at once would silence the heartbeats. */
  static final long BYTES_PER_TICK = 512 << 10;

  private static final int EVERY_TICKS = 4;

  /** A shared copy takes longer to arrive, since one node sends it many times. */
  private static final int SHARED_EVERY_TICKS = 8;

  /** As many as a relay serves in the largest site. */
  private static final int MAX_SHARERS = 12;

  private record Gap(int node, EntryBatch missing, long bytes) {}

  private final Peers peers;
  private final Consensus consensus;
  private final Followers followers;
  private final Roles roles;
  private final FanOut fanOut;
  private final BiConsumer<EntryBatch, Consumer<Append>> inSlices;
  private long allowanceBytes = BYTES_PER_TICK;

  /**
   * @param inSlices turns entries into this leader's messages
   */
  Resends(
      Peers peers,
      Consensus consensus,
      Followers followers,
      Roles roles,
      FanOut fanOut,
      BiConsumer<EntryBatch, Consumer<Append>> inSlices) {
    this.peers = peers;
    this.consensus = consensus;
    this.followers = followers;
    this.roles = roles;
    this.fanOut = fanOut;
    this.inSlices = inSlices;
  }

  void renewAllowance() {
    allowanceBytes = Math.min(0, allowanceBytes) + BYTES_PER_TICK;
  }

  /**
   * @param footing the node's footing before it reported the gap. It keeps that while it waits for
   *     a shared copy, so that it misses no further entries
   */
  void request(int node, EntryBatch missing, Footing footing) {
    if (roles.isLarge()) {
      followers.get(node).awaitsResend = true;
      followers.get(node).footing = footing;
    } else {
      send(List.of(node), missing);
    }
  }

  /** Serves the nodes that lack least first, since commits can soonest count on them. */
  void sendShared() {
    List<Gap> gaps = takeGaps();
    gaps.sort(Comparator.comparingLong(Gap::bytes));
    while (!gaps.isEmpty()) {
      long mostBytes = gaps.getFirst().bytes + EntryBatch.SLICE_BYTES;
      List<Gap> alike =
          gaps.stream().limit(MAX_SHARERS).takeWhile(gap -> gap.bytes <= mostBytes).toList();
      send(alike.stream().map(Gap::node).toList(), alike.getLast().missing);
      gaps.subList(0, alike.size()).clear();
    }
  }

  private List<Gap> takeGaps() {
    List<Gap> gaps = new ArrayList<>();
    for (int node : followers.members(node -> followers.get(node).awaitsResend)) {
      followers.get(node).awaitsResend = false;
      EntryBatch missing = consensus.entriesAfter(node, followers.get(node).commitIndex);
      if (missing != null) {
        gaps.add(new Gap(node, missing, missing.bytes()));
      }
    }
    return gaps;
  }

  /** Nodes for which the allowance does not last will report their gaps again. */
  private void send(List<Integer> nodes, EntryBatch missing) {
    if (allowanceBytes <= 0) {
      return;
    }
    allowanceBytes -= missing.bytes();
    boolean shared = nodes.size() > 1;
    for (int node : nodes) {
      Follower follower = followers.get(node);
      follower.footing = Footing.FOLLOWING;
      follower.nextResendTick = followers.now() + (shared ? SHARED_EVERY_TICKS : EVERY_TICKS);
    }
    int courier = roles.bestCourier(nodes);
    inSlices.accept(
        missing,
        shared
            ? append -> fanOut.sendThrough(courier, nodes, append)
            : append -> peers.send(courier, append));
  }
}
