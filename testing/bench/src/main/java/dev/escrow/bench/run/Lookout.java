package dev.escrow.bench.run;

import dev.escrow.local.Endpoint;
import dev.escrow.workload.faults.NodeRef;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Knows who leads and who is ready, by asking the nodes in the background: the fault schedule
 * cannot wait for a node that is paused.
 */
final class Lookout implements AutoCloseable {
  private static final Duration READY_POLL = Duration.ofMillis(20);

  private static final Duration LEADER_POLL = Duration.ofMillis(250);

  /**
   * A claim to lead is good for this long, and so the asking starts this long before a fault. Were
   * a busy leader asked only once, it could answer late and be spared.
   */
  private static final Duration CLAIM_LIFE = LEADER_POLL.multipliedBy(3);

  private final List<List<Endpoint>> sites;
  private final Map<NodeRef, Long> claimedNanos = new ConcurrentHashMap<>();
  private final Map<NodeRef, Future<?>> readiness = new HashMap<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  Lookout(List<List<Endpoint>> sites) {
    this.sites = sites;
  }

  /**
   * Has the answer to {@link #leader} ready at that time. Asking all along would load the nodes.
   */
  void prepareFor(int site, long nanos) {
    for (int number = 0; number < sites.get(site).size(); number++) {
      var node = new NodeRef(site, number);
      var _ = threads.submit(() -> watchUntil(node, nanos));
    }
  }

  OptionalInt leader(int site) {
    long staleNanos = System.nanoTime() - CLAIM_LIFE.toNanos();
    return IntStream.range(0, sites.get(site).size())
        .filter(node -> claimedNanos.getOrDefault(new NodeRef(site, node), staleNanos) > staleNanos)
        .findFirst();
  }

  /** Starts to ask a node whether it is ready. Only the schedule's thread calls this. */
  void restarting(NodeRef node) {
    Future<?> earlierLife = readiness.put(node, threads.submit(() -> awaitReady(node)));
    if (earlierLife != null) {
      earlierLife.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  boolean isReady(NodeRef node) {
    Future<?> asking = readiness.get(node);
    return asking == null || asking.isDone();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private Void watchUntil(NodeRef node, long nanos) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(nanos - System.nanoTime()).minus(CLAIM_LIFE));
    while (nanos - System.nanoTime() > 0) {
      if (endpoint(node).leads()) {
        claimedNanos.put(node, System.nanoTime());
      } else {
        claimedNanos.remove(node);
      }
      Thread.sleep(LEADER_POLL);
    }
    return null;
  }

  private Void awaitReady(NodeRef node) throws InterruptedException {
    do {
      Thread.sleep(READY_POLL);
    } while (!endpoint(node).isReady());
    return null;
  }

  private Endpoint endpoint(NodeRef node) {
    return sites.get(node.site()).get(node.node());
  }
}
