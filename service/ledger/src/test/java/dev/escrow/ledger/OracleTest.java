package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Plays {@link OracleGame}s. The properties {@code seeds} and {@code firstSeed} choose which, and
 * {@code trace} prints every entry. With {@code failFast} the games run in order, until one fails.
 */
@Tag("long")
class OracleTest {
  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("seeds", 2_000);
  private static final boolean FAIL_FAST = Boolean.getBoolean("failFast");

  @Test
  void noGameOfCutsFencesJoinsAndLostIndexesGivesAWrongAnswer() {
    assertThat(play(OracleGame.Calls.REDEMPTIONS))
        .as("what the games must have covered")
        .containsKeys(
            "duplicates returned",
            "IDs used again",
            "copies of grants",
            "replays of other sites' charges",
            "refusals after a fence",
            "index disks lost",
            "games with evictions",
            "joins",
            "games with three fences");
  }

  @Test
  void noSuchGameGivesAWrongAnswerWhenTheIndexesAreSliced() {
    assertThat(play(SEEDS / 2, OracleGame.Calls.REDEMPTIONS, /* sliced= */ true))
        .as("what the games must have covered")
        .containsKeys("duplicates returned", "refusals after a fence", "games with evictions");
  }

  @Test
  void noSuchGameGivesAWrongAnswerWhenOneSiteBeginsWithoutAnIndex() {
    Map<String, Integer> counts = new ConcurrentSkipListMap<>();
    var calls = OracleGame.Calls.values();
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS / 4; seed++) {
      var game =
          new OracleGame(
              seed, counts, calls[seed / 2 % calls.length], seed % 2 == 0, /* beginsAlone= */ true);
      assertThatCode(game::play).as("seed %d", seed).doesNotThrowAnyException();
    }

    assertThat(counts).containsKeys("joins", "duplicates returned");
  }

  @Test
  void noRefusalThatIsRepeatedToAnImpatientCallerIsWrong() {
    Map<String, Integer> counts = new ConcurrentSkipListMap<>();
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS / 5; seed++) {
      var calls = seed % 3 == 0 ? OracleGame.Calls.MOVES : OracleGame.Calls.BILLING;
      var game = new OracleGame(seed, counts, calls, /* sliced= */ false);
      game.hasImpatientCallers = true;
      assertThatCode(game::play).as("seed %d", seed).doesNotThrowAnyException();
    }

    System.out.println(counts);
    assertThat(counts).containsKeys("refusals repeated", "refusals repeated amid holds");
  }

  static Map<String, Integer> play(OracleGame.Calls calls) {
    return play(SEEDS, calls, /* sliced= */ false);
  }

  /** Returns how often each kind of event happened. */
  private static Map<String, Integer> play(int games, OracleGame.Calls calls, boolean sliced) {
    Map<String, Integer> counts = new ConcurrentSkipListMap<>();
    Map<Integer, Throwable> failures = new ConcurrentSkipListMap<>();
    IntStream seeds = IntStream.range(FIRST_SEED, FIRST_SEED + games);
    (FAIL_FAST ? seeds.takeWhile(_ -> failures.isEmpty()) : seeds.parallel())
        .forEach(
            seed -> {
              try {
                new OracleGame(seed, counts, calls, sliced).play();
              } catch (RuntimeException | AssertionError e) {
                failures.put(seed, e);
              }
            });

    System.out.println(counts);
    if (!failures.isEmpty()) {
      var seedsByProblem =
          failures.keySet().stream()
              .collect(Collectors.groupingBy(seed -> "\n" + failures.get(seed)));
      throw new AssertionError(
          "failed seeds: " + seedsByProblem, failures.values().iterator().next());
    }
    return counts;
  }
}
