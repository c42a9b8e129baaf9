package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import org.junit.jupiter.api.Test;

/** A reader that has every member's events up to some time gets none earlier from a later site. */
class NewSitesClockTest {
  private static final Key ACME = Sites.key("acme");

  private final Sites sites = new Sites(3, 50, new EvenSplit());

  @Test
  void aSiteThatJoinsWithASlowClockDatesNoEventBeforeItsJoin() {
    sites.settle(0, new Request.Purchase(ACME, "acme", own("order"), 900, 0));
    long readUntil = sites.ledger(0).site.feed.millis();
    sites.wallErrorMillis[sites.count()] = -300_000;
    int newcomer = sites.join();
    sites.runUntilSettled();

    assertThat(sites.settle(newcomer, new Request.Redeem(ACME, own("job"), 10)))
        .isInstanceOf(Yes.class);

    assertThat(sites.ledger(newcomer).site.feed.millis()).isGreaterThanOrEqualTo(readUntil);
  }
}
