package dev.escrow.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.base.Invariants;
import dev.escrow.bugs.KnownBug;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * What has been copied outlives any two sites. Each story here loses more sites than that, or loses
 * them before the copies have left, and asserts what a caller would wish for. So each is expected
 * to fail. See journal/bug-what-only-a-lost-site-knew.md.
 */
class BeyondTheFaultModelTest extends LossStories {
  /** The steps before the last must not fail by an assertion, which would pass for the limit. */
  private void cutTheStewardOffAndSend(Request request) {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 100));
    sites.isolate(STEWARD);
    Invariants.check(sites.send(STEWARD, request).isYes(), "a site that is alone says yes");
    sites.send(HEIR, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();
  }

  @Test
  @ExpectedToFail(
      value = "No copy of the purchase ever left the lost site",
      withExceptions = KnownBug.class)
  void aPurchaseThatASiteAcknowledgedWhileCutOffFromAllOthersOutlivesIt() {
    cutTheStewardOffAndSend(mintedOrder(STEWARD, 40));

    assertThat(KnownBug.showsAs(100L, purchased())).isEqualTo(140);
  }

  @Test
  @ExpectedToFail(
      value = "No word of the refund ever left the lost site",
      withExceptions = KnownBug.class)
  void aRefundThatASiteAcknowledgedWhileCutOffFromAllOthersOutlivesIt() {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 100));
    sites.settle(EAST, redeem("job", 10));
    sites.isolate(EAST);
    Answer refund = sites.settle(EAST, new Request.Refund(ACME, Sites.own("job"), 4));
    Invariants.check(refund instanceof Answer.Refunded, "a site that is alone says yes");
    fence(EAST);

    var balance = (Answer.Balance) requireNonNull(sites.settle(STEWARD, new Request.Balance(ACME)));
    assertThat(KnownBug.showsAs(100L, balance.purchased())).isEqualTo(104);
  }

  @Test
  @ExpectedToFail(
      value = "To the survivors the ID is new, and an empty account must refuse a new ID",
      withExceptions = KnownBug.class)
  void anIdThatASiteChargedWhileCutOffFromAllOthersIsNotToldInsufficient() {
    cutTheStewardOffAndSend(redeem("job", 100));

    assertThat(KnownBug.showsAs(No.INSUFFICIENT, sites.settle(HEIR, redeem("job", 100))))
        .isIn(No.UNDECIDED, new Yes(100, STEWARD, true));
  }

  @Test
  @ExpectedToFail(
      value = "The heir cannot tell it from the retry of a purchase that was credited and spent",
      withExceptions = KnownBug.class)
  void aNewPurchaseUnderAnOwnIdIsCreditedBeforeTheAccountIsReopened() {
    cutTheStewardOffAndSend(order("last order", 40));

    assertThat(KnownBug.showsAs(No.SUSPENDED, sites.settle(HEIR, order("new order", 40))))
        .isInstanceOf(Yes.class);
  }

  @Test
  @ExpectedToFail(
      value =
          "The two lost sites were cut off from all others, so no copy of the purchase ever left them",
      withExceptions = KnownBug.class)
  void aPurchaseOutlivesItsSellerAndItsWitness() {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 100));
    sites.cutOff(1 << HEIR | 1 << EAST);
    Answer topUp = sites.settle(STEWARD, order("top-up", 40));
    Invariants.check(topUp instanceof Yes, "one witness is enough");
    sites.cutOff(1 << STEWARD | 1 << WEST);
    sites.send(HEIR, new Request.Fence(STEWARD, true));
    sites.send(HEIR, new Request.Fence(WEST, true));
    sites.runUntilSettled();

    assertThat(KnownBug.showsAs(100L, purchased())).isEqualTo(140);
  }

  @Test
  @ExpectedToFail(
      value = "The yes waits for two other sites, and not for the copies to the rest",
      withExceptions = KnownBug.class)
  void aPurchaseOutlivesItsSellerAndBothWitnesses() {
    sites = new Sites(4, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 100));
    Pending topUp = sites.send(STEWARD, order("top-up", 40));
    reach(STEWARD, HEIR, WEST);
    long acknowledged = topUp.isYes() ? 140 : 100;
    loseAndFence(STEWARD, HEIR, WEST);
    Invariants.check(!sites.ledger(EAST).isCounting(), "the census has ended");

    var balance = (Answer.Balance) requireNonNull(sites.settle(EAST, new Request.Balance(ACME)));
    KnownBug.showsIf(acknowledged == 140 && balance.purchased() == 100, "the top-up is gone");
    assertPurchased(acknowledged);
  }

  @Test
  @ExpectedToFail(value = "An ID is kept at three sites", withExceptions = KnownBug.class)
  void anIdOutlivesThreeSitesThatAreLostTogether() {
    sites = new Sites(4, 50, new NoLoans());
    List<Request> jobs = IntStream.range(0, 20).mapToObj(job -> redeem("job" + job, 1)).toList();
    sites.settle(WEST, mintedOrder(WEST, jobs.size()));
    Invariants.check(
        sites.sendAll(WEST, jobs).stream().allMatch(Pending::isYes), "it has the rights");
    pass(HOUR);
    loseAndFence(STEWARD, HEIR, WEST);
    Invariants.check(!sites.ledger(EAST).isCounting(), "the losses are final");
    List<Pending> retries = sites.sendAll(EAST, jobs);
    sites.runUntilSettled();

    KnownBug.showsIf(
        retries.stream().allMatch(retry -> retry.answer == No.INSUFFICIENT), "all are refused");
    assertThat(retries).extracting(retry -> retry.answer).containsOnly(new Yes(1, WEST, true));
  }
}
