package dev.escrow.raft.replication;

import static java.util.Objects.requireNonNull;

import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.replication.Followers.Follower;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Message.Append;
import dev.escrow.raft.wire.Peers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How a leader's new entries reach its followers. In a large site its own link and core could not
 * serve them all, so they form groups, each served by one follower as its {@link Relay} (after
 * PigPaxos, Charapko et al., 2021). A relay has less else to do, so it sends twice as many copies.
 *
 * <p>A relay that fails only delays its group. Whoever has not been heard from gets heartbeats
 * directly, which show the leader what it lacks.
 */
final class FanOut {
  /** Up to this many followers, the extra hop costs more than it saves. */
  private static final int MAX_DIRECT = 6;

  /** A majority must not hang on any one relay. */
  private static final int MIN_GROUPS = 3;

  private static final int SILENT_TICKS = 3;

  /** To a leader that is behind with its reading all seem silent, and asking all would sink it. */
  private static final int MAX_ASKED_PER_TICK = 12;

  /** What even a busy relay passes on in a tick. */
  private static final long RELAYED_BYTES_PER_TICK = 200 << 10;

  private static final int MAX_DELAY_TICKS = 6;

  /** An entry on its way through the relays, and the tick by which everyone should have it. */
  private record Passage(Position entry, long dueTick) {}

  private final Peers peers;
  private final Replica replica;
  private final Followers followers;

  /** Each keeps its duty for as long as it can, since a change may reorder its group's entries. */
  private final Map<Integer, Integer> relayByGroup = new HashMap<>();

  private final ArrayDeque<Passage> passages = new ArrayDeque<>();

  /** The last entry that has had time to arrive. */
  private Position due;

  /** How much longer than a small entry the last one may take. */
  private long delayTicks;

  private int askedSoFar;

  FanOut(Peers peers, Replica replica, Followers followers) {
    this.peers = peers;
    this.replica = replica;
    this.followers = followers;
    due = replica.committed();
  }

  /**
   * @param staleIndex a relay that has synced less than this is too slow
   */
  void send(Append append, long staleIndex) {
    List<Integer> streaming = followers.members(followers::streaming);
    sendThroughRelays(streaming, append, staleIndex);
    if (!relayed()) {
      passages.clear();
      return;
    }
    long copies = Math.ceilDiv(streaming.size(), groups());
    delayTicks =
        Math.min(MAX_DELAY_TICKS, copies * append.batch().bytes() / RELAYED_BYTES_PER_TICK);
    passages.add(new Passage(append.batch().last(), followers.now() + 2 + delayTicks));
  }

  private void sendThroughRelays(List<Integer> streaming, Append append, long staleIndex) {
    if (streaming.size() <= MAX_DIRECT) {
      relayByGroup.clear();
      peers.sendAll(streaming, append);
      return;
    }
    int groups = groups();
    relayByGroup.keySet().removeIf(group -> group >= groups);
    Map<Integer, List<Integer>> nodesByRelay = new TreeMap<>();
    for (int group = 0; group < groups; group++) {
      relayByGroup.put(group, relayFor(group, streaming, staleIndex));
      nodesByRelay.put(relayByGroup.get(group), new ArrayList<>());
    }
    for (int node : streaming) {
      int relay = relays(node) ? node : requireNonNull(relayByGroup.get(node % groups));
      requireNonNull(nodesByRelay.get(relay)).add(node);
    }
    nodesByRelay.forEach(
        (relay, nodes) ->
            peers.send(relay, new Message.Relayed(peers.self(), Members.of(nodes), append)));
  }

  /**
   * Relays come from the first half of the working followers, because clients call the last ones.
   * The middle of that half is best, since the very first nodes hear from other sites. A relay that
   * seems unfit stays if no node is fit: the leader itself is then probably overworked.
   */
  private int relayFor(int group, List<Integer> streaming, long staleIndex) {
    List<Integer> firstHalf = streaming.subList(0, streaming.size() / 2);
    int current = relayByGroup.getOrDefault(group, ReplicatedLog.NOBODY);
    if (firstHalf.contains(current) && fit(current, staleIndex)) {
      return current;
    }
    int middle = firstHalf.get(firstHalf.size() / 2);
    return streaming.stream()
        .filter(node -> node == current || !relays(node))
        .min(
            Comparator.comparing((Integer node) -> !fit(node, staleIndex))
                .thenComparing(node -> !firstHalf.contains(node))
                .thenComparing(node -> node != current)
                .thenComparing(node -> node % groups() != group)
                .thenComparingInt(node -> Math.abs(node - middle)))
        .orElseThrow();
  }

  /**
   * Called once a tick. A heartbeat that overtook the entry that it names would have that entry
   * sent again, to each node directly, just when the leader is busiest.
   */
  void heartbeat(List<Integer> nodes, int term, long nowNanos, long staleIndex) {
    while (!passages.isEmpty() && passages.element().dueTick <= followers.now()) {
      due = passages.remove().entry;
    }
    if (passages.isEmpty()) {
      due = replica.last();
      delayTicks = 0;
    }
    var heartbeat =
        new Append(term, replica.committed().index(), nowNanos, EntryBatch.emptyAfter(due));
    if (!relayed()) {
      peers.sendAll(nodes, heartbeat);
      return;
    }

    // Entries serve those who answer them. When there are none, the heartbeat goes the same way.
    List<Integer> streaming = followers.members(followers::streaming);
    if (passages.isEmpty()) {
      sendThroughRelays(streaming, heartbeat, staleIndex);
    }
    long usualTicks = Math.min(1 + delayTicks, SILENT_TICKS);
    List<Integer> asked = new ArrayList<>();
    List<Integer> silent = new ArrayList<>();
    for (int node : nodes) {
      if (node != peers.self() && silentTicks(node) > usualTicks) {
        silent.add(node);
      } else if (!streaming.contains(node)) {
        asked.add(node);
      }
    }
    for (int i = 0; i < Math.min(silent.size(), MAX_ASKED_PER_TICK); i++) {
      asked.add(silent.get(Math.floorMod(askedSoFar++, silent.size())));
    }
    peers.sendAll(asked, heartbeat);
  }

  boolean relays(int node) {
    return relayByGroup.containsValue(node);
  }

  private int groups() {
    return Math.max(MIN_GROUPS, (int) Math.sqrt(replica.members().size() / 2.0));
  }

  private boolean relayed() {
    return replica.members().size() - 1 > MAX_DIRECT;
  }

  private boolean fit(int node, long staleIndex) {
    Follower follower = followers.get(node);
    return follower.counts
        && follower.syncedIndex >= staleIndex
        && silentTicks(node) < SILENT_TICKS + delayTicks;
  }

  private long silentTicks(int node) {
    return followers.now() - followers.get(node).heardTick;
  }
}
