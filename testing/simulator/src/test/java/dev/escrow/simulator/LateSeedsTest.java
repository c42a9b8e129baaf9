package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import dev.escrow.workload.check.Cause;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Seeds with a late or wrong answer that nothing explains: see journal/bug-stale-forward.md. Any
 * change of timing can make one pass by chance, so they are judged together.
 */
@Tag("long")
class LateSeedsTest {
  private final Seeds seeds =
      new Seeds(Story.NETWORK, Policies.SHIPPED, false).withMachine(MachineKind.ONE_CORE);

  @Test
  @ExpectedToFail(
      value = "a site whose majority stands still for about 200 ms looks like one that is down",
      withExceptions = KnownBug.class)
  void noAnswerIsLateOnOneCoreMachines() {
    LongStream tried = LongStream.of(94_000_121, 94_000_953, 94_001_092, 94_001_786);

    KnownBug.showsUpTo(228, lateAnswers(seeds, tried), "late answers");
  }

  @Test
  @ExpectedToFail(
      value =
          "a far site's request for a whole balance is late: see journal/bug-known-late-counts-rose.md",
      withExceptions = KnownBug.class)
  void noAnswerIsLateDuringOperations() {
    KnownBug.showsUpTo(
        5, lateDuringOperations(cause -> cause != Cause.ABSENT_DECIDER), "late answers");
  }

  @Test
  @ExpectedToFail(
      value = "callers get 429 just after slow links recover: see journal/read-barriers.md",
      withExceptions = KnownBug.class)
  void noAnswerIsLateJustAfterSlowLinksRecover() {
    KnownBug.showsUpTo(
        12, lateAnswers(new Seeds(Story.NETWORK, Policies.SHIPPED, false), 39), "late answers");
  }

  @Test
  @ExpectedToFail(
      value = "a far site's refusal takes up to 580 ms: see journal/read-barriers.md",
      withExceptions = KnownBug.class)
  void noRefusalIsLateOnAnAccountThatLivesOnTopUps() {
    KnownBug.showsUpTo(
        13, lateAnswers(new Seeds(Story.NETWORK, Policies.SHIPPED, false), 7), "late answers");
  }

  @Test
  @ExpectedToFail(
      value = "see journal/bug-known-late-counts-rose.md",
      withExceptions = KnownBug.class)
  void operationsKeepTheirEarlierBound() {
    KnownBug.showsUpTo(
        618 - 617, Math.max(0, lateDuringOperations(_ -> true) - 617), "further late answers");
  }

  @Test
  void noRefusalIsWrongAmidOverlappingFaults() {
    Scenario scenario = new Seeds(Story.NETWORK, Policies.SHIPPED, false).scenario(9_104_111);
    var run = (Outcome.Finished) new Simulation(scenario).run();

    assertThat(run.report().tree().at("/violations/wrong_refusal").intValue()).isZero();
  }

  @Test
  void noAccountStaysUnsettledAfterCallsForASiteThatHadYetToStart() {
    var operations = new Seeds(Story.NETWORK, Policies.SHIPPED, false).withOperations();

    var run = (Outcome.Finished) play(operations, 52_000_400);

    assertThat(run.report().tree().at("/violations/unsettled").intValue()).isZero();
  }

  @Test
  void aGrantThatALostSiteHeldForAStaleAttemptCountsAsItsRights() {
    var operations = new Seeds(Story.NETWORK, Policies.SHIPPED, false).withOperations();

    assertThat(Seeds.judge(new Simulation(operations.scenario(31_000_519)).run()))
        .isNotEqualTo(Seeds.Verdict.FAILED);
  }

  /** See journal/bug-late-near-faults.md. */
  @Test
  void noFarCallIsGivenUpAtAHandOver() {
    assertThat(lateAnswers(new Seeds(Story.NETWORK, Policies.SHIPPED, false), 930_044)).isZero();
  }

  private static long lateDuringOperations(Predicate<Cause> counted) {
    var operations = new Seeds(Story.NETWORK, Policies.SHIPPED, false).withOperations();
    return LongStream.of(7_000_001, 7_410_021, 8_840_169)
        .parallel()
        .mapToObj(seed -> play(operations, seed).late())
        .flatMap(late -> late.entrySet().stream())
        .filter(late -> counted.test(late.getKey()))
        .mapToLong(late -> late.getValue().count())
        .sum();
  }

  private static long lateAnswers(Seeds seeds, LongStream tried) {
    return tried.parallel().map(seed -> lateAnswers(seeds, seed)).sum();
  }

  private static long lateAnswers(Seeds seeds, long seed) {
    return play(seeds, seed) instanceof Outcome.Finished run
        ? run.report().tree().at("/violations/late").asLong()
        : 0;
  }

  /** Anything worse is no expected failure. */
  private static Outcome play(Seeds seeds, long seed) {
    Outcome outcome = new Simulation(seeds.scenario(seed)).run();
    if (!outcome.passed() && !(outcome instanceof Outcome.Finished run && run.wasOnlyLate())) {
      throw new IllegalStateException("seed " + seed + ": " + outcome.reason());
    }
    return outcome;
  }
}
