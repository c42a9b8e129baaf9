package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * One site is down, and two others charge the same job. A request that only the duplicate's units
 * cover waits for them. {@link ReturnedUnitsTest} checks that no other does. See
 * journal/bug-cut-off-behind-a-duplicate.md.
 */
class CutOffBehindADuplicateTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final int DOWN = 3;
  private static final int SOUTH = 4;
  private static final Key ACME = Sites.key("acme");

  private final Sites sites = new Sites(4, 50, new EvenSplit());
  private final long inReach;

  CutOffBehindADuplicateTest() {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 4_000, STEWARD));
    inReach = 4_000 - sites.ledger(DOWN).held(ACME) - 100;
    sites.isolate(DOWN);
    sites.settle(EAST, job("twice", 100));
    sites.elapse(5_000);
    sites.runUntilQuiet();
  }

  @Test
  void aRequestThatOnlyTheDuplicateCoversWaitsForTheBacklog() {
    chargeItAgainInACutThatHeals();
    Pending all = sites.send(EAST, job("all", inReach));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    sites.reload(STEWARD);
    sites.elapse(500);

    assertServedOnceTheIdsArrive(sites, all);
  }

  @Test
  void itWaitsForADuplicateThatHasQueuedBehindTheBacklog() {
    sites.cutOff(1 << WEST | 1 << DOWN);
    sites.settle(WEST, job("in the cut", 10));
    sites.isolate(DOWN);
    sites.runUntilQuiet(List.of(Lane.URGENT));
    sites.send(WEST, job("twice", 100));
    sites.elapse(1_000);
    sites.deliverCharges(WEST, STEWARD, 1);

    assertServedOnceTheIdsArrive(sites, sites.send(EAST, job("all", inReach - 10)));
  }

  @Test
  void itWaitsForADuplicateThatNoCutHasHeldUp() {
    sites.send(WEST, job("twice", 100));
    Pending all = sites.send(EAST, job("all", inReach));
    sites.elapse(100);

    assertServedOnceTheIdsArrive(sites, all);
  }

  @Test
  void itWaitsThoughTheSiteThatIsDownHasSpendingToReport() {
    sites.heal();
    sites.settle(DOWN, job("unreported", 100));
    sites.isolate(DOWN);
    chargeItAgainInACutThatHeals();

    assertServedOnceTheIdsArrive(sites, sites.send(EAST, job("all", inReach)));
  }

  @Test
  void itWaitsThoughTheDuplicateWasPaidFromAGift() {
    sites.see(WEST, 0, 1 << STEWARD | 1 << DOWN);
    long held = sites.ledger(WEST).held(ACME);
    assertThat(sites.settle(WEST, job("all that is here", held))).isInstanceOf(Yes.class);
    assertThat(sites.settle(WEST, job("twice", 100))).isInstanceOf(Yes.class);
    sites.isolate(DOWN);
    sites.runUntilQuiet(List.of(Lane.URGENT));
    sites.deliverCharges(WEST, STEWARD, 1);

    assertServedOnceTheIdsArrive(sites, sites.send(EAST, job("all", inReach - held)));
  }

  @Test
  void itWaitsThoughAnHeirHasYetToFindTheFirstPayment() {
    Sites five = new Sites(5, 50, new EvenSplit());
    five.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 6_000, STEWARD));
    five.settle(SOUTH, job("twice", 100));
    five.elapse(5_000);
    five.runUntilSettled();
    five.isolate(STEWARD);
    five.send(EAST, new Request.Fence(STEWARD, true));
    five.runUntilSettled();
    five.cutOff(1 << STEWARD | 1 << DOWN);
    long left = IntStream.of(EAST, WEST, SOUTH).mapToLong(s -> five.ledger(s).held(ACME)).sum();
    five.send(WEST, job("twice", 100));

    assertServedOnceTheIdsArrive(five, five.send(EAST, job("all", left)));
  }

  private static Request job(String id, long units) {
    return new Request.Redeem(ACME, own(id), units);
  }

  private void chargeItAgainInACutThatHeals() {
    sites.cutOff(1 << WEST | 1 << DOWN);
    sites.settle(WEST, job("twice", 100));
    sites.isolate(DOWN);
  }

  private static void assertServedOnceTheIdsArrive(Sites sites, Pending request) {
    sites.runUntilQuiet(List.of(Lane.URGENT));
    sites.runUntilQuiet();
    assertThat(request.answer).isInstanceOf(Yes.class);
  }
}
