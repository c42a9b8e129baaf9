package dev.escrow.commands;

import dev.escrow.bench.run.Bench;
import dev.escrow.bench.run.Outcome;
import dev.escrow.local.Credentials;
import dev.escrow.local.Folders;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.WholeFiles;
import dev.escrow.workload.load.Shard;
import dev.escrow.workload.model.Workload;
import dev.escrow.workload.model.WorkloadFile;
import dev.escrow.workload.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench",
    description = "Run a workload on real processes, and check every answer.",
    sortOptions = false,
    footer = {
      "",
      "Example: ./escrow bench workloads/smoke.json",
      "",
      "Over several machines, with T far enough ahead for the opening purchases:",
      "  nodes:  bench W --cluster C --start-at T --host iad-0",
      "  load:   bench W --cluster C --start-at T --shard 0/2 --faults-by-hosts --report 0.json",
      "  after:  bench W --merge 0.json 1.json --report all.json",
      "",
      "Without faults, leave --start-at out, and the shards start once all of them are ready."
    })
@SuppressWarnings("NullAway.Init") // picocli fills in the required parameter.
final class BenchCommand implements Callable<Integer> {
  /** How long hosted nodes stay up after the load, for the audit. */
  private static final Duration LINGER = Duration.ofSeconds(90);

  @Parameters(paramLabel = "WORKLOAD", description = "A file such as workloads/peak.json.")
  Path workloadFile;

  @Option(names = "--nodes", paramLabel = "N", description = "Nodes in each site.")
  @Nullable Integer nodes;

  // Spreads a large site's work over its nodes and their cores. It is off because each part has a
  // fixed cost, which small sites cannot spare. Turn it on for sites of 20 nodes or more. See
  // journal/founding-with-parts.md.
  @Option(
      names = "--parts",
      paramLabel = "N",
      description = "Divide a local cluster's accounts into so many parts (default: 1).")
  @Nullable Integer accountParts;

