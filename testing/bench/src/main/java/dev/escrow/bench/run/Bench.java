package dev.escrow.bench.run;

import dev.escrow.bench.cluster.LocalCluster;
import dev.escrow.bench.cluster.LocalCluster.Extra;
import dev.escrow.bench.cluster.NodeProcess;
import dev.escrow.local.Credentials;
import dev.escrow.local.Endpoint;
import dev.escrow.local.Layout;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.SetupException;
import dev.escrow.workload.faults.FaultSchedule;
import dev.escrow.workload.faults.Injector;
import dev.escrow.workload.faults.Timeline;
import dev.escrow.workload.load.Driver;
import dev.escrow.workload.load.Shard;
import dev.escrow.workload.model.Fault;
import dev.escrow.workload.model.Workload;
import dev.escrow.workload.report.Results;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a workload once on real processes: all of it here, or this machine's part of it. */
public final class Bench {
  private static final Duration QUIET = Duration.ofNanos(Driver.QUIET_NANOS);
  private static final Duration LAST_RESTART = Duration.ofSeconds(40);

  /** Shards round their times down to seconds, and hear of the last one a little later. */
  private static final Duration SPREADING_WORD = Duration.ofSeconds(2);

  /** Costs are read this long before the audit, whose transfers are not the load's. */
  private static final Duration BEFORE_AUDIT = Duration.ofMillis(500);

  private final Workload workload;
  private final PrintStream out;
  private final Duration lineEvery;
  private final CompletableFuture<Long> loadStartNanos = new CompletableFuture<>();
  private final Timeline timeline;
  private boolean checksFeeds;
  private boolean limitsRetries = true;
  private int parts = 1;

  /** A line of progress goes to {@code out} every so often. */
  public Bench(Workload workload, PrintStream out, Duration lineEvery) {
    this.lineEvery = lineEvery;
    this.workload = workload;
    this.out = out;
    timeline = new Timeline(workload);
  }

  /** Has a local run end with a {@link FeedAudit}. */
  public void checkFeeds() {
    checksFeeds = true;
  }

  /** Has every retry sent when it is due, however many are failing. */
  public void sendEveryRetry() {
    limitsRetries = false;
  }

  /** Has a local run found its cluster with so many parts. */
  public void divideInto(int count) {
    parts = count;
  }

  /**
   * Starts a cluster in the folder, which must hold none yet, and loads it and does it harm.
   *
   * @param restartAt when in the load a {@link RollingRestart} begins, or null for none
   */
  public Outcome runLocally(Path folder, boolean tls, @Nullable Duration restartAt)
      throws IOException, InterruptedException {
    Layout layout = layout();
    out.printf("starting %d nodes in %s%n", layout.nodes().size(), folder);
    try (var cluster = LocalCluster.start(folder, layout, extras(tls));
        var lookout = new Lookout(endpoints(cluster.file(), cluster.credentials()))) {
      cluster.injector().seed(workload.seed());
      var faults = new LocalFaults(cluster, lookout);
      var restarts =
          new FutureTask<>(
              () -> {
                if (restartAt != null) {
                  RollingRestart.run(cluster.nodes(), loadStartNanos.get(), restartAt, out);
                }
                return true;
              });
      Thread.startVirtualThread(restarts);
      Measured measured =
          load(
              cluster.file(),
              cluster.credentials(),
              Shard.WHOLE,
              null,
              faults,
              lookout,
              () -> meter(cluster, folder));
      List<String> mishaps = new ArrayList<>(faults.mishaps());
      if (restarts.state() != Future.State.SUCCESS) {
        restarts.cancel(/* mayInterruptIfRunning= */ true);
        mishaps.add("the rolling restart did not finish");
      }
      if (checksFeeds && measured.collapse.isEmpty()) {
        mishaps.addAll(FeedAudit.check(cluster.file(), cluster.credentials(), out));
      }
      return outcome(Shard.WHOLE, measured, mishaps, faults.notes());
    }
  }

