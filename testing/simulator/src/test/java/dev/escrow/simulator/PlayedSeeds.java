package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import java.util.List;
import java.util.Map;

/**
 * The first seeds of a family, played once.
 *
 * @param knownLate the seeds that fail for late answers with no fault near, and how many they have
 */
record PlayedSeeds(List<Seeds.Result> failures, Map<Long, Integer> knownLate) {
  static PlayedSeeds of(Seeds.Family family, int count, Map<Long, Integer> knownLate) {
    int cores = Math.min(12, Runtime.getRuntime().availableProcessors());
    return new PlayedSeeds(
        new Seeds(Story.NETWORK, Policies.SHIPPED, false)
            .of(family).run(1, count, cores, _ -> {}).stream()
                .filter(result -> result.verdict() == Seeds.Verdict.FAILED)
                .toList(),
        knownLate);
  }

  void assertThatNoOtherFails() {
    assertThat(failures).filteredOn(failure -> !knownLate.containsKey(failure.seed())).isEmpty();
  }

  /** Each must still fail, and for no more than its known late answers. */
  void showTheKnownOnes() {
    List<Seeds.Result> known =
        failures.stream().filter(failure -> knownLate.containsKey(failure.seed())).toList();
    assertThat(known)
        .map(failure -> failure.seed() + ": " + failure.reason())
        .containsExactlyInAnyOrderElementsOf(
            knownLate.entrySet().stream()
                .map(seed -> seed.getKey() + ": late " + seed.getValue())
                .toList());
    KnownBug.showsIf(!known.isEmpty(), "answers are late with no fault near: " + known);
  }
}
