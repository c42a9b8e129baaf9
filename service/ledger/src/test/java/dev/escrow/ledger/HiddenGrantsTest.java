package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.base.Invariants;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An own ID whose grant a cut has hidden is sent elsewhere with other units. See
 * journal/bug-resubmitted-behind-a-hidden-grant.md.
 */
class HiddenGrantsTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final int SOUTH = 3;
  private static final Key ACME = Sites.key("acme");

  private Sites sites = new Sites(4, 50, new EvenSplit());

  private static Request job(long units) {
    return new Request.Redeem(ACME, own("job"), units);
  }

  /** Leaves 50 of the 100 units in reach, of which no site has 21. */
  private void hideAGrantOf30(boolean taken) {
    sites = new Sites(4, 50, new EvenSplit());
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 100, STEWARD));
    Pending first = sites.send(WEST, job(30));
    for (int round = 0; round < 2; round++) {
      for (int site : List.of(WEST, EAST, SOUTH)) {
        sites.deliver(site, STEWARD, Lane.URGENT);
      }
      sites.deliver(STEWARD, EAST, Lane.URGENT);
      sites.deliver(STEWARD, SOUTH, Lane.URGENT);
    }
    if (taken) {
      sites.deliver(STEWARD, WEST, Lane.URGENT);
    }
    sites.isolate(WEST);
    assertThat(first.isYes()).isEqualTo(taken);
  }

  private long costAfterTheHeal() {
    sites.heal();
    sites.runUntilSettled();
    return 100 - sites.heldEverywhere(ACME);
  }

  @ParameterizedTest
  @CsvSource({"false, 25, 25", "false, 50, 50", "true, 25, 30", "true, 50, 50"})
  void theUnitsInReachPayAndTheIdCostsItsLargestCharge(boolean taken, long units, long cost) {
    hideAGrantOf30(taken);

    assertThat(sites.settle(EAST, job(units))).isInstanceOf(Answer.Yes.class);
    sites.reload(STEWARD);
    assertThat(costAfterTheHeal()).isEqualTo(cost);
  }

  @Test
  void aHiddenGrantPaysForNoOtherSitesAttempt() {
    hideAGrantOf30(true);
    assertThat(sites.settle(EAST, job(51))).isEqualTo(No.CUT_OFF);
    sites.settle(EAST, new Request.Redeem(ACME, own("rest"), 50));

    assertThat(sites.settle(EAST, job(30))).isEqualTo(No.CUT_OFF);
    assertThat(costAfterTheHeal()).isEqualTo(80);
  }

  @Test
  void aRivalThatIsWaitingAtTheHealIsToldThatTheIdIsCharged() {
    hideAGrantOf30(true);
    Pending rival = sites.send(EAST, job(50));
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    sites.heal();
    Lane.ALL.forEach(lane -> sites.deliver(WEST, STEWARD, lane));

    assertThat(costAfterTheHeal()).isEqualTo(30);
    assertThat(rival.answer).isEqualTo(No.ID_REUSED);
  }

  @Test
  void noRefusalRestsOnASecondGrantThatIsOnItsWayAtTheHeal() {
    hideAGrantOf30(true);
    sites.send(EAST, job(25));
    for (int site : List.of(EAST, SOUTH)) {
      sites.deliver(site, STEWARD, Lane.URGENT);
    }
    sites.deliver(STEWARD, SOUTH, Lane.URGENT);
    sites.deliver(SOUTH, STEWARD, Lane.URGENT);
    sites.heal();
    Pending rest = sites.send(EAST, new Request.Redeem(ACME, sites.minted("rest", EAST), 70));
    for (int round = 0; round < 3; round++) {
      for (int site : List.of(WEST, SOUTH, EAST)) {
        sites.deliver(site, STEWARD, Lane.URGENT);
      }
      sites.deliver(STEWARD, WEST, Lane.URGENT);
      sites.deliver(STEWARD, SOUTH, Lane.URGENT);
    }
    sites.runUntilSettled();

    assertThat(rest.answer).isNotEqualTo(No.INSUFFICIENT);
  }

  @Test
  void noRefusalRestsOnAGrantThatWasSetAsideAndAnotherSitesCharge() {
    hideAGrantOf30(false);
    Invariants.check(sites.settle(EAST, job(51)) == No.CUT_OFF, "the rival is refused");
    sites.cutOff(1 << WEST | 1 << SOUTH);
    sites.send(SOUTH, new Request.Purchase(ACME, "acme", sites.minted("more", SOUTH), 10, SOUTH));
    Invariants.check(sites.send(SOUTH, job(5)).isYes(), "the other site pays");
    sites.heal();
    sites.send(EAST, job(30));
    Pending rest = sites.send(EAST, new Request.Redeem(ACME, sites.minted("rest", EAST), 80));
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    for (int round = 0; round < 3; round++) {
      for (int site : List.of(SOUTH, WEST)) {
        sites.deliver(STEWARD, site, Lane.URGENT);
        Lane.ALL.forEach(lane -> sites.deliver(site, STEWARD, lane));
      }
    }
    sites.runUntilSettled();

    assertThat(rest.answer).isNotEqualTo(No.INSUFFICIENT);
  }

  /** A fence may write units off, but must leave no more than the largest yes does. */
  @Test
  @Tag("long")
  void inAnyOrderNothingIsOverspentAndOnlyAFenceLosesUnits() {
    for (int seed = 0; seed < 1500; seed++) {
      var random = new SplittableRandom(seed);
      boolean taken = random.nextBoolean();
      hideAGrantOf30(taken);
      var sent = new ArrayList<Pending>();
      int lost = List.of(-1, -1, STEWARD, WEST).get(random.nextInt(4));
      for (int step = 0; step < 60; step++) {
        int site = random.nextInt(4);
        switch (random.nextInt(12)) {
          case 0, 1 ->
              sent.add(sites.send(site, job(List.of(5, 25, 30, 40).get(random.nextInt(4)))));
          case 2 -> {
            switch (random.nextInt(4)) {
              case 0 -> sites.heal();
              case 1 -> sites.isolate(site);
              default -> sites.reload(site);
            }
          }
          case 3 -> sites.deliver(site, STEWARD, Lane.BULK);
          case 4, 5, 6, 7 -> sites.deliver(site, STEWARD, Lane.URGENT);
          default -> sites.deliver(STEWARD, site, Lane.URGENT);
        }
      }
      if (lost < 0) {
        sites.heal();
      } else {
        sites.isolate(lost);
        sites.settle(EAST, new Request.Fence(lost, true));
      }
      sites.runUntilSettled();
      long largest = taken ? 30 : 0;
      for (Pending each : sent) {
        largest = Math.max(largest, each.answer instanceof Answer.Yes yes ? yes.units() : 0);
      }
      long left = 0;
      for (int site = 0; site < 4; site++) {
        left += site == lost ? 0 : sites.ledger(site).held(ACME);
      }
      assertThat(left).as("seed %d", seed).isBetween(lost < 0 ? 100 - largest : 0, 100 - largest);
    }
  }
}
