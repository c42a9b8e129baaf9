package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Callers who each redeem a unit 20 times a second, and never retry. */
final class Spenders implements AutoCloseable {
  private final Queue<Http.Response> responses = new ConcurrentLinkedQueue<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile boolean stopped;

  /** There is a caller for each port that is given. */
  Spenders(Installation cluster, String account, List<Integer> ports) {
    for (int port : ports) {
      var _ =
          threads.submit(
              () -> {
                while (!stopped) {
                  responses.add(cluster.redeem(port, account, UUID.randomUUID().toString()));
                  Thread.sleep(50);
                }
                return null;
              });
    }
  }

  void assertAllWereServed() {
    close();
    assertThat(responses).isNotEmpty().filteredOn(response -> response.status() != 200).isEmpty();
  }

  @Override
  public void close() {
    stopped = true;
    threads.close();
  }
}
