package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Seeds that have had a late answer with no fault to explain it: see journal/bug-stale-forward.md.
 * Any change of timing can make one pass by chance, so they are judged together.
 */
class LateSeedsTest {
  private final Seeds seeds = new Seeds(Story.NETWORK, Policies.SHIPPED, false);

  @Test
  @ExpectedToFail(
      value = "some answers are late with no fault, most of them on one-core machines",
      withExceptions = AssertionError.class)
  void noAnswerIsLate() {
    Seeds oneCore = seeds.withMachine(MachineKind.ONE_CORE);
    List<Map.Entry<Long, Seeds>> cases =
        Stream.concat(
                Stream.of(1643L, 93_009_084L).map(seed -> Map.entry(seed, seeds)),
                Stream.of(94_000_121L, 94_000_953L, 94_001_092L, 94_001_786L)
                    .map(seed -> Map.entry(seed, oneCore)))
            .toList();

    assertThat(
            cases.parallelStream()
                .filter(c -> isLate(c.getValue(), c.getKey()))
                .map(Map.Entry::getKey)
                .toList())
        .isEmpty();
  }

  /** Anything worse is no expected failure. */
  private static boolean isLate(Seeds seeds, long seed) {
    Outcome outcome = new Simulation(seeds.scenario(seed)).run();
    if (!outcome.passed() && !(outcome instanceof Outcome.Finished run && run.wasOnlyLate())) {
      throw new IllegalStateException("seed " + seed + ": " + outcome.reason());
    }
    return !outcome.passed();
  }
}
