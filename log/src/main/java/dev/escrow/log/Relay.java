package dev.escrow.log;

import dev.escrow.host.Loop;
import dev.escrow.log.Message.Relayed;
import dev.escrow.log.Message.Report;
import dev.escrow.log.Message.Standing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A follower's part in {@link FanOut}: it passes the leader's entries on to its group, and their
 * reports back in one message. It changes neither, so to the log it is only a slow network.
 */
final class Relay {
  /** How long the first of a group's reports waits for the rest. */
  private static final long GATHER_NANOS = 1_500_000;

  private final Peers peers;
  private final Loop loop;
  private final Map<Integer, Report> gathered = new TreeMap<>();
  private int leader = ReplicatedLog.NOBODY;
  private int groupSize;
  private long round;

  Relay(Peers peers, Loop loop) {
    this.peers = peers;
    this.loop = loop;
  }

  void passOn(Relayed relayed) {
    leader = relayed.leader();
    groupSize = relayed.group().size();
    peers.sendAll(relayed.group().nodes(), new Relayed(leader, Members.NONE, relayed.append()));
  }

  void gather(int node, Standing standing) {
    if (gathered.isEmpty()) {
      long thisRound = round;
      loop.schedule(GATHER_NANOS, () -> passBack(thisRound));
    }
    gathered.put(node, new Report(node, standing));
    if (gathered.size() >= groupSize) {
      passBack(round);
    }
  }

  private void passBack(long dueRound) {
    if (dueRound == round) {
      round++;
      if (leader != ReplicatedLog.NOBODY) {
        peers.send(leader, new Message.Reports(List.copyOf(gathered.values())));
      }
      gathered.clear();
    }
  }
}
