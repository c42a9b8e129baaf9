package dev.escrow.bench.run;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.escrow.local.Endpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;

/**
 * Adds up how far the nodes' counters rise from the start of load. A counter starts again with its
 * process, so a node that is killed takes with it what it had counted since the last reading.
 */
final class Meter implements AutoCloseable {
  private static final String STARTED = "process_start_time_seconds";
  private static final long NOTICE_NANOS = 500_000_000;

  private final List<Endpoint> nodes;
  private final Supplier<Map<String, Double>> fromOutside;
  private final Map<Object, Map<String, Double>> latest = new HashMap<>();
  private final Map<String, Double> risen = new HashMap<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());

  /**
   * @param fromOutside totals measured from outside the nodes, which replace the nodes' own
   */
  Meter(List<Endpoint> nodes, Supplier<Map<String, Double>> fromOutside, long startNanos) {
    this.nodes = nodes;
    this.fromOutside = fromOutside;
    // This opens the connections, whose handshakes would otherwise meet the start of the load.
    thread.execute(this::metricsOfEach);
    readBefore(startNanos);
  }

  /** Takes a reading shortly before that time, when some node may be about to lose its counters. */
  void readBefore(long nanos) {
    var _ = riseUntil(nanos - NOTICE_NANOS);
  }

  /** How far each counter will have risen by then. */
  CompletableFuture<Map<String, Double>> riseUntil(long nanos) {
    return CompletableFuture.supplyAsync(
        this::read,
        CompletableFuture.delayedExecutor(nanos - System.nanoTime(), NANOSECONDS, thread));
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private Map<String, Double> read() {
    Map<String, Double> outside = fromOutside.get();
    note(this, outside);
    List<Map<String, Double>> readings = metricsOfEach();
    for (int i = 0; i < nodes.size(); i++) {
      Map<String, Double> reading = new HashMap<>(readings.get(i));
      reading.keySet().removeAll(outside.keySet());
      note(nodes.get(i), reading);
    }
    return Map.copyOf(risen);
  }

  private List<Map<String, Double>> metricsOfEach() {
    var readings =
        nodes.stream()
            .map(node -> CompletableFuture.supplyAsync(node::metrics, Thread::startVirtualThread))
            .toList();
    return readings.stream().map(CompletableFuture::join).toList();
  }

  private void note(Object source, Map<String, Double> reading) {
    if (!reading.isEmpty()) {
      Map<String, Double> before = latest.getOrDefault(source, reading);
      boolean restarted = !Objects.equals(reading.get(STARTED), before.get(STARTED));
      reading.forEach(
          (name, value) ->
              risen.merge(
                  name, value - (restarted ? 0 : before.getOrDefault(name, 0.0)), Double::sum));
      latest.put(source, reading);
    }
  }
}
