package dev.escrow.simulator;

import dev.escrow.workload.model.Wan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs random scenarios, each from its seed and in one thread. */
public record Seeds(Wan network, String policy) {
  /** In a range, one seed in so many is run twice to see that it does the same. */
  private static final int REPEAT_ONE_IN = 16;

  /** A seed that failed, and why in a line. */
  public record Failure(long seed, String reason, String replayCommand) {
    @Override
    public String toString() {
      return "seed %d: %s%n  replay it: %s".formatted(seed, reason, replayCommand);
    }
  }

  public Scenario scenario(long seed) {
    return Scenario.random(seed, network, Policies.named(policy));
  }

  /** Returns the failures in order of seed, and also tells each as it is found, on any thread. */
  public List<Failure> run(long firstSeed, int count, int threads, Consumer<Failure> onFailure) {
    try (var pool = new ForkJoinPool(threads)) {
      List<ForkJoinTask<?>> runs = new ArrayList<>();
      var failures = new ConcurrentSkipListMap<Long, Failure>();
      for (int i = 0; i < count; i++) {
        long seed = firstSeed + i;
        runs.add(
            pool.submit(
                () -> {
                  String reason = whyFails(seed);
                  if (reason == null) return;
                  var failure = new Failure(seed, reason, replayCommand(seed));
                  failures.put(seed, failure);
                  onFailure.accept(failure);
                }));
      }
      runs.forEach(ForkJoinTask::join);
      return List.copyOf(failures.values());
    }
  }

  private @Nullable String whyFails(long seed) {
    Outcome outcome = new Simulation(scenario(seed)).run();
    if (!outcome.passed()) return outcome.reason();
    boolean differs =
        seed % REPEAT_ONE_IN == 0 && !sameCourse(outcome, new Simulation(scenario(seed)).run());
    return differs ? "a second run took another course" : null;
  }

  private static boolean sameCourse(Outcome first, Outcome second) {
    return first instanceof Outcome.Finished a
        && second instanceof Outcome.Finished b
        && a.trace() == b.trace();
  }

  private String replayCommand(long seed) {
    String command = "./escrow simulate --seed " + seed;
    return policy.equals(Policies.SHIPPED) ? command : command + " --policy " + policy;
  }
}
