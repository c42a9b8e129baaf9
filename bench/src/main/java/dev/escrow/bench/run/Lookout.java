package dev.escrow.bench.run;

import dev.escrow.bench.cluster.Endpoint;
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
  private static final Duration READY_POLL = Duration.ofMillis(50);

  /** How long before a fault the nodes are asked who leads. */
  private static final Duration NOTICE = Duration.ofMillis(250);

  /** A claim to lead that is older than this was for an earlier fault. */
  private static final Duration CLAIM_LIFE = NOTICE.multipliedBy(3);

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
      var _ = threads.submit(() -> askWhetherItLeads(node, nanos - NOTICE.toNanos()));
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

  private Void askWhetherItLeads(NodeRef node, long nanos) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(nanos - System.nanoTime()));
    if (endpoint(node).leads()) {
      claimedNanos.put(node, System.nanoTime());
    } else {
      claimedNanos.remove(node);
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
