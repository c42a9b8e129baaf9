package dev.escrow.bench.cluster;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Who goes first when nodes outnumber the processors. On machines of their own, callers and
 * networks would not queue behind a node, nor a node behind another's start, which takes seconds of
 * processor time. So this process, which plays the callers and the network, comes first, and a
 * restarted node comes last until it is ready.
 */
final class Priorities {
  private static final String SERVING = "nice -n 10";
  private static final String RESTARTING = SERVING + " chrt --idle 0";
  private static final Duration POLL = Duration.ofMillis(50);

  /** Half of what the contract allows a restart, since a full machine has no idle time to give. */
  private static final Duration LONGEST_LAST = Duration.ofSeconds(15);

  private final boolean crowded;

  /** Only Linux has a last place, and it takes a privilege to leave it. */
  private final boolean canPromote;

  Priorities(boolean crowded) {
    this.crowded = crowded;
    canPromote = crowded && Shell.succeeds(RESTARTING + " chrt --other 0 true");
  }

  /** What to put before a node's command. */
  List<String> prefix(boolean restarted) {
    String words = restarted && canPromote ? RESTARTING : SERVING;
    return crowded ? List.of(words.split(" ")) : List.of();
  }

  void promoteOnceReady(Process restarted, BooleanSupplier ready) {
    if (canPromote) {
      Thread.startVirtualThread(() -> promote(restarted, ready));
    }
  }

  private static void promote(Process process, BooleanSupplier ready) {
    long limitNanos = System.nanoTime() + LONGEST_LAST.toNanos();
    while (process.isAlive() && limitNanos - System.nanoTime() > 0 && !ready.getAsBoolean()) {
      LockSupport.parkNanos(POLL.toNanos());
    }
    // A thread may end meanwhile, which fails the command, or begin with its parent's old place.
    for (int successes = 0; process.isAlive() && successes < 2; ) {
      successes += Shell.succeeds("chrt --all-tasks --other --pid 0 " + process.pid()) ? 1 : 0;
    }
  }
}
