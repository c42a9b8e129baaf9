package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new steward does not know which 404s the last one has given. */
class StaleAfterAMoveTest {
  private static final int OLD = 0;
  private static final Key ACME = Sites.key("acme");

  private final Sites sites = new Sites(4, 50, new EvenSplit());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPurchaseFromBeforeItsLookupIsStale(boolean isFenced) {
    var purchase = new Request.Purchase(ACME, "acme", own("payment"), 5, 1);
    sites.elapse(1_000);
    assertThat(sites.settle(OLD, new Request.PurchaseLookup(ACME, purchase.id())))
        .isEqualTo(Answer.No.NO_SUCH_PURCHASE);
    int steward = changeSteward(isFenced);

    assertThat(sites.settle(steward, purchase.withAge(sinceTheStart(steward), 0)))
        .isEqualTo(Answer.No.STALE);
    assertThat(sites.settle(steward, purchase.withAge(10, 0))).isInstanceOf(Answer.Yes.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsARefundFromBeforeItsCharge(boolean isFenced) {
    var refund = new Request.Refund(ACME, own("job"), 5);
    sites.elapse(1_000);
    sites.settle(OLD, new Request.Purchase(ACME, "acme", own("payment"), 900, OLD));
    sites.runUntilSettled();
    assertThat(sites.settle(OLD, refund)).isInstanceOf(Answer.No.class);
    int steward = changeSteward(isFenced);
    assertThat(sites.settle(3, new Request.Redeem(ACME, own("job"), 5)))
        .isInstanceOf(Answer.Yes.class);

    assertThat(sites.settle(steward, refund.withAge(sinceTheStart(steward), 0)))
        .isEqualTo(Answer.No.STALE);
  }

  private long sinceTheStart(int site) {
    return sites.ledger(site).nowMillis() - 500;
  }

  private int changeSteward(boolean isFenced) {
    if (isFenced) {
      sites.isolate(OLD);
      sites.settle(1, new Request.Fence(OLD, false));
    } else {
      sites.settle(OLD, new Request.Move(1));
    }
    sites.runUntilSettled();
    int steward = sites.ledger(1).topology().stewardOf(ACME);
    sites.settle(steward, new Request.Reopen(OLD));
    sites.elapse(1_000);
    assertThat(steward).isNotEqualTo(OLD);
    return steward;
  }
}