  @Option(names = "--scale", paramLabel = "C", description = "Multiplies accounts and rates.")
  double scale = 1;

  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "Write the JSON report there, or with --shard, this part of it.")
  @Nullable Path reportFile;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Where to make a folder for the nodes' data, which stays if a check fails.")
  Path dir = Path.of(System.getProperty("java.io.tmpdir"));

  // Makes a run pay for TLS as a deployment does: a door served 140,000 pipelined calls a second
  // with it, and 155,000 without. It is off because nodes on loopback need no protection. Turn it
  // on for figures that should hold in production. See journal/front-door.md.
  @Option(names = "--tls", description = "Start the nodes with TLS for callers and between them.")
  boolean tls;

  // Finds an event that is missing, repeated or wrong. It is off because it reads every event and
  // every
  // balance, which takes longer than the load. Turn it on after a change to what emits events. See
  // journal/feed.md.
  @Option(
      names = "--check-feeds",
      description = "After a local run, check that the feeds add up to every balance.")
  boolean checkFeeds;

  // Shows how the service bears callers that never hold back. It is off because failing retries
  // then
  // take the cores that the driver shares with local nodes. Turn it on when the load has machines
  // of
  // its own. See journal/bug-the-driver-held-retries-back.md.
  @Option(
      names = "--unlimited-retries",
      description = "Send every retry when it is due, however many are failing.")
  boolean unlimitedRetries;

  @Option(
      names = "--restart-at",
      paramLabel = "S",
      description =
          "From this second of the load, restart each local node in turn, as an upgrade does.")
  @Nullable Long restartAt;

  @Option(
      names = "--progress",
      paramLabel = "MS",
      description = "Print the rate and the slowest wait this often, at least 100 (default: 1000).")
  long progressMillis = 1000;

  @Option(
      names = {"--cluster", "--config"},
      paramLabel = "FILE",
      description = "Aim at this running cluster, which must not have seen the workload before.")
  @Nullable Path clusterFile;

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description = "Its bearer token (default: $ESCROW_TOKEN).")
  String token = System.getenv().getOrDefault("ESCROW_TOKEN", "none");

  @Option(names = "--ca", paramLabel = "PEM", description = "Its authority, if it uses TLS.")
  @Nullable Path authority;

  @Option(names = "--shard", paramLabel = "I/N", description = "Send share I of N, from 0.")
  @Nullable String shard;

  @Option(
      names = "--start-at",
      paramLabel = "T",
      description = "When the load begins, in seconds since 1970. The machines' clocks must agree.")
  @Nullable Long startAt;

  @Option(
      names = "--host",
      split = ",",
      paramLabel = "NODE",
      description =
          "Send no load. Run these nodes of the cluster, with no TLS or tokens, and play their"
              + " share of the faults.")
  List<String> hosted = new ArrayList<>();

  // Lets a workload with faults run on separate machines, whose links really break. The gain was
  // not measured. It is off because it needs a bench --host on each of them. Turn it on for the
  // load of such a run, as testing/tools/machines/play does. See journal/injecting-faults.md for
  // what one
  // machine cannot show.
  @Option(names = "--faults-by-hosts", description = "The cluster's machines play the faults.")
  boolean faultsByHosts;

  @Option(
      names = "--merge",
      arity = "1..*",
      paramLabel = "PART",
      description = "Run nothing. Make one report of the shards' parts.")
  List<Path> parts = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload asWritten = WorkloadFile.read(workloadFile);
    Workload workload = (nodes == null ? asWritten : asWritten.withNodes(nodes)).scaled(scale);
    if (shard != null && clusterFile == null) {
      throw new IllegalArgumentException("--shard needs --cluster");
    }
    if ((faultsByHosts || !hosted.isEmpty()) && (clusterFile == null || startAt == null)) {
      throw new IllegalArgumentException("several machines need --cluster and --start-at");
    }
    if (tls && clusterFile != null) {
      throw new IllegalArgumentException("--tls is for a local cluster; for another, give --ca");
    }
    if (accountParts != null && clusterFile != null) {
      throw new IllegalArgumentException(
          "--parts is for a local cluster; another's file has its own");
    }
    if (restartAt != null && clusterFile != null) {
      throw new IllegalArgumentException("--restart-at is for a local cluster");
    }
    if (reportFile != null) {
      Files.createDirectories(reportFile.toAbsolutePath().getParent());
    }
    if (!parts.isEmpty()) {
      return conclude(workload, merge());
    }
    var bench = new Bench(workload, System.out, Duration.ofMillis(progressMillis));
    if (accountParts != null) {
      bench.divideInto(accountParts);
    }
    if (unlimitedRetries) {
      bench.sendEveryRetry();
    }
    if (checkFeeds) {
      bench.checkFeeds();
    }
    if (clusterFile == null) {
      Path folder = newFolder();
      Duration restart = restartAt == null ? null : Duration.ofSeconds(restartAt);
      return tidy(folder, conclude(workload, bench.runLocally(folder, tls, restart)));
    }
    ClusterFile cluster = ClusterFile.read(clusterFile);
    Instant start = startAt == null ? null : Instant.ofEpochSecond(startAt);
    if (start != null && !hosted.isEmpty()) {
      List<String> amiss = bench.hostNodes(newFolder(), cluster, hosted, start, LINGER);
      amiss.forEach(System.err::println);
      return amiss.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
    return conclude(
        workload,
        bench.runAgainst(
            cluster, new Credentials(token, authority), share(), start, faultsByHosts));
  }

  private Shard share() {
    if (shard == null) {
      return Shard.WHOLE;
    }
    if (!shard.matches("[0-9]{1,4}/[0-9]{1,4}")) {
      throw new IllegalArgumentException("--shard looks like 0/4, not '" + shard + "'");
    }
    String[] numbers = shard.split("/", 2);
    return new Shard(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
  }

  private Outcome merge() throws IOException {
    List<Outcome> outcomes = new ArrayList<>();
    for (Path part : parts) {
      outcomes.add(Outcome.read(part));
    }
    return Outcome.merge(outcomes);
  }

  private Path newFolder() throws IOException {
    return Files.createTempDirectory(Files.createDirectories(dir), "escrow-bench-");
  }

  private int conclude(Workload workload, Outcome outcome) throws IOException {
    Report report = outcome.report(workload);
    System.out.println();
    System.out.println(report.summary());
    outcome.mishaps().forEach(System.out::println);
    if (reportFile != null) {
      WholeFiles.writeText(reportFile, shard == null ? report.json() : outcome.json());
    }
    return outcome.passed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private static int tidy(Path folder, int exit) throws IOException {
    if (exit == ExitCode.OK) {
      Folders.delete(folder);
    } else {
      System.out.println("The nodes' logs and data are kept in " + folder);
    }
    return exit;
  }
}
