package dev.escrow.raft.replication;

import static java.util.Objects.requireNonNull;

import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.replication.Followers.Follower;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Message.Append;
import dev.escrow.raft.wire.Message.Piggyback;
import dev.escrow.raft.wire.Peers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How a leader's new entries reach its followers. In a large site its own link and core could not
 * serve them all, so they form groups, each served by one follower as its {@link Relay} (after
 * PigPaxos, Charapko et al., 2021). {@link Roles} chooses the relays.
 *
 * <p>A relay that fails only delays its group. Whoever has not been heard from gets heartbeats
 * directly, which show the leader what it lacks.
 */
final class FanOut {
  /** Up to this many followers, the extra hop costs more than it saves. */
  private static final int MAX_DIRECT = 6;

  private static final int ROUNDS_PER_SHIFT = 3;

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
  private final Roles roles;
  private final Branches branches;
  private final OwnMachine own;
  private final StateMachine machine;

  private final ArrayDeque<Passage> passages = new ArrayDeque<>();

  /** The last entry that has had time to arrive. */
  private Position due;

  /** How much longer than a small entry the last one may take. */
  private long delayTicks;

  private int askedSoFar;
  private boolean leaderIsBusy;

  FanOut(
      Peers peers,
      Replica replica,
      Followers followers,
      Roles roles,
      OwnMachine own,
      StateMachine machine) {
    this.own = own;
    this.machine = machine;
    this.peers = peers;
    this.replica = replica;
    this.followers = followers;
    this.roles = roles;
    branches = new Branches(followers, roles);
    due = replica.committed();
  }

  /**
   * @param staleIndex a relay that has synced less than this is too slow
   */
  void send(Append append, long staleIndex) {
    List<Integer> streaming = followers.members(followers::isFed);
    sendThroughRelays(streaming, append, staleIndex);
    if (!relayed()) {
      passages.clear();
      return;
    }
    int groupSize = Math.ceilDiv(streaming.size(), roles.groups());
    long copies = machine.isBranched() ? Branches.copiesInTurn(groupSize) : groupSize;
    delayTicks =
        Math.min(MAX_DELAY_TICKS, copies * append.batch().bytes() / RELAYED_BYTES_PER_TICK);
    passages.add(new Passage(append.batch().last(), followers.now() + 2 + delayTicks));
  }

  private void sendThroughRelays(List<Integer> streaming, Append append, long staleIndex) {
    leaderIsBusy = streaming.size() > MAX_DIRECT && own.isBusy();
    if (streaming.size() <= MAX_DIRECT) {
      roles.dismissRelays();
      peers.sendAll(streaming, append);
      return;
    }
    Map<Integer, Integer> relayByGroup =
        roles.chooseRelays(streaming, node -> fit(node, staleIndex));
    int groups = relayByGroup.size();
    boolean isForked = machine.isBranched();
    Map<Integer, List<Integer>> nodesByRelay = new TreeMap<>();
    relayByGroup.values().forEach(relay -> nodesByRelay.put(relay, new ArrayList<>()));
    for (int node : streaming) {
      int relay =
          roles.relays(node) ? node : requireNonNull(relayByGroup.get(groupOf(node, groups)));
      requireNonNull(nodesByRelay.get(relay)).add(node);
    }
    nodesByRelay.forEach(
        (relay, nodes) -> {
          Message.Relayed relayed = relayed(nodes, takePiggybacks(nodes), append);
          List<Message.Branch> further =
              isForked ? branches.of(relay, nodes, node -> fit(node, staleIndex)) : List.of();
          peers.send(relay, further.isEmpty() ? relayed : new Message.Forked(further, relayed));
        });
  }

  void sendThrough(int relay, List<Integer> nodes, Append append) {
    peers.send(relay, relayed(nodes, List.of(), append));
  }

  private Message.Relayed relayed(List<Integer> nodes, List<Piggyback> piggybacks, Append append) {
    return new Message.Relayed(
        peers.self(), Members.of(nodes), roles.fronts(), leaderIsBusy, piggybacks, append);
  }

  /**
   * Deals the nodes round the groups. A slice's owners have evenly spaced numbers, so a shift every
   * few rounds keeps them from all depending on one relay.
   */
  static int groupOf(int node, int groups) {
    return (node + node / groups / ROUNDS_PER_SHIFT) % groups;
  }

  private List<Piggyback> takePiggybacks(List<Integer> nodes) {
    List<Piggyback> taken = new ArrayList<>();
    for (int node : nodes) {
      byte[] bytes = machine.takePiggyback(node);
      if (bytes.length > 0) {
        taken.add(new Piggyback(node, bytes));
      }
    }
    return taken;
  }

  /** At either level. */
  boolean relays(int node) {
    return roles.relays(node) || (machine.isBranched() && branches.hasRelayAt(node));
  }

  /** What the followers were last told. */
  boolean leaderIsBusy() {
    return leaderIsBusy;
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
    List<Integer> streaming = followers.members(followers::isFed);
    if (passages.isEmpty()) {
      sendThroughRelays(streaming, heartbeat, staleIndex);
    }
    long usualTicks = Math.min((machine.isShared() ? 2 : 1) + delayTicks, SILENT_TICKS);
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