  /**
   * Sends one shard of the load to a running cluster that has not seen this workload before.
   *
   * @param start when the load begins, or null for as soon as every shard can
   * @param faultsInjectedThere whether the nodes' machines play the faults from the same start
   */
  public Outcome runAgainst(
      ClusterFile cluster,
      Credentials credentials,
      Shard shard,
      @Nullable Instant start,
      boolean faultsInjectedThere)
      throws InterruptedException {
    requireFit(cluster);
    try (var lookout = new Lookout(endpoints(cluster, credentials))) {
      var faults = new ForeignFaults(lookout, faultsInjectedThere);
      Measured measured = load(cluster, credentials, shard, start, faults, lookout, Map::of);
      return outcome(shard, measured, List.of(), List.of());
    }
  }

  /**
   * Runs some nodes of a cluster that others load, and plays their share of the faults. It takes no
   * orders: every machine works out the same schedule from the workload and the start time. Returns
   * what went amiss, after keeping the nodes up until {@code linger} after the load.
   */
  public List<String> hostNodes(
      Path folder, ClusterFile file, List<String> names, Instant start, Duration linger)
      throws IOException, InterruptedException {
    requireFit(file);
    try (var cluster = LocalCluster.startShare(folder, file, names, extras(/* tls= */ false));
        var lookout = new Lookout(endpoints(file, cluster.credentials()))) {
      var faults = new LocalFaults(cluster, lookout);
      long startNanos = toNanos(start);
      play(faults, lookout, startNanos);
      timeline.events().forEach(out::println);
      Instant end = start.plusNanos(Workload.nanos(workload.durationS())).plus(linger);
      Thread.sleep(Duration.between(Instant.now(), end));
      List<String> amiss = new ArrayList<>(faults.mishaps());
      timeline.faultsNotInjected().forEach(fault -> amiss.add("could not inject " + fault));
      return amiss;
    }
  }

  private record Strike(int site, long nanos) {}

  private record Measured(
      Results results,
      Costs costs,
      Duration opening,
      Duration longestStall,
      List<Long> failoverMillis,
      Optional<String> collapse) {}

  private Measured load(
      ClusterFile cluster,
      Credentials credentials,
      Shard shard,
      @Nullable Instant agreedStart,
      Injector faults,
      Lookout lookout,
      Supplier<Map<String, Double>> fromOutside)
      throws InterruptedException {
    try (var generator =
        new Generator(
            workload, cluster, credentials, shard, timeline, out, lineEvery, limitsRetries)) {
      Instant began = Instant.now();
      generator.awaitOpened();
      Duration opening = Duration.between(began, Instant.now());
      List<Endpoint> nodes = shareOf(endpoints(cluster, credentials), shard);
      Instant earliest = Instant.now().plus(QUIET);
      Instant start = agreedStart == null ? earliest : agreedStart;
      if (agreedStart == null && shard.count() > 1) {
        start = generator.awaitOtherShards(shard).plus(QUIET).plus(SPREADING_WORD);
        out.println("the load starts at " + start.getEpochSecond());
      }
      if (start.isBefore(earliest)) {
        throw new SetupException(
            "the opening purchases ended too late for the agreed start; allow %d s more"
                .formatted(Duration.between(start, earliest).toSeconds() + 1));
      }
      long startNanos = toNanos(start);
      long endNanos = startNanos + Workload.nanos(workload.durationS());
      generator.startLoadAt(startNanos, start);
      loadStartNanos.complete(startNanos);
      var played =
          CompletableFuture.runAsync(
              () -> play(faults, lookout, startNanos),
              Thread.ofPlatform().name("faults").daemon()::start);
      try (var meter = new Meter(nodes, fromOutside, startNanos)) {
        strikes(startNanos).stream().map(Strike::nanos).distinct().forEach(meter::readBefore);
        var duringLoad = meter.riseUntil(endNanos);
        var untilAudit = meter.riseUntil(endNanos + QUIET.minus(BEFORE_AUDIT).toNanos());
        Results results = generator.awaitResults();
        if (played.isCompletedExceptionally()) {
          played.join();
        }
        return new Measured(
            results,
            generator.collapsed().isEmpty()
                ? Costs.of(duringLoad.join(), untilAudit.join())
                : new Costs(Map.of()),
            opening,
            generator.longestStall(),
            generator.failoverMillis(startNanos),
            generator.collapsed());
      }
    }
  }

  /** Each machine reads only some nodes' counters, since hundreds of handshakes would stall it. */
  private static List<Endpoint> shareOf(List<List<Endpoint>> sites, Shard shard) {
    List<Endpoint> all = sites.stream().flatMap(List::stream).toList();
    return IntStream.iterate(shard.index(), at -> at < all.size(), at -> at + shard.count())
        .mapToObj(all::get)
        .toList();
  }

