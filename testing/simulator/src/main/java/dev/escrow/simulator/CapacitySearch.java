package dev.escrow.simulator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.workload.model.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Finds the highest rate that a simulated site carries, by running an {@link Excerpt} of a workload
 * at one rate after another.
 */
public record CapacitySearch(Workload workload, Excerpt excerpt, Testbed testbed) {
  private static final long FIRST_RATE = 50_000;
  private static final long RATE_STEP = 1_000;

  /** A run far beyond the capacity is slow to simulate, so the rate rises by no more than this. */
  private static final double GROWTH = 1.5;

  /** The search ends when the lowest rate that failed is this close to the highest that passed. */
  private static final double PRECISION = 1.06;

  /** Runs one trial. The seed decides the load and the speed of each machine. */
  public Trial run(int nodes, long seed, long rate) {
    Workload load = excerpt.of(workload.withNodes(nodes), seed, (double) rate / testbed.weight());
    Scenario scenario =
        Scenario.of(load, Policies.named(Policies.SHIPPED)).on(testbed).withSmallTables();
    Outcome outcome = new Simulation(scenario).runWithoutAudit(_ -> {});
    if (outcome instanceof Outcome.Finished finished && finished.wasOnlyLate()) {
      JsonNode report = finished.report().tree();
      return new Trial(nodes, seed, rate, report);
    }
    throw new BrokenInvariantException(
        "%d nodes with seed %d at %d a second: %s".formatted(nodes, seed, rate, outcome.reason()));
  }

  /** Returns the carried trial with the highest rate, if any, and tells of every trial. */
  public Optional<Trial> search(int nodes, long seed, Consumer<Trial> onTrial) {
    List<Trial> trials = new ArrayList<>();
    LongFunction<Boolean> carries =
        rate -> {
          trials.add(run(nodes, seed, rate));
          onTrial.accept(trials.getLast());
          return trials.getLast().isCarried();
        };
    long carried = 0;
    long failed = Long.MAX_VALUE;
    long rate = FIRST_RATE;
    while (rate > carried && failed > PRECISION * carried) {
      if (carries.apply(rate)) {
        carried = rate;
      } else {
        failed = rate;
      }
      double next = failed == Long.MAX_VALUE ? GROWTH * carried : (carried + failed) / 2.0;
      rate = (long) next / RATE_STEP * RATE_STEP;
    }
    return trials.stream().filter(Trial::isCarried).max(Comparator.comparingLong(Trial::rate));
  }
}
