package dev.escrow.cli;

import dev.escrow.simulator.Outcome;
import dev.escrow.simulator.Policies;
import dev.escrow.simulator.Scenario;
import dev.escrow.simulator.Seeds;
import dev.escrow.simulator.Simulation;
import dev.escrow.workload.model.Workload;
import dev.escrow.workload.model.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "simulate",
    description = "Run a workload, or random clusters and faults, in virtual time. Checks it all.",
    showDefaultValues = true,
    footer = {"", "Example: ./escrow simulate --seeds 20"})
final class SimulateCommand implements Callable<Integer> {
  private static final int LATE_SEEDS_SHOWN = 8;

  @Parameters(arity = "0..1", paramLabel = "WORKLOAD", description = "A file of workloads/.")
  @Nullable Path workloadFile;

  @Option(names = "--nodes", paramLabel = "N", description = "Nodes in each of its sites.")
  @Nullable Integer nodes;

  @Option(names = "--scale", paramLabel = "C", description = "A factor on its size.")
  double scale = 1;

  @Option(names = "--seed", paramLabel = "S", description = "Run this one random scenario.")
  @Nullable Long seed;

  @Option(names = "--seeds", paramLabel = "N", description = "Run this many random scenarios.")
  @Nullable Integer seeds;

  @Option(names = "--from", paramLabel = "S", description = "The first of those seeds.")
  long firstSeed = 1;

  @Option(names = "--threads", paramLabel = "N", description = "How many of them run at once.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--policy", paramLabel = "P", description = "How rights are placed.")
  String policy = Policies.SHIPPED;

  @Option(names = "--report", paramLabel = "FILE", description = "Write a run's report as JSON.")
  @Nullable Path reportFile;

  @Override
  public Integer call() throws IOException {
    if (Stream.of(workloadFile, seed, seeds).filter(Objects::nonNull).count() != 1) {
      throw new IllegalArgumentException("give one of a workload file, --seed and --seeds");
    }
    // A thousand nodes' remarks, stamped with the wrong time, would only hide the verdict.
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", "off");
    boolean passed;
    if (workloadFile != null) {
      Workload workload = WorkloadFile.read(workloadFile);
      workload = (nodes == null ? workload : workload.withNodes(nodes)).scaled(scale);
      passed = run(Scenario.of(workload, Policies.named(policy)), System.err::println);
    } else if (seed != null) {
      Scenario scenario = randomScenarios().scenario(seed);
      System.out.println(scenario.describe());
      passed = run(scenario, line -> {});
    } else {
      passed = runSeeds(Objects.requireNonNull(seeds));
    }
    return passed ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private boolean run(Scenario scenario, Consumer<String> progress) throws IOException {
    Outcome outcome = new Simulation(scenario).run(progress);
    switch (outcome) {
      case Outcome.Finished finished -> {
        if (seed != null) {
          finished.report().tree().path("timeline").forEach(e -> System.out.println(e.asText()));
        }
        System.out.println(finished.report().summary());
        if (reportFile != null) Files.writeString(reportFile, finished.report().json());
      }
      case Outcome.BrokeDown brokeDown -> {
        brokeDown.faults().forEach(System.out::println);
        System.out.println("FAILED " + brokeDown.reason());
        brokeDown.cause().printStackTrace(System.out);
      }
    }
    return outcome.passed();
  }

  private boolean runSeeds(int count) throws IOException {
    long startNanos = System.nanoTime();
    List<Seeds.Result> results =
        randomScenarios().run(firstSeed, count, threads, System.out::println);
    List<Long> late = seedsWith(Seeds.Verdict.LATE, results);
    int failed = seedsWith(Seeds.Verdict.FAILED, results).size();
    System.out.printf(
        "%d seeds in %.0f s: %d failed, %d had a late answer but no wrong one%s%n",
        count,
        (System.nanoTime() - startNanos) / 1e9,
        failed,
        late.size(),
        late.isEmpty() ? "" : ", such as " + late.stream().limit(LATE_SEEDS_SHOWN).toList());
    return failed == 0;
  }

  private static List<Long> seedsWith(Seeds.Verdict verdict, List<Seeds.Result> results) {
    return results.stream().filter(r -> r.verdict() == verdict).map(Seeds.Result::seed).toList();
  }

  private Seeds randomScenarios() throws IOException {
    Path home = Path.of(System.getenv().getOrDefault("ESCROW_HOME", "."));
    return new Seeds(WorkloadFile.readWan(home.resolve("workloads/wan-12.json")), policy);
  }
}
