package dev.escrow.simulator;

import dev.escrow.bugs.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("long")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BillingSeedsTest {
  private final PlayedSeeds seeds = PlayedSeeds.of(Seeds.Family.BILLING, 100, Map.of(7L, 11));

  @Test
  void refundsWithdrawalsAndFreezesOnRandomClustersUnderRandomFaultsGiveNoWrongAnswer() {
    var others =
        seeds.failures().stream().filter(failure -> !isTheFallenWriteOff(failure)).toList();
    new PlayedSeeds(others, seeds.knownLate()).assertThatNoOtherFails();
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void theFeedsListNoMoreThanIsWrittenOff() {
    KnownBug.showsIf(
        seeds.failures().stream().anyMatch(BillingSeedsTest::isTheFallenWriteOff),
        "a write-off has fallen with no event");
  }

  private static boolean isTheFallenWriteOff(Seeds.Result failure) {
    return failure.seed() == 72
        && String.valueOf(failure.reason())
            .matches(".*the feeds' write-offs .* 50, and not 49 to 49");
  }

  @Test
  @ExpectedToFail(value = "see journal/checking-billing.md", withExceptions = KnownBug.class)
  void billingMakesNoAnswerLateWithNoFaultNear() {
    seeds.showTheKnownOnes();
  }
}
