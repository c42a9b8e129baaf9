package dev.escrow.bench.run;

import dev.escrow.api.Call;
import dev.escrow.client.EscrowClient;
import dev.escrow.local.Credentials;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.request.Translator;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.workload.check.Request;
import dev.escrow.workload.faults.Timeline;
import dev.escrow.workload.load.Driver;
import dev.escrow.workload.load.Shard;
import dev.escrow.workload.model.Workload;
import dev.escrow.workload.report.Progress;
import dev.escrow.workload.report.Results;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One machine's share of the load: driver threads, and a client of the library for each site. */
final class Generator implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(100);

  /** Timeouts bound the open calls, and an open loop must never hold one back. */
  private static final int MAX_OPEN_CALLS = 100_000_000;

  /** The places that this machine's retries to each site begin with, shared among its threads. */
  private static final int OPEN_RETRIES = 2048;

  private final Workload workload;
  private final List<EscrowClient> clients;
  private final List<Silences> silences;
  private final List<DriverThread> threads;
  private final Timeline timeline;
  private final PrintStream out;
  private final long pollsPerLine;
  private final Collapse collapse = new Collapse();
  private Optional<String> collapsed = Optional.empty();

  /** Starts on the opening purchases at once. */
  Generator(
      Workload workload,
      ClusterFile cluster,
      Credentials credentials,
      Shard share,
      Timeline timeline,
      PrintStream out,
      Duration lineEvery,
      boolean limitsRetries) {
    pollsPerLine = Math.max(1, lineEvery.dividedBy(POLL));
    this.workload = workload;
    this.out = out;
    this.timeline = timeline;
    silences =
        IntStream.range(0, workload.sites())
            .mapToObj(site -> new Silences(site, cluster.cluster().parts(), System.nanoTime()))
            .toList();
    clients =
        cluster.sites().stream()
            .map(site -> credentials.clientOf(site).maxOpenCalls(MAX_OPEN_CALLS).build())
            .toList();
    int count = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);
    int openRetries = limitsRetries ? Math.ceilDiv(OPEN_RETRIES, count) : Integer.MAX_VALUE;
    // These shards make up the machine's share however many threads the other machines have.
    threads =
        IntStream.range(0, count)
            .mapToObj(i -> new Shard(share.index() + i * share.count(), count * share.count()))
            .map(
                shard ->
                    new DriverThread(
                        workload,
                        shard,
                        stewards(cluster),
                        timeline,
                        clients,
                        silences,
                        openRetries))
            .toList();
  }

  private static ToIntFunction<String> stewards(ClusterFile file) {
    Cluster cluster = file.cluster();
    var translator = new Translator(cluster);
    return account -> cluster.topology().stewardOf(translator.account(account));
  }

  void awaitOpened() throws InterruptedException {
    showProgressUntil(Driver::isOpened);
  }

  /** Returns when the last shard had made its opening purchases. */
  Instant awaitOtherShards(Shard own) throws InterruptedException {
    return Rendezvous.lastReady(clients.getFirst()::call, workload.seed(), own, Instant.now());
  }

  void startLoadAt(long startNanos, Instant start) {
    threads.forEach(thread -> thread.startLoadAt(startNanos, start.toEpochMilli()));
    DryRun.play(workload, threads.getFirst().shard(), start.toEpochMilli());
  }

  Results awaitResults() throws InterruptedException {
    showProgressUntil(Driver::isDone);
    if (collapsed.isPresent()) {
      threads.forEach(DriverThread::stop);
    }
    settleDoubtsByTheFeeds();
    return ask(collapsed.isEmpty() ? Driver::results : Driver::resultsWithoutAudit)
        .reduce(Results::plus)
        .orElseThrow();
  }

  private void settleDoubtsByTheFeeds() {
    List<List<Request>> doubts = ask(Driver::doubtsBehindRefusals).toList();
    List<Call> calls = doubts.stream().flatMap(List::stream).map(Request::call).toList();
    if (calls.isEmpty()) {
      return;
    }
    out.printf("reading the feeds for %,d requests in doubt%n", calls.size());
    var charges =
        ListedCharges.read(
            clients.stream().map(FeedAudit::fromTheStart).toList(), calls, Instant.now());
    charges.failures().forEach(out::println);
    for (int i = 0; i < threads.size(); i++) {
      List<Request> own = doubts.get(i);
      threads
          .get(i)
          .tell(
              driver ->
                  own.forEach(
                      it ->
                          driver.listedInFeeds(
                              it, charges.unitsOf(it.call()), charges.failures().isEmpty())));
    }
  }

  /** Why the run was stopped early, if it was. */
  Optional<String> collapsed() {
    return collapsed;
  }

  /** The longest that any driver was kept from sending during load, which its waits include. */
  Duration longestStall() {
    return Duration.ofNanos(
        threads.stream().mapToLong(DriverThread::longestRoundNanos).max().orElseThrow());
  }

  /** How long a site said yes to nobody, for each time that its leader failed. */
  List<Long> failoverMillis(long loadStartNanos) {
    return silences.stream()
        .flatMap(site -> site.failoverMillis(timeline.eras(), loadStartNanos).stream())
        .toList();
  }

  @Override
  public void close() {
    threads.forEach(DriverThread::close);
    clients.forEach(EscrowClient::close);
  }

  private void showProgressUntil(Predicate<Driver> reached) throws InterruptedException {
    Progress shown = progress();
    String shownLine = "";
    for (int polls = 1; collapsed.isEmpty() && !ask(reached::test).allMatch(yes -> yes); polls++) {
      Thread.sleep(POLL);
      if (polls % pollsPerLine == 0) {
        Progress now = progress();
        String line = now.line(shown);
        if (!line.equals(shownLine)) {
          out.println(line);
        }
        shownLine = line;
        shown = now;
        collapsed = collapse.seenAt(now, timeline.latest().hasFault());
      }
    }
  }

  private Progress progress() {
    return ask(Driver::progress).reduce(Progress::plus).orElseThrow();
  }

  private <T> Stream<T> ask(Function<Driver, T> question) {
    return threads.stream().map(thread -> thread.ask(question));
  }
}
