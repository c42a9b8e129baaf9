package dev.escrow.ledger.steward;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.EvenSplit;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A duplicate's units count as balance from its charge until its payer has taken them back. */
class VoidsTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");
  private static final long HOUR_MILLIS = 3_600_000;

  private final Sites sites = new Sites(3, 50, new EvenSplit());

  VoidsTest() {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 100, STEWARD));
  }

  private static Request job(String id, long units) {
    return new Request.Redeem(ACME, own(id), units);
  }

  private static long redeemed(Pending read) {
    assertThat(read.answer).extracting("complete").isEqualTo(true);
    return read.answer instanceof Answer.Balance balance
        ? balance.purchased() - balance.heldBySite().stream().mapToLong(units -> units).sum()
        : -1;
  }

  @Test
  void theLaterPayerTakesBackTheSmallerAmount() {
    sites.settle(EAST, job("a", 4));
    sites.elapse(1_000);
    sites.send(WEST, job("a", 7));
    sites.deliver(WEST, STEWARD, Lane.BULK);
    sites.deliver(STEWARD, WEST, Lane.URGENT);

    assertThat(sites.ledger(WEST).held(ACME)).isEqualTo(25 - 7 + 4);
  }

  @Test
  void threeAmountsCostTheLargestThoughEverySiteIsReloadedBetweenTheirVoids() {
    for (int site : List.of(STEWARD, EAST, WEST)) {
      sites.send(site, job("a", 3 + 2L * site));
      sites.elapse(1_000);
    }
    for (int payer : List.of(WEST, EAST)) {
      sites.deliver(payer, STEWARD, Lane.BULK);
      IntStream.range(0, sites.count()).forEach(sites::reload);
    }
    sites.runUntilQuiet();

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(93);
    assertThat(sites.settle(EAST, job("too much", 94))).isEqualTo(No.INSUFFICIENT);
  }

  @Test
  void aGenerationIsNotSettledWhileOneOfItsVoidsIsUnanswered() {
    sites.send(EAST, job("a", 5));
    sites.elapse(1_000);
    sites.send(WEST, job("a", 5));
    for (int hour = 0; hour < 10; hour++) {
      sites.elapse(HOUR_MILLIS);
      sites.runUntilQuiet(List.of(Lane.URGENT));
    }
    List.of(EAST, WEST).forEach(payer -> sites.deliver(payer, STEWARD, Lane.BULK));
    assertThat(sites.ledger(STEWARD).indexInput().settled(0)).isEqualTo(-1);

    sites.runUntilQuiet();
    assertThat(sites.ledger(STEWARD).indexInput().settled(0)).isPositive();
  }

  @Test
  void aBusyAccountIsRefusedThoughItsLatestChargeIsNeverChecked() {
    sites.send(EAST, job("first", 10));
    Pending tooMuch = sites.send(WEST, new Request.Redeem(ACME, sites.minted("large", WEST), 91));
    for (int next = 0; next < 3; next++) {
      sites.runUntilQuiet(List.of(Lane.URGENT));
      sites.send(EAST, job("next" + next, 1));
      sites.send(STEWARD, new Request.Balance(ACME)); // Its poll brings the newest totals.
      sites.runUntilQuiet(List.of(Lane.URGENT));
      sites.reload(STEWARD);
      sites.deliverCharges(EAST, STEWARD, 1);
    }

    assertThat(tooMuch.answer).isEqualTo(No.INSUFFICIENT);
  }

  @Test
  void behindABacklogABalanceHasTotalsAndAnySiteCanRedeemItsRemainder() {
    sites.settle(EAST, job("checked", 3));
    sites.settle(STEWARD, new Request.Balance(ACME));
    for (int turn = 0; turn < 3; turn++) {
      sites.elapse(5_000);
    }
    sites.send(EAST, job("a", 10));
    sites.send(WEST, job("a", 10));
    Pending read = sites.send(STEWARD, new Request.Balance(ACME));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    sites.elapse(1_000);
    assertThat(read.answer).isEqualTo(new Answer.Balance(100, List.of(50L, 12L, 15L), false, 20));

    Pending rest = sites.send(WEST, job("rest", 77));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    assertThat(rest.isYes()).isTrue();
  }

  /** The retry's site has heard nothing of the first charge, and its own sorts as the earlier. */
  @Test
  void aYesStillCountsInABalanceThoughARetryAfterThePollHasVoidedIt() {
    sites.send(WEST, job("a", 5));
    Pending read = sites.send(STEWARD, new Request.Balance(ACME));
    sites.deliver(STEWARD, EAST, Lane.URGENT);
    sites.send(EAST, job("a", 5));
    List.of(EAST, WEST).forEach(payer -> sites.deliver(payer, STEWARD, Lane.BULK));
    sites.deliver(STEWARD, WEST, Lane.URGENT);
    assertThat(sites.ledger(WEST).held(ACME)).as("after its void").isEqualTo(25);
    sites.deliver(WEST, STEWARD, Lane.URGENT);
    sites.reload(STEWARD);
    sites.runUntilQuiet();

    assertThat(redeemed(read)).isEqualTo(5);
  }

  @Test
  void aBalanceIsCompleteThoughNewDuplicatesNeverStop() {
    List.of(EAST, WEST).forEach(payer -> sites.send(payer, job("before", 1)));
    Pending read = sites.send(STEWARD, new Request.Balance(ACME));
    for (int round = 0; round < 2; round++) {
      for (int payer : List.of(EAST, WEST)) {
        sites.deliver(STEWARD, payer, Lane.URGENT);
        sites.send(payer, job("later" + round, 1));
      }
      for (int payer : List.of(EAST, WEST)) {
        Lane.ALL.forEach(lane -> sites.deliver(payer, STEWARD, lane));
        sites.reload(STEWARD);
      }
    }

    assertThat(redeemed(read)).isOne();
  }

  @Test
  void aLookupOfTwoEqualChargesNamesTheSiteWhoseChargeStands() {
    sites.settle(WEST, job("a", 5));
    sites.elapse(1_000);
    sites.settle(EAST, job("a", 5));

    assertThat(sites.settle(STEWARD, new Request.Lookup(ACME, own("a"))))
        .isEqualTo(new Answer.Yes(5, WEST, true));
  }
}
