package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.feed.EventType;
import dev.escrow.ledger.membership.Retirement.Stage;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Label;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site that has finished retiring can leave, however busy the others are. */
class DrainedSiteTest {
  private static final int STEWARD = 0;
  private static final int DRAINED = 2;
  private static final Key ACME = Sites.key("acme");

  private final Sites sites = new Sites(3, 50, new EvenSplit());

  @Test
  void itLeavesJustAfterANewAccountsBalanceHasBeenRead() {
    assertThat(sites.settle(DRAINED, new Request.Retire())).isInstanceOf(Yes.class);
    for (int hour = 0; hour < 48; hour++) {
      sites.elapse(3_600_000);
      sites.runUntilSettled();
    }
    assertThat(sites.ledger(DRAINED).retirement()).isEqualTo(Stage.CLOSED);

    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 900, STEWARD));
    sites.send(STEWARD, new Request.Balance(ACME));
    sites.deliver(STEWARD, DRAINED, Lane.URGENT);

    assertThat(sites.send(DRAINED, new Request.Leave()).answer).isInstanceOf(Yes.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void itsFeedHasEndedThoughOthersSellUnitsThatExpire(int count) {
    var sites = new Sites(count, 50, new EvenSplit());
    sites.settle(DRAINED, new Request.Retire());
    for (int hour = 0; hour < 48; hour++) {
      sites.elapse(3_600_000);
      sites.runUntilSettled();
    }
    long end = sites.ledger(DRAINED).site.feed.lastSeq();

    var label = Label.of("acme", "order", sites.wallMillis + 60_000);
    RequestId id = own("order");
    var expiring = new RequestId(id.key(), id.mintedFor(), id.mintedMillis(), label);
    assertThat(sites.settle(STEWARD, new Request.Purchase(ACME, "acme", expiring, 900, STEWARD)))
        .isInstanceOf(Yes.class);

    assertThat(sites.ledger(DRAINED).site.feed.lastSeq()).isEqualTo(end);
    assertThat(sites.eventsAt((1 << count) - 1, EventType.WITNESSED)).hasSize(count - 2);
  }
}
