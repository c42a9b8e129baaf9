package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import org.junit.jupiter.api.Test;

/** No request is told "insufficient" on the strength of a grant that is then withdrawn. */
class UndoneGrantsTest {
  private static final int STEWARD = 0;
  private static final int WEST = 1;
  private static final int EAST = 2;
  private static final int NORTH = 3;
  private static final int SOUTH = 4;
  private static final Key ACME = Sites.key("acme");

  private final Sites sites = new Sites(5, 50, new EvenSplit());

  private Pending buy(int site, String id, long units) {
    return sites.send(
        site, new Request.Purchase(ACME, "acme", sites.minted(id, site), units, site));
  }

  private Pending redeem(int site, String id, long units) {
    return sites.send(site, new Request.Redeem(ACME, sites.minted(id, site), units));
  }

  /** Each site gets 10 units, and so does the pool. */
  private void open() {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 60, STEWARD));
  }

  /** The balance goes from 60 to 80 to 70. */
  @Test
  void aRequestThatAwaitsAConfirmationHasARightToALaterPurchase() {
    open();
    Pending withdrawn = redeem(WEST, "first", 15);
    sites.deliver(WEST, STEWARD, Lane.URGENT);
    Pending covered = redeem(EAST, "second", 55);
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    buy(SOUTH, "top-up", 20);
    sites.deliver(SOUTH, STEWARD, Lane.URGENT);
    Pending third = redeem(NORTH, "third", 10);
    sites.see(WEST, 0, 1 << STEWARD);
    sites.see(WEST, 0, 0);
    sites.deliver(WEST, STEWARD, Lane.URGENT);
    sites.runUntilQuiet();

    assertThat(withdrawn.answer).isEqualTo(Answer.No.UNDECIDED);
    assertThat(third.isYes()).isTrue();
    assertThat(covered.answer).isInstanceOf(Answer.Yes.class);
  }

  /**
   * The first attempt is borrowing from the site that the steward misses when its retry is paid.
   */
  @Test
  void anErrandAsksNoSecondGrantForAnIdThatHasBeenCharged() {
    open();
    sites.see(STEWARD, 0, 1 << EAST);
    Pending first = redeem(WEST, "job", 55);
    sites.deliver(WEST, STEWARD, Lane.URGENT);
    sites.deliver(STEWARD, WEST, Lane.URGENT);
    buy(STEWARD, "top-up", 600);
    Pending retry = redeem(WEST, "job", 55);
    sites.deliver(WEST, STEWARD, Lane.URGENT);
    sites.deliver(STEWARD, WEST, Lane.URGENT);
    assertThat(retry.isYes()).isTrue();
    assertThat(first.answer).isEqualTo(new Answer.Yes(55, WEST, true));
    sites.heal();
    for (int site : new int[] {STEWARD, EAST, NORTH, SOUTH}) {
      sites.deliver(STEWARD, site, Lane.URGENT);
      sites.deliver(site, STEWARD, Lane.URGENT);
      sites.deliver(WEST, site, Lane.URGENT);
      sites.deliver(site, WEST, Lane.URGENT);
    }
    Pending rest = redeem(WEST, "rest", 605);
    sites.runUntilQuiet();

    assertThat(first.isYes()).isTrue();
    assertThat(rest.answer).isInstanceOf(Answer.Yes.class);
  }
}
