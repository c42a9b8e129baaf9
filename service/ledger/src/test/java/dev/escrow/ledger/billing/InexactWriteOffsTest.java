package dev.escrow.ledger.billing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import dev.escrow.ledger.NoLoans;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.Refunded;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How the books count a refund once every site that had recorded them is lost. */
class InexactWriteOffsTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");
  private static final RequestId JOB = Sites.own("job");
  private static final Request REFUND = new Request.Refund(ACME, JOB, 4);

  private Sites sites = new Sites(3, 50, new NoLoans());
  private int fenced;

  @BeforeEach
  void sellTenUnitsAtEastAndSpendThem() {
    sites.meet();
    sites.settle(EAST, new Request.Purchase(ACME, "acme", sites.minted("order", EAST), 10, EAST));
    sites.settle(EAST, new Request.Redeem(ACME, JOB, 10));
  }

  private void fence(int lost, int survivor) {
    fenced |= 1 << lost;
    sites.cutOff(fenced);
    sites.settle(survivor, new Request.Fence(lost, true));
    sites.runUntilSettled();
  }

  private Answer.Balance balanceAt(int steward) {
    var balance = (Answer.Balance) requireNonNull(sites.settle(steward, new Request.Balance(ACME)));
    assertThat(balance.complete()).isTrue();
    return balance;
  }

  @Test
  void aLostSitesRefundIsNotCountedAsASale() {
    sites.isolate(STEWARD);
    sites.send(EAST, REFUND);
    Sites.Pending next = sites.send(WEST, new Request.Redeem(ACME, sites.minted("next", WEST), 4));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    assertThat(next.answer).isInstanceOf(Yes.class);

    fence(EAST, STEWARD);

    Answer.Balance balance = balanceAt(STEWARD);
    assertThat(balance.purchased()).isEqualTo(14);
    assertThat(balance.refunded()).isEqualTo(4);
  }

  @Test
  void aRefundThatIsRepeatedAfterAJoinCountsOnceWhenOnlyTheNewSiteIsLeft() {
    sites.settle(EAST, REFUND);
    sites.reload(STEWARD);
    int newcomer = sites.join();
    sites.runUntilSettled();
    assertThat(sites.settle(EAST, REFUND)).isEqualTo(new Refunded(4, true, true));

    List.of(WEST, STEWARD, EAST).forEach(founder -> fence(founder, newcomer));

    assertThat(balanceAt(newcomer).refunded()).isEqualTo(4);
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void soDoesOneFromBeforeVersion12() {
    sites = new Sites(3, 50, new NoLoans());
    sites.version = ProtocolVersion.FIRST;
    sellTenUnitsAtEastAndSpendThem();
    sites.settle(EAST, REFUND);
    sites.version = ProtocolVersion.NEWEST;
    sites.elapse(1);
    sites.runUntilSettled();
    int newcomer = sites.join();
    sites.runUntilSettled();
    assertThat(sites.settle(EAST, REFUND)).isEqualTo(new Refunded(4, true, true));

    List.of(WEST, STEWARD, EAST).forEach(founder -> fence(founder, newcomer));

    assertThat(KnownBug.showsAs(8L, balanceAt(newcomer).refunded())).isEqualTo(4);
  }

  /** The new site is sent the records in the bulk lane, and this cuts that after each record. */
  @Test
  void aNewSiteThatLacksAnUnpaidRefundSaysThatItsLossesAreUnknown() {
    int unknown = 0;
    int exact = 0;
    for (int records = 0; records < 16; records++) {
      sites = new Sites(3, 50, new NoLoans());
      fenced = 0;
      sellTenUnitsAtEastAndSpendThem();
      fence(EAST, STEWARD);
      assertThat(sites.settle(STEWARD, REFUND)).isInstanceOf(Refunded.class);
      fence(WEST, STEWARD);
      int newcomer = sites.join();
      for (int left = records; left >= 0; left--) {
        sites.elapse(100);
        sites.runUntilQuiet(List.of(Lane.URGENT));
        sites.deliverMessages(newcomer, STEWARD, Lane.BULK, Integer.MAX_VALUE);
        sites.confirm(STEWARD, newcomer, Lane.URGENT);
        sites.confirm(newcomer, STEWARD, Lane.URGENT);
        if (left > 0) {
          sites.deliverMessages(STEWARD, newcomer, Lane.BULK, 0);
          sites.confirm(STEWARD, newcomer, Lane.BULK);
        }
      }
      fence(STEWARD, newcomer);

      if (sites.ledger(newcomer).lostBooks() == 1 << STEWARD) {
        unknown++;
      } else {
        exact++;
        assertThat(balanceAt(newcomer).refunded()).isEqualTo(4);
      }
    }
    assertThat(unknown).as("unknown").isPositive();
    assertThat(exact).as("exact").isPositive();
  }

  @Test
  void soDoesOneThatIsRaisedBesideAForgottenOneAndANewOne() {
    sites.settle(EAST, REFUND);
    for (int hour = 0; hour < 60; hour++) {
      sites.elapse(3_600_000);
      sites.runUntilSettled();
    }
    RequestId raised = Sites.own("raised");
    sites.settle(EAST, new Request.Redeem(ACME, raised, 3));
    sites.settle(EAST, new Request.Refund(ACME, raised, 2));
    int newcomer = sites.join();
    sites.runUntilSettled();
    sites.settle(EAST, new Request.Refund(ACME, raised, 3));
    sites.settle(EAST, new Request.Redeem(ACME, JOB, 1));
    sites.settle(EAST, new Request.Refund(ACME, JOB, 1));

    List.of(WEST, STEWARD, EAST).forEach(founder -> fence(founder, newcomer));
    assertThat(balanceAt(newcomer).refunded()).isEqualTo(4 + 3 + 1);
  }
}
