package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.steward.Claims;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** "Overloaded" says that an ID was not charged, so full disks must not say it of one in doubt. */
class DisksFullTest {
  private static final int STEWARD = 0;
  private static final int HEIR = 1;
  private static final Key ACME = Sites.key("acme");

  private final Sites sites = new Sites(3, 50, new EvenSplit());

  private static Request purchase(String id) {
    return new Request.Purchase(ACME, "acme", own(id), 90, STEWARD);
  }

  @Test
  void theRetryOfAWaitingRedemptionIsUndecided() {
    sites.settle(STEWARD, purchase("order"));
    var job = new Redeem(ACME, own("job"), 90);
    Pending first = sites.send(HEIR, job);
    sites.disksFull = true;

    assertThat(sites.send(HEIR, job).answer).isEqualTo(No.UNDECIDED);
    assertThat(sites.send(HEIR, new Redeem(ACME, own("new"), 1)).answer).isEqualTo(No.DISKS_FULL);
    sites.runUntilQuiet();
    assertThat(first.isYes()).isTrue();
    assertThat(sites.send(HEIR, job).isYes()).isTrue();
  }

  @Test
  void aNearlyFullStewardLeavesAsksBeyondItsRoomUndecidedAndDecidesTheirRetries() {
    sites.criticalSites = 1 << STEWARD;
    List<Request> jobs = oneMoreJobThanCriticalDisksHold();

    List<Pending> answers = sites.sendAll(HEIR, jobs);
    sites.runUntilQuiet();

    assertThat(answers.subList(0, jobs.size() - 1)).allMatch(job -> job.answer == No.INSUFFICIENT);
    assertThat(answers.getLast().answer).isEqualTo(No.UNDECIDED);
    assertThat(sites.settle(HEIR, jobs.getLast())).isEqualTo(No.INSUFFICIENT);
  }

  @Test
  void aStewardThatOnlyLacksRoomForIdsDecidesEveryAsk() {
    sites.fullSites = 1 << STEWARD;

    List<Pending> answers = sites.sendAll(HEIR, oneMoreJobThanCriticalDisksHold());
    sites.runUntilQuiet();

    assertThat(answers).allMatch(job -> job.answer == No.INSUFFICIENT);
  }

  private static List<Request> oneMoreJobThanCriticalDisksHold() {
    return IntStream.rangeClosed(0, Claims.MAX_ON_CRITICAL_DISKS)
        .<Request>mapToObj(job -> new Redeem(ACME, own("job-" + job), 1))
        .toList();
  }

  @Test
  void anIdThatALostSiteMayHaveCountedIsAnsweredAsUsual() {
    sites.send(STEWARD, purchase("unheard"));
    sites.isolate(STEWARD);
    var job = new Redeem(ACME, sites.minted("job", STEWARD), 1);
    assertThat(sites.send(STEWARD, job).isYes()).isTrue();
    sites.send(HEIR, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();
    sites.disksFull = true;

    assertThat(sites.settle(HEIR, purchase("unheard"))).isEqualTo(No.SUSPENDED);
    assertThat(sites.settle(HEIR, job)).isEqualTo(No.MINTED_FOR_FENCED);
    sites.settle(HEIR, new Request.Reconcile(ACME, own("unheard"), true));
    sites.settle(HEIR, new Request.Reopen(STEWARD));
    assertThat(sites.settle(HEIR, purchase("unheard"))).isEqualTo(No.BLOCKED);
    assertThat(sites.settle(HEIR, purchase("new"))).isEqualTo(No.DISKS_FULL);
  }
}
