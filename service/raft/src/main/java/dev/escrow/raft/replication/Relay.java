package dev.escrow.raft.replication;

import dev.escrow.host.Loop;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Message.AppendResponse;
import dev.escrow.raft.wire.Message.Branch;
import dev.escrow.raft.wire.Message.Piggyback;
import dev.escrow.raft.wire.Message.Relayed;
import dev.escrow.raft.wire.Message.Report;
import dev.escrow.raft.wire.Peers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A follower's part in {@link FanOut}: it passes the leader's entries on to its group, and their
 * reports back in one message. It changes neither, so to the log it is only a slow network.
 */
public final class Relay {
  /** How long the reports of most of a group wait for the rest. */
  private static final long MOST_WAIT_NANOS = 1_500_000;

  /** Fewer are seldom what a commit waits for, and may go with the reports of the next entry. */
  private static final long FEW_WAIT_NANOS = 10_000_000;

  private final Peers peers;
  private final Loop loop;
  private final Map<Integer, Report> gathered = new TreeMap<>();
  private final List<Piggyback> piggybacks = new ArrayList<>();
  private int parent = ReplicatedLog.NOBODY;
  private Members branchRelays = Members.NONE;
  private int groupSize;
  private long round;

  public Relay(Peers peers, Loop loop) {
    this.peers = peers;
    this.loop = loop;
  }

  /**
   * @param from the leader, or the relay of whose group this one serves a branch
   * @param branches empty if this node serves all of its group itself
   */
  public void passOn(int from, Relayed relayed, List<Branch> branches) {
    parent = from;
    groupSize = relayed.group().size();
    branchRelays = Members.of(branches.stream().map(Branch::relay).toList());
    if (branches.isEmpty()) {
      peers.sendAll(relayed.group().nodes(), copyFor(Members.NONE, relayed));
    }
    branches.forEach(branch -> peers.send(branch.relay(), copyFor(branch.nodes(), relayed)));
    for (Piggyback piggyback : relayed.piggybacks()) {
      peers.send(piggyback.follower(), new Message.FromLeader(relayed.leader(), piggyback.bytes()));
    }
  }

  private static Relayed copyFor(Members group, Relayed relayed) {
    return new Relayed(
        relayed.leader(),
        group,
        relayed.fronts(),
        relayed.leaderIsBusy(),
        List.of(),
        relayed.append());
  }

  public boolean hasBranchAt(int node) {
    return branchRelays.contains(node);
  }

  public void gather(int node, AppendResponse response, byte[] piggyback) {
    if (piggyback.length > 0) {
      piggybacks.add(new Piggyback(node, piggyback));
    }
    gatherAll(List.of(new Report(node, response)));
  }

  public void gatherAll(List<Report> reports) {
    int before = gathered.size();
    reports.forEach(report -> gathered.put(report.node(), report));
    long thisRound = round;
    if (gathered.size() >= groupSize) {
      passBack(thisRound);
    } else if (before <= groupSize / 2 && gathered.size() > groupSize / 2) {
      loop.schedule(MOST_WAIT_NANOS, () -> passBack(thisRound));
    } else if (before == 0) {
      loop.schedule(FEW_WAIT_NANOS, () -> passBack(thisRound));
    }
  }

  private void passBack(long dueRound) {
    if (dueRound == round) {
      round++;
      if (parent != ReplicatedLog.NOBODY) {
        peers.send(
            parent, new Message.Reports(List.copyOf(gathered.values()), List.copyOf(piggybacks)));
      }
      gathered.clear();
      piggybacks.clear();
    }
  }
}
