package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Refunded;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A purchase or a refund gets its yes only once it would outlive its site. */
class EnoughWitnessesTest extends LossStories {
  private static final Request TOP_UP = order("top-up", 40);
  private static final Request LOOKUP = new Request.PurchaseLookup(ACME, own("top-up"));

  /** The site buys 100 units and spends 10. */
  private RequestId chargeAt(int site, int count, boolean minted) {
    sites = new Sites(count, 50, new NoLoans());
    sites.meet();
    sites.settle(site, new Request.Purchase(ACME, "acme", sites.minted("first", site), 100, site));
    RequestId job = minted ? sites.minted("job", site) : own("job");
    assertThat(sites.settle(site, new Request.Redeem(ACME, job, 10))).isInstanceOf(Yes.class);
    return job;
  }

  private void assertRefundedAt(int steward, long units) {
    assertThat(sites.settle(steward, new Request.Balance(ACME)))
        .extracting("purchased", "refunded")
        .containsExactly(100 + units, units);
  }

  @ParameterizedTest
  @CsvSource({"2, 1, true", "3, 1, false", "4, 1, true", "4, 2, false", "6, 2, true"})
  void aSideThatIsTooSmallRecordsNeitherAndGoesOnRedeeming(int count, int side, boolean minted) {
    RequestId job = chargeAt(STEWARD, count, minted);
    sites.split((1 << side) - 1);

    Request purchase = minted ? mintedOrder(STEWARD, 40) : TOP_UP;
    assertThat(sites.send(STEWARD, purchase).answer).isEqualTo(No.UNDECIDED);
    assertThat(sites.send(STEWARD, new Request.Refund(ACME, job, 4)).answer)
        .isEqualTo(No.UNDECIDED);
    assertThat(sites.send(STEWARD, redeem("rest", 90)).isYes()).isTrue();

    sites.heal();
    assertRefundedAt(STEWARD, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, true",
    "1, 1, false",
    "3, 2, true",
    "3, 2, false",
    "6, 3, true",
    "6, 3, false"
  })
  void aSideThatIsLargeEnoughSellsAndRefunds(int count, int side, boolean minted) {
    RequestId job = chargeAt(STEWARD, count, minted);
    sites.split((1 << side) - 1);

    assertThat(sites.settle(STEWARD, minted ? mintedOrder(STEWARD, 40) : TOP_UP))
        .isEqualTo(new Yes(40, STEWARD, false));
    assertThat(sites.settle(STEWARD, new Request.Refund(ACME, job, 4)))
        .isEqualTo(new Refunded(4, minted || side == count, false));
  }

  @Test
  void aLoneSiteReplaysAPurchaseThatHasHadItsWitnesses() {
    sites.settle(STEWARD, TOP_UP);
    sites.isolate(STEWARD);

    assertThat(sites.send(STEWARD, TOP_UP).answer).isEqualTo(new Yes(40, STEWARD, true));
    assertThat(sites.send(STEWARD, LOOKUP).answer).isEqualTo(new Yes(40, STEWARD, true));
  }

  @Test
  void aPurchaseThatACutCatchesHasNoYesUntilTheHeal() {
    Pending first = sites.send(STEWARD, TOP_UP);
    sites.split(1 << STEWARD | 1 << HEIR);
    sites.runUntilQuiet();
    sites.reload(STEWARD);

    assertThat(first.answer).isNull();
    assertThat(sites.send(STEWARD, TOP_UP).answer).isEqualTo(No.UNDECIDED);
    assertThat(sites.send(STEWARD, LOOKUP).answer).isEqualTo(No.UNDECIDED);
    sites.heal();
    assertThat(sites.settle(STEWARD, TOP_UP)).isEqualTo(new Yes(40, STEWARD, true));
  }

  @Test
  void aSlowSecondWitnessIsWaitedFor() {
    Pending purchase = sites.send(STEWARD, TOP_UP);
    for (int second = 0; second < 5; second++) {
      reach(STEWARD, HEIR);
      sites.elapse(1_000);
    }
    assertThat(purchase.answer).isNull();

    reach(STEWARD, EAST);
    assertThat(purchase.isYes()).isTrue();
    loseAndFence(STEWARD, HEIR);
    assertPurchased(40);
  }

