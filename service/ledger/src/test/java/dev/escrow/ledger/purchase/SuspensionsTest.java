package dev.escrow.ledger.purchase;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.EvenSplit;
import dev.escrow.ledger.LossStories;
import dev.escrow.ledger.RosterGame;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class SuspensionsTest {
  private static final int STEWARD = 0;
  private static final int HEIR = 1;
  private static final int NEXT_HEIR = 2;
  private static final Key ACME = Sites.key("acme");
  private static final Request REOPEN = new Request.Reopen(STEWARD);

  private final Sites sites = new Sites(4, 50, new EvenSplit());

  /** The heir hears of one purchase. The other meets a cut, gets no answer, and is spent. */
  @BeforeEach
  void loseTheSteward() {
    sites.settle(STEWARD, purchase("heard", 4));
    sites.see(STEWARD, 0b1110, 0);
    sites.send(STEWARD, purchase("unheard", 100));
    sites.isolate(STEWARD);
    assertThat(sites.send(STEWARD, new Request.Redeem(ACME, own("job"), 100)).isYes()).isTrue();
    sites.send(HEIR, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();
  }

  private static Request purchase(String id, long units) {
    return new Request.Purchase(ACME, "acme", own(id), units, STEWARD);
  }

  private static Request find(String id) {
    return new Request.Reconcile(ACME, own(id), false);
  }

  private static Request block(String id) {
    return new Request.Reconcile(ACME, own(id), true);
  }

  @Test
  void aPurchaseThatOnlyTheLostStewardKnewOfIsNotCreditedAgain() {
    assertThat(sites.settle(HEIR, purchase("unheard", 100))).isEqualTo(No.SUSPENDED);
  }

  @Test
  void knownPurchasesReplayAndMintedOnesAreCredited() {
    var minted = new Request.Purchase(ACME, "acme", sites.minted("new", HEIR), 1, HEIR);

    assertThat(sites.settle(HEIR, purchase("heard", 4))).isEqualTo(new Yes(4, STEWARD, true));
    assertThat(sites.settle(HEIR, minted)).isEqualTo(new Yes(1, HEIR, false));
  }

  @Test
  void theOperatorLearnsWhichPurchasesAreKnown() {
    assertThat(sites.settle(HEIR, find("heard"))).isEqualTo(new Yes(4, STEWARD, true));
    assertThat(sites.settle(HEIR, find("unheard"))).isEqualTo(No.NOT_CHARGED);
    assertThat(sites.settle(HEIR, block("heard"))).isEqualTo(new Yes(4, STEWARD, true));
    assertThat(sites.settle(HEIR, block("unheard"))).isEqualTo(No.BLOCKED);
    assertThat(sites.settle(HEIR, find("unheard"))).isEqualTo(No.BLOCKED);
  }

  @Test
  void reopenedAccountsTakeEveryPurchaseButTheBlockedOnes() {
    sites.reload(HEIR);
    assertThat(sites.ledger(HEIR).suspended()).containsExactly(STEWARD);
    sites.settle(HEIR, block("unheard"));
    assertThat(sites.settle(HEIR, REOPEN)).isEqualTo(new Yes(0, HEIR, false));

    assertThat(sites.settle(HEIR, purchase("unheard", 100))).isEqualTo(No.BLOCKED);
    assertThat(sites.settle(HEIR, purchase("new", 7))).isEqualTo(new Yes(7, HEIR, false));
    assertThat(sites.settle(HEIR, block("too late"))).isEqualTo(No.NOT_SUSPENDED);
  }

  @Test
  void aPurchaseThatAWitnessHasYetToPassOnIsNotBlocked() {
    int witness = 3;
    Sites four = new Sites(4, 50, new EvenSplit());
    four.cutOff(1 << HEIR | 1 << NEXT_HEIR);
    four.see(STEWARD, 1 << HEIR | 1 << NEXT_HEIR, 0);
    assertThat(four.settle(STEWARD, purchase("order", 40))).isNull();
    four.cutOff(1 << STEWARD | 1 << witness);
    four.send(HEIR, new Request.Fence(STEWARD, true));
    four.runUntilSettled();

    assertThat(four.settle(HEIR, find("order"))).isEqualTo(No.UNDECIDED);
    assertThat(four.settle(HEIR, block("order"))).isEqualTo(No.UNDECIDED);
    four.isolate(STEWARD);
    four.runUntilSettled();
    assertThat(four.settle(HEIR, block("order"))).isEqualTo(new Yes(40, STEWARD, true));
  }

  @Test
  void theNextHeirSuspendsTheAccountsAfresh() {
    sites.settle(HEIR, block("unheard"));
    sites.settle(HEIR, REOPEN);
    assertThat(sites.settle(NEXT_HEIR, REOPEN)).isEqualTo(No.NOT_SUSPENDED);
    sites.cutOff(1 << STEWARD | 1 << HEIR);
    sites.send(NEXT_HEIR, new Request.Fence(HEIR, false));
    sites.runUntilSettled();

    assertThat(sites.settle(NEXT_HEIR, purchase("unheard", 100))).isEqualTo(No.SUSPENDED);
  }

  @Test
  void aSuspensionEndsWithTheRetentionPeriodAndAnUnrelatedFenceDoesNotRenewIt() {
    sites.elapse(Duration.ofDays(30).toMillis());
    assertThat(sites.settle(HEIR, purchase("new", 7))).isEqualTo(No.SUSPENDED);
    sites.elapse(1000);
    sites.cutOff(1 << STEWARD | 1 << NEXT_HEIR);
    assertThat(sites.send(HEIR, new Request.Fence(NEXT_HEIR, false)).isYes()).isTrue();

    assertThat(sites.settle(HEIR, purchase("new", 7))).isEqualTo(new Yes(7, HEIR, false));
  }

  @Test
  void aSlotThatMovesIsSuspendedUntilItsTokenHasFollowedItsIds() {
    int next = 3; // It is not asked to be a witness.
    Sites four = new Sites(4, 50, new LossStories.NoLoans());
    four.send(STEWARD, purchase("order", 40));
    four.runUntilQuiet(List.of(Lane.URGENT));
    four.send(STEWARD, new Request.Move(next));
    four.runUntilQuiet(List.of(Lane.URGENT));
    four.reload(STEWARD);
    assertThat(four.send(next, purchase("new", 7)).answer).isEqualTo(No.UNDECIDED);
    four.runUntilSettled();

    assertThat(four.settle(next, purchase("order", 40))).isEqualTo(new Yes(40, STEWARD, true));
    assertThat(four.settle(next, purchase("new", 7))).isEqualTo(new Yes(7, next, false));
  }

  @Test
  @Tag("long")
  void noPurchaseIsCreditedTwiceWheneverTheOperatorReopens() {
    RosterGame.playSeeds(600, Game::new);
  }

  /** Callers retry a few purchases at every site, and now and then an operator reopens. */
  private static final class Game extends RosterGame {
    /** The sites that the operator has stopped, as one must before comparing the payments. */
    private int stopped;

    Game(SplittableRandom random) {
      super(random, false);
    }

    @Override
    public void call(int site) {
      if (random.nextInt(30) == 0) {
        reopenAt(survivor());
      }
      String account = "account-" + random.nextInt(3);
      RequestId id = own(account + "/" + (sent.size() / 10 + random.nextInt(4)));
      var order = new Request.Purchase(Sites.key(account), account, id, 10, site);
      int steward = order.decidedBy(sites.ledger(site).topology(), site);
      if ((stopped >> steward & 1) == 0) {
        sent.add(new Sent(steward, order, sites.send(steward, order)));
      }
    }

    private void reopenAt(int heir) {
      stopped |= fencedAt(heir);
      for (int firstSteward : sites.ledger(heir).suspended()) {
        for (Sent attempt : sent) {
          var order = (Request.Purchase) attempt.request();
          var block = new Request.Reconcile(order.account(), order.id(), true);
          if ((stopped >> attempt.site() & 1) != 0
              && sites.send(heir, block).answer == No.UNDECIDED
              && sites.ledger(heir).topology().stewardOf(order.account()) == heir) {
            return; // The command gives up, and the operator runs it again later.
          }
        }
        assertThat(sites.send(heir, new Request.Reopen(firstSteward)).isYes()).isTrue();
      }
    }

    @Override
    public void audit() {
      assertThat(sent)
          .filteredOn(attempt -> attempt.pending().answer instanceof Yes yes && !yes.replayed())
          .map(attempt -> attempt.request().id())
          .doesNotHaveDuplicates();
      int steward = stewardOf(ACME);
      reopenAt(steward);
      assertThat(sites.settle(steward, purchase("new", 1))).isEqualTo(new Yes(1, steward, false));
    }
  }
}
