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
    sites.settle(STEWARD, order("order", 100));
    sites.send(STEWARD, order("last order", 40));
    fence(STEWARD);

    assertThat(KnownBug.showsAs(No.SUSPENDED, sites.settle(HEIR, order("new order", 40))))
        .isInstanceOf(Yes.class);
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