  private Outcome outcome(Shard shard, Measured found, List<String> mishaps, List<String> notes) {
    return new Outcome(
        Outcome.describe(workload),
        shard,
        found.results,
        found.costs.byMetric(),
        found.opening.toMillis(),
        found.longestStall.toMillis(),
        found.failoverMillis,
        timeline.events(),
        timeline.faultsNotInjected(),
        Stream.concat(found.collapse.stream(), mishaps.stream()).toList(),
        notes);
  }

  /** Returns when the last node is back, or has been waited for long enough. */
  private void play(Injector faults, Lookout lookout, long startNanos) {
    strikes(startNanos).forEach(strike -> lookout.prepareFor(strike.site, strike.nanos));
    var schedule = new FaultSchedule(workload, faults, timeline, startNanos);
    long giveUpNanos = startNanos + Workload.nanos(workload.durationS()) + LAST_RESTART.toNanos();
    for (long due = schedule.nextDueNanos(); due < giveUpNanos; due = schedule.nextDueNanos()) {
      LockSupport.parkNanos(due - System.nanoTime());
      schedule.advance(System.nanoTime());
    }
  }

  private static long toNanos(Instant time) {
    return Duration.between(Instant.now(), time).toNanos() + System.nanoTime();
  }

  private Layout layout() {
    int[][] rttMillis =
        Arrays.stream(workload.wan().rttMs())
            .map(row -> Arrays.stream(row).mapToInt(ms -> (int) Math.ceil(ms)).toArray())
            .toArray(int[][]::new);
    return new Layout(
        workload.wan().sites(), workload.nodes(), rttMillis, workload.demand(), parts);
  }

  private Extra[] extras(boolean tls) {
    List<Extra> extras = new ArrayList<>(List.of(Extra.LOAD));
    if (tls) {
      extras.add(Extra.TLS);
    }
    if (hasFault(Fault.Unplug.class::isInstance)) {
      extras.add(Extra.UNPLUGGING);
    }
    if (hasFault(LocalFaults::isDeep)) {
      extras.add(Extra.DEEP_FAULTS);
    }
    return extras.toArray(Extra[]::new);
  }

  private boolean hasFault(Predicate<Fault.Action> kind) {
    return workload.faults().stream().map(Fault::action).anyMatch(kind);
  }

  private void requireFit(ClusterFile cluster) {
    List<String> sites = cluster.topology().sites();
    List<Integer> nodes = cluster.cluster().nodeCounts();
    if (!sites.equals(workload.wan().sites()) || !nodes.equals(workload.nodes())) {
      throw new SetupException(
          "the workload is for sites %s with %s nodes, but the cluster has %s with %s"
              .formatted(workload.wan().sites(), workload.nodes(), sites, nodes));
    }
  }

  /** When each fault on nodes will strike each site. */
  private List<Strike> strikes(long startNanos) {
    List<Strike> strikes = new ArrayList<>();
    for (int position = 0; position < workload.faults().size(); position++) {
      Fault fault = workload.faults().get(position);
      for (int i = 0; fault.action() instanceof Fault.OnNodes action && i < fault.times(); i++) {
        long nanos = startNanos + Workload.nanos(fault.startS(i));
        for (int site : workload.sitesHit(action.nodes(), position, i)) {
          strikes.add(new Strike(site, nanos));
        }
      }
    }
    return strikes;
  }

  static List<List<Endpoint>> endpoints(ClusterFile cluster, Credentials credentials) {
    return cluster.sites().stream()
        .map(site -> site.nodes().stream().map(node -> Endpoint.of(node, credentials)).toList())
        .toList();
  }

  private static Map<String, Double> meter(LocalCluster cluster, Path folder) {
    long cpuMillis =
        cluster.nodes().stream().map(NodeProcess::cpu).mapToLong(Duration::toMillis).sum();
    Map<String, Double> totals = new HashMap<>();
    totals.put(Costs.CPU_SECONDS, cpuMillis / 1e3);
    totals.put(Costs.WAN_BYTES, (double) cluster.injector().wanBytes());
    DeviceWrites.bytesUnder(folder)
        .ifPresent(bytes -> totals.put(Costs.DISK_BYTES, (double) bytes));
    return totals;
  }
}