  @Test
  void aForwarderDoesNotCountOnAnotherThatLacksThePurchase() {
    sites.see(STEWARD, 1 << HEIR, 0);
    sites.send(STEWARD, new Request.Purchase(ACME, "acme", own("top-up"), 40, WEST));
    sites.send(STEWARD, new Request.Purchase(ACME, "acme", own("top-up"), 40, EAST));
    reach(STEWARD, EAST, EAST);
    assertThat(sites.ledger(EAST).streams().holdsYes(STEWARD, own("top-up").key())).isTrue();

    reach(STEWARD, WEST, EAST);
    assertThat(sites.ledger(EAST).streams().holdsYes(STEWARD, own("top-up").key())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anHeirFindsWitnessesBeforeItShowsAPurchaseThatOnlyItHas(boolean byLookup) {
    sites = new Sites(5, 50, new NoLoans());
    sites.settle(STEWARD, order("order", 100));
    sites.send(STEWARD, TOP_UP);
    sites.deliver(STEWARD, HEIR, Lane.URGENT);
    beginToFence(STEWARD);

    Pending call = sites.send(HEIR, byLookup ? LOOKUP : TOP_UP);
    assertThat(call.answer).isNull();
    sites.reload(HEIR);
    sites.runUntilQuiet(List.of(Lane.URGENT));
    assertThat(call.answer).isEqualTo(new Yes(40, STEWARD, true));
    assertThat(sites.send(HEIR, TOP_UP).isYes()).isTrue();
    loseAndFence(HEIR);
    assertPurchased(140);
  }

  @Test
  void aSoleCopyFromBeforeTheUpgradeIsNotReplayedAlone() {
    sites.version = ProtocolVersion.FIRST;
    sites.isolate(STEWARD);
    assertThat(sites.send(STEWARD, TOP_UP).isYes()).isTrue();
    sites.version = ProtocolVersion.SECOND;
    sites.heal();
    sites.runUntilQuiet(List.of(Lane.URGENT));
    sites.isolate(STEWARD);

    assertThat(sites.send(STEWARD, TOP_UP).answer).isEqualTo(No.UNDECIDED);
    assertThat(sites.send(STEWARD, LOOKUP).answer).isEqualTo(No.UNDECIDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefundWaitsForTwoWitnessesAndOutlivesItsSiteAndOneOfThem(boolean minted) {
    RequestId job = chargeAt(EAST, 4, minted);
    sites.isolate(STEWARD);
    Pending refund = sites.send(EAST, new Request.Refund(ACME, job, 4));
    for (int witness : List.of(HEIR, WEST)) {
      sites.elapse(2_000);
      sites.reload(EAST);
      assertThat(refund.answer).isNull();
      sites.deliver(EAST, witness, Lane.BULK);
      reach(EAST, witness);
    }
    assertThat(refund.answer).isEqualTo(new Refunded(4, minted, false));
    sites.reload(WEST);

    loseAndFence(EAST, HEIR);

    assertRefundedAt(STEWARD, 4);
  }

  @Test
  void aMintedIdsRefundThatItsStewardHadHeardOfCountsOnce() {
    RequestId job = chargeAt(EAST, 4, /* minted= */ true);
    sites.settle(EAST, new Request.Refund(ACME, job, 4));

    loseAndFence(EAST);
    assertRefundedAt(STEWARD, 4);
    loseAndFence(STEWARD);
    assertRefundedAt(HEIR, 4);
  }

  @Test
  void aLowerRefundStatesAHigherTotalOnlyOnceThatHasWitnesses() {
    RequestId job = chargeAt(EAST, 4, /* minted= */ false);
    sites.settle(WEST, redeem("job", 10));
    sites.send(EAST, new Request.Refund(ACME, job, 8));
    Pending lower = sites.send(WEST, new Request.Refund(ACME, job, 4));
    for (int round = 0; round < 2; round++) {
      sites.reload(WEST);
      List.of(STEWARD, HEIR, EAST).forEach(site -> sites.deliver(WEST, site, Lane.BULK));
      sites.runUntilQuiet(List.of(Lane.URGENT));
    }
    assertThat(lower.answer).isEqualTo(new Refunded(8, true, true));

    loseAndFence(EAST, WEST);

    assertRefundedAt(STEWARD, 8);
  }
}
