package dev.escrow.bench.run;

import dev.escrow.bench.cluster.NodeProcess;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;

/**
 * Restarts every node as an upgrade does: one at a time, by SIGTERM, and each once the last is
 * ready. That is no fault, so the timeline does not hear of it, and no late answer is excused.
 */
final class RollingRestart {
  private static final Duration POLL = Duration.ofMillis(50);

  private RollingRestart() {}

  static void run(List<NodeProcess> nodes, long loadStartNanos, Duration from, PrintStream out)
      throws InterruptedException {
    Thread.sleep(from.plusNanos(loadStartNanos - System.nanoTime()));
    for (NodeProcess node : nodes) {
      String name = node.endpoint().name() + (node.endpoint().leads() ? " (leader)" : "");
      long stoppedNanos = System.nanoTime();
      node.stop();
      node.restart();
      do {
        Thread.sleep(POLL);
      } while (!node.endpoint().isReady());
      out.printf(
          "restarted %s at %.1f s, and it was ready %.1f s later%n",
          name, (stoppedNanos - loadStartNanos) / 1e9, (System.nanoTime() - stoppedNanos) / 1e9);
    }
  }
}
