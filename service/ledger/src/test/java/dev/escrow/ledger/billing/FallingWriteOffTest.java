package dev.escrow.ledger.billing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import dev.escrow.ledger.NoLoans;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.feed.EventType;
import dev.escrow.ledger.feed.StoredEvent;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.Request;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FallingWriteOffTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final Key ACME = Sites.key("acme");
  private static final Request JOB = new Request.Redeem(ACME, Sites.own("job"), 4);
  private static final Request REFUND = new Request.Refund(ACME, Sites.own("job"), 4);

  private final Sites sites = new Sites(2, 50, new NoLoans());

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void theFeedTellsWhenASurvivorPaysARefundThatWasWrittenOff() {
    sites.meet();
    buyTenAt(STEWARD);
    buyTenAt(EAST);
    sites.send(EAST, JOB);
    sites.send(EAST, REFUND);
    sites.deliverMessages(EAST, STEWARD, Lane.BULK, Integer.MAX_VALUE);
    sites.cutOff(1 << EAST);
    sites.settle(STEWARD, new Request.Fence(EAST, true));
    sites.runUntilSettled();
    assertThat(listedInTheFeed()).isEqualTo(writtenOff());

    assertThat(sites.settle(STEWARD, JOB)).isInstanceOf(Answer.Yes.class);
    assertThat(sites.settle(STEWARD, REFUND)).isInstanceOf(Answer.Refunded.class);
    sites.runUntilSettled();

    KnownBug.showsIf(listedInTheFeed() == writtenOff() + 4, "no event tells of the fall");
    assertThat(listedInTheFeed()).isEqualTo(writtenOff());
  }

  private void buyTenAt(int site) {
    sites.settle(
        site, new Request.Purchase(ACME, "acme", sites.minted("order" + site, site), 10, site));
  }

  private long writtenOff() {
    return sites.ledger(STEWARD).writtenOff(0).losses().stream().mapToLong(Loss::units).sum();
  }

  private long listedInTheFeed() {
    return sites.ledger(STEWARD).site.feed.eventsAfter(0).stream()
        .filter(event -> event.type() == EventType.WRITE_OFF)
        .mapToLong(StoredEvent::units)
        .sum();
  }
}
