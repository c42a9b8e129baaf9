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
    seeds.assertThatNoOtherFails();
  }

  @Test
  @ExpectedToFail(value = "see journal/checking-billing.md", withExceptions = KnownBug.class)
  void billingMakesNoAnswerLateWithNoFaultNear() {
    seeds.showTheKnownOnes();
  }
}
