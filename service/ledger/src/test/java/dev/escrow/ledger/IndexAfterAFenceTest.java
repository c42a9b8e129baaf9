package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One site charges an ID 1 unit. Another then charges it 30, and is lost. */
class IndexAfterAFenceTest extends LossStories {
  private static final Request LOOKUP = new Request.Lookup(ACME, own("job"));

  @BeforeEach
  void loseTheSiteWithTheLargerCharge() {
    sites = new Sites(4, 50, new NoLoans());
    for (int seller : new int[] {HEIR, WEST, EAST}) {
      sites.settle(seller, mintedOrder(seller, 50));
    }
    assertThat(sites.settle(WEST, redeem("job", 1))).isEqualTo(new Yes(1, WEST, false));
    pass(1_000);
    assertThat(sites.settle(EAST, redeem("job", 30))).isEqualTo(new Yes(30, EAST, false));
    fence(EAST);
  }

  @Test
  void aLookupStatesTheLostSitesLargerCharge() {
    assertThat(sites.settle(STEWARD, LOOKUP)).isEqualTo(new Yes(30, EAST, true));
  }

  @Test
  void aStillLargerChargeThatFollowsItsSitesPollDoesNotLowerTheLookup() {
    Pending lookup = sites.send(STEWARD, LOOKUP);
    reach(STEWARD, HEIR);
    assertThat(sites.send(HEIR, redeem("job", 40)).answer).isEqualTo(new Yes(40, HEIR, false));
    sites.deliver(HEIR, STEWARD, Lane.BULK);
    sites.runUntilSettled();

    assertThat(lookup.answer).isIn(new Yes(30, EAST, true), new Yes(40, HEIR, true));
  }

  @Test
  void aRecoveredIndexThatRestartsNeedsNoOtherSitesIndexForARefusal() {
    sites.stoppedIndexes = 1 << HEIR;
    sites.index(STEWARD, 0).crash();

    assertThat(sites.settle(WEST, redeem("too much", 1_000))).isEqualTo(No.INSUFFICIENT);
  }

  @Test
  void aRecoveredIndexThatLosesItsDiskRecoversAgain() {
    sites.index(STEWARD, 0).storage.lose();

    assertThat(sites.settle(STEWARD, LOOKUP)).isEqualTo(new Yes(30, EAST, true));
  }
}
