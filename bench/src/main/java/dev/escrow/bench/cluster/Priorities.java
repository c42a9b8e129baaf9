package dev.escrow.bench.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Who goes first when nodes outnumber the processors. On machines of their own, callers and
 * networks would not queue behind a node, nor a node behind another's start, which takes seconds of
 * processor time. So this process, which plays the callers and the network, comes first. A
 * restarted node comes last until it is ready.
 */
final class Priorities {
  private static final String BELOW_THIS_PROCESS = "nice -n 10";
  private static final String LAST = "chrt --idle 0";
  private static final long POLL_NANOS = 20_000_000;

  private final boolean crowded;

  /** Only Linux has a last place, and it takes a privilege to leave it. */
  private final boolean hasLastPlace;

  Priorities(boolean crowded) {
    this.crowded = crowded;
    hasLastPlace =
        crowded && Shell.succeeds(BELOW_THIS_PROCESS + " " + LAST + " chrt --other 0 true");
  }

  /** What to put before a node's command. */
  List<String> prefix(boolean restarted) {
    List<String> words = new ArrayList<>();
    if (crowded) {
      words.addAll(List.of(BELOW_THIS_PROCESS.split(" ")));
    }
    if (restarted && hasLastPlace) {
      words.addAll(List.of(LAST.split(" ")));
    }
    return words;
  }

  void promoteOnceReady(Process restarted, Endpoint endpoint) {
    if (hasLastPlace) {
      Thread.startVirtualThread(() -> promote(restarted, endpoint));
    }
  }

  private static void promote(Process process, Endpoint endpoint) {
    while (process.isAlive() && !endpoint.isReady()) {
      LockSupport.parkNanos(POLL_NANOS);
    }
    // A thread may end meanwhile, which fails the command, or begin with its parent's old place.
    for (int successes = 0; process.isAlive() && successes < 2; ) {
      successes += Shell.succeeds("chrt --all-tasks --other --pid 0 " + process.pid()) ? 1 : 0;
    }
  }
}
