package dev.escrow.bench.run;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.bench.cluster.LocalCluster;
import dev.escrow.bench.cluster.NodeProcess;
import dev.escrow.client.EscrowClient;
import dev.escrow.client.core.AttemptListener;
import dev.escrow.local.Folders;
import dev.escrow.local.Layout;
import dev.escrow.workload.check.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Offers one site of three nodes more than it can do, and prints how the calls ended. Nothing is
 * retried, so the offered rate is the stated one. The nodes get one core each, or the callers would
 * run out of breath first.
 *
 * <p>Arguments: the nodes' cores, such as {@code 0,1,2}; the number of clients; then a rate for
 * each step of ten seconds. A rate that ends in {@code ?} is for accounts that do not exist, a new
 * one each time. See journal/overload.md.
 */
final class OverloadBenchmark {
  private static final String SITE = "iad";
  private static final int ACCOUNTS = 10_000;
  private static final int STEP_SECONDS = 10;
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);

  private OverloadBenchmark() {}

  public static void main(String[] args) throws Exception {
    Path folder = Files.createTempDirectory("escrow-overload-");
    try (var cluster =
        LocalCluster.start(folder, Layout.of(List.of(SITE), 3), LocalCluster.Extra.LOAD)) {
      confineNodesTo(args[0].split(",", -1));
      List<EscrowClient> clients =
          Stream.generate(() -> connect(cluster)).limit(Integer.parseInt(args[1])).toList();
      IntStream.range(0, ACCOUNTS)
          .mapToObj(a -> clients.getFirst().callAsync(Call.purchase("a" + a, "first", 1L << 40)))
          .toList()
          .forEach(reply -> reply.join());
      for (int step = 2; step < args.length; step++) {
        System.out.print(args[step] + " a second:");
        play(clients, step, args[step]).forEach(OverloadBenchmark::print);
        System.out.printf(" largest heap %.0f MiB%n", largestHeapBytes(cluster) / (1 << 20));
      }
      clients.forEach(EscrowClient::close);
    }
    Folders.delete(folder);
  }

  private static void confineNodesTo(String[] cores) throws IOException, InterruptedException {
    List<ProcessHandle> nodes =
        ProcessHandle.current()
            .children()
            .filter(child -> child.info().command().orElse("").endsWith("java"))
            .toList();
    for (int n = 0; n < nodes.size(); n++) {
      new ProcessBuilder("taskset", "-apc", cores[n], Long.toString(nodes.get(n).pid()))
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .start()
          .waitFor();
    }
  }

  private static EscrowClient connect(LocalCluster cluster) {
    List<String> nodes = cluster.nodes().stream().map(node -> node.endpoint().grpc()).toList();
    return cluster
        .credentials()
        .applyTo(EscrowClient.builder(SITE, nodes))
        .maxOpenCalls(Integer.MAX_VALUE)
        .build();
  }

  private static Map<String, Waits> play(List<EscrowClient> clients, int step, String rate) {
    long perClient = Long.parseLong(rate.replace("?", "")) / clients.size();
    List<Caller> callers = new ArrayList<>();
    try (var threads = Executors.newCachedThreadPool()) {
      for (EscrowClient client : clients) {
        var caller = new Caller(client, step + "-" + callers.size() + "-", rate.endsWith("?"));
        callers.add(caller);
        threads.execute(() -> caller.send(perClient));
      }
    }
    LockSupport.parkNanos(TIMEOUT_NANOS / 2);
    Map<String, Waits> outcomes = new TreeMap<>();
    callers.forEach(caller -> caller.addTo(outcomes));
    return outcomes;
  }

  private static void print(String outcome, Waits waits) {
    System.out.printf(
        " %s %,d/s (p50 %.0f, p99 %.0f ms);",
        outcome, waits.count() / STEP_SECONDS, waits.percentileMs(50), waits.percentileMs(99));
  }

  private static double largestHeapBytes(LocalCluster cluster) {
    return cluster.nodes().stream()
        .map(NodeProcess::endpoint)
        .mapToDouble(node -> node.metrics().getOrDefault("escrow_heap_used_bytes", Double.NaN))
        .max()
        .orElseThrow();
  }

  /** One client's open loop for one step. Waits run from the time that a call was due. */
  private static final class Caller {
    private final EscrowClient client;
    private final String prefix;
    private final boolean ghosts;
    private final Map<String, Waits> outcomes = new TreeMap<>();

    Caller(EscrowClient client, String prefix, boolean ghosts) {
      this.client = client;
      this.prefix = prefix;
      this.ghosts = ghosts;
    }

    void send(long perSecond) {
      long startNanos = System.nanoTime();
      for (long n = 0; n < perSecond * STEP_SECONDS; n++) {
        long dueNanos = startNanos + SECONDS.toNanos(n) / perSecond;
        if (dueNanos - System.nanoTime() > 0) {
          LockSupport.parkNanos(dueNanos - System.nanoTime() + 500_000);
        }
        String id = prefix + n;
        Call call = Call.redeem(ghosts ? id : "a" + n % ACCOUNTS, id, 1);
        client.attempt(call, EscrowClient.ANY_NODE, TIMEOUT_NANOS, listener(dueNanos));
      }
    }

    synchronized void addTo(Map<String, Waits> all) {
      outcomes.forEach((outcome, waits) -> all.merge(outcome, waits, Waits::plus));
      outcomes.clear();
    }

    private AttemptListener listener(long dueNanos) {
      return new AttemptListener() {
        @Override
        public void answered(int node, Reply reply) {
          note(reply instanceof Reply.Problem problem ? problem.code().text() : "yes", dueNanos);
        }

        @Override
        public void unanswered(int node, Silence why) {
          note("no answer", dueNanos);
        }
      };
    }

    private synchronized void note(String outcome, long dueNanos) {
      outcomes.computeIfAbsent(outcome, _ -> new Waits()).record(System.nanoTime() - dueNanos);
    }
  }
}
