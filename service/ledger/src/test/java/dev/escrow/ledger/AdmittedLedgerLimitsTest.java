package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.base.Invariants;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.Request;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Limits that the guarantees admit and the contract does not. Each story asserts the contract. */
class AdmittedLedgerLimitsTest {
  private static final int STEWARD = 0;
  private static final int HEIR = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");
  private static final long HOUR = 3_600_000;

  private final Sites sites = new Sites(3, 50, new EvenSplit());

  private void buy(long units) {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), units, STEWARD));
  }

  private static Request redeem(String id, long units) {
    return new Request.Redeem(ACME, own(id), units);
  }

  private void passHours(int hours) {
    IntStream.range(0, hours).forEach(_ -> sites.elapse(HOUR));
  }

  private void settlePaymentsOf(int holder) {
    sites.runUntilQuiet();
    sites.confirm(holder, STEWARD, Lane.BULK);
    sites.elapse(5_000);
    sites.runUntilSettled();
  }

  private void fenceTheSteward() {
    sites.isolate(STEWARD);
    assertThat(sites.send(HEIR, new Request.Fence(STEWARD, false)).isYes()).isTrue();
    sites.runUntilSettled();
  }

  private long writtenOff() {
    return sites.ledger(HEIR).writtenOff(0).losses().stream().mapToLong(Loss::units).sum();
  }

  @Test
  void aRetryWithinTheRetentionPeriodCountsOnceThoughACutOfTwoHoursHoldsUpItsReport() {
    buy(100);
    sites.settle(HEIR, redeem("job", 5));
    passHours(23);
    sites.isolate(WEST);
    assertThat(sites.send(WEST, redeem("job", 5)).isYes()).isTrue();
    passHours(2);
    sites.heal();
    sites.runUntilSettled();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(95);
  }

  @Test
  void anIdThatTwoSurvivorsChargeAcrossAFenceIsPaidForOnce() {
    buy(100);
    sites.settle(WEST, redeem("job", 5));
    settlePaymentsOf(WEST);
    fenceTheSteward();

    assertThat(sites.settle(HEIR, redeem("job", 5))).isInstanceOf(Yes.class);
    sites.runUntilSettled();

    long held = sites.ledger(HEIR).held(ACME) + sites.ledger(WEST).held(ACME);
    assertThat(held + writtenOff()).isEqualTo(95);
  }

  @Test
  void anIdThatTwoSurvivorsChargeBeforeAFenceIsPaidForOnce() {
    buy(100);
    sites.settle(HEIR, redeem("first", 1));
    sites.settle(WEST, redeem("second", 1));
    sites.runUntilSettled();
    sites.isolate(STEWARD);
    long before = sites.ledger(HEIR).held(ACME) + sites.ledger(WEST).held(ACME);
    if (!sites.send(HEIR, redeem("job", 5)).isYes()
        || !sites.send(WEST, redeem("job", 5)).isYes()) {
      throw new IllegalStateException("a survivor has too few rights");
    }
    fenceTheSteward();

    assertThat(sites.ledger(HEIR).held(ACME) + sites.ledger(WEST).held(ACME)).isEqualTo(before - 5);
  }

  @Test
  void anIdThatTwoSurvivorsChargeBeforeTheyNoticeTheLossIsPaidForOnce() {
    buy(100);
    long before = sites.ledger(HEIR).held(ACME) + sites.ledger(WEST).held(ACME);
    Invariants.check(sites.send(HEIR, redeem("job", 5)).isYes(), "it has the rights");
    Invariants.check(sites.send(WEST, redeem("job", 5)).isYes(), "it has the rights");
    sites.isolate(STEWARD);
    sites.send(HEIR, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();
    Invariants.check(!sites.ledger(HEIR).isCounting(), "the census has ended");

    assertThat(sites.ledger(HEIR).held(ACME) + sites.ledger(WEST).held(ACME)).isEqualTo(before - 5);
  }

  @Test
  void afterAFenceTheRetryOfASurvivorsChargeIsNotToldInsufficient() {
    buy(100);
    sites.settle(WEST, redeem("job", 100));
    settlePaymentsOf(WEST);
    fenceTheSteward();

    assertThat(sites.settle(HEIR, redeem("job", 100))).isNotEqualTo(No.INSUFFICIENT);
  }

  @Test
  void aClockThatWasOnceFarAheadDoesNotExpireEveryFreshId() {
    buy(100);
    long year = 365 * 24 * HOUR;
    sites.wallMillis += year;
    sites.settle(WEST, new Request.Redeem(ACME, sites.minted("future", WEST), 1));
    sites.wallMillis -= year;
    passHours(32);

    assertThat(sites.settle(WEST, new Request.Redeem(ACME, sites.minted("fresh", WEST), 1)))
        .isInstanceOf(Yes.class);
  }
}
