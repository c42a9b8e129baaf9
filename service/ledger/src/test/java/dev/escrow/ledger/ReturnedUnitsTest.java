package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.base.Invariants;
import dev.escrow.bugs.KnownBug;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One site is down, and two others charge the same job of 100 units. See
 * journal/bug-cut-off-behind-a-duplicate.md.
 */
class ReturnedUnitsTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final int DOWN = 3;
  private static final Key ACME = Sites.key("acme");

  private final Sites sites = new Sites(4, 50, new EvenSplit());
  private final long inReach;

  ReturnedUnitsTest() {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 4_000, STEWARD));
    inReach = 4_000 - sites.ledger(DOWN).held(ACME) - 100;
    sites.isolate(DOWN);
    sites.settle(EAST, job("twice", 100));
    sites.elapse(5_000);
    sites.runUntilQuiet();
  }

  private static Request job(String id, long units) {
    return new Request.Redeem(ACME, own(id), units);
  }

  private void chargeItAgainInACutThatHeals() {
    sites.cutOff(1 << WEST | 1 << DOWN);
    sites.settle(WEST, job("twice", 100));
    sites.isolate(DOWN);
  }

  @Test
  void oneThatNeedsAPurchaseFromTheCutWaitsForThatToo() {
    sites.cutOff(1 << WEST | 1 << DOWN);
    sites.see(WEST, 1 << EAST | 1 << DOWN, 1 << STEWARD); // It has proven only one cut so far.
    sites.settle(WEST, new Request.Purchase(ACME, "acme", sites.minted("more", WEST), 9_000, WEST));
    sites.isolate(DOWN);
    sites.elapse(1_000);
    Pending large = sites.send(STEWARD, job("large", 9_000));
    sites.runUntilQuiet();

    assertThat(large.answer).isInstanceOf(Yes.class);
  }

  @Test
  void oneThatNoDuplicateCouldCoverDoesNot() {
    chargeItAgainInACutThatHeals();
    Pending tooMuch = sites.send(EAST, job("too much", inReach + 1));
    sites.runUntilQuiet(List.of(Lane.URGENT));

    assertThat(tooMuch.answer).isEqualTo(No.CUT_OFF);
  }

  /** Its answer is late, so a refusal would be kept for its retry. */
  private Pending askJustBehindADuplicate() {
    sites.send(WEST, job("twice", 100));
    Pending all = sites.send(EAST, job("all", inReach));
    sites.elapse(100);
    sites.runUntilQuiet(List.of(Lane.URGENT));
    sites.runUntilQuiet();
    return all;
  }

  @Test
  void noRefusalIsKeptOnceADuplicateHasComeBack() {
    askJustBehindADuplicate();

    assertThat(sites.settle(EAST, job("all", inReach))).isInstanceOf(Yes.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRequestWaitsForADuplicateThatAnHeirFinds(boolean idComesFirst) {
    Sites five = new Sites(5, 50, new EvenSplit());
    int south = 4;
    five.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 6_000, STEWARD));
    five.settle(south, job("twice", 100));
    five.elapse(5_000);
    five.runUntilSettled();
    five.isolate(STEWARD);
    five.send(EAST, new Request.Fence(STEWARD, true));
    five.runUntilSettled();
    five.cutOff(1 << STEWARD | 1 << DOWN);
    long left = List.of(EAST, WEST, south).stream().mapToLong(s -> five.ledger(s).held(ACME)).sum();
    five.send(WEST, job("twice", 100));
    if (idComesFirst) {
      five.deliver(WEST, EAST, Lane.BULK);
    }
    Pending all = five.send(EAST, job("all", left));
    five.runUntilQuiet(List.of(Lane.URGENT));
    five.deliver(WEST, EAST, Lane.BULK);
    five.runUntilQuiet(List.of(Lane.URGENT));
    five.runUntilQuiet();

    assertThat(all.answer).isInstanceOf(Yes.class);
  }

  @Test
  void anHeirSaysCutOffBehindABacklog() {
    Sites five = new Sites(5, 50, new EvenSplit());
    five.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 6_000, STEWARD));
    five.elapse(5_000);
    five.runUntilSettled();
    five.isolate(STEWARD);
    five.send(EAST, new Request.Fence(STEWARD, true));
    five.runUntilSettled();
    five.cutOff(1 << STEWARD | 1 << DOWN);
    five.send(WEST, job("one", 1));
    five.deliver(WEST, EAST, Lane.BULK);

    Pending tooMuch = five.send(EAST, job("too much", 1_000_000));
    five.runUntilQuiet(List.of(Lane.URGENT));

    assertThat(tooMuch.answer).isEqualTo(Answer.No.CUT_OFF);
  }

  /**
   * A member whose disks are full takes nothing from the heir's bulk lane. The request lacks less
   * than the account has spent, but more than its one payment since the fence could bring back.
   */
  @Test
  void anHeirRefusesThoughAMemberInReachTakesNoIds() {
    sites.heal();
    sites.runUntilSettled();
    sites.isolate(STEWARD);
    sites.send(EAST, new Request.Fence(STEWARD, true));
    sites.runUntilSettled();
    sites.cutOff(1 << STEWARD | 1 << DOWN);
    Invariants.check(sites.send(EAST, job("since the fence", 1)).isYes(), "the heir pays");
    long left = sites.ledger(EAST).held(ACME) + sites.ledger(WEST).held(ACME);
    Pending tooMuch = sites.send(EAST, job("too much", left + 50));
    for (int step = 0; step < 5; step++) {
      sites.elapse(100);
      sites.deliver(WEST, EAST, Lane.BULK);
      sites.runUntilQuiet(List.of(Lane.URGENT));
    }
    Answer meanwhile = tooMuch.answer;
    sites.runUntilQuiet();

    Invariants.check(tooMuch.answer == No.CUT_OFF, "it is refused once that member takes IDs");
    assertThat(meanwhile).isEqualTo(No.CUT_OFF);
  }

  @Test
  void noRequestWaitsForAStreamThatBrokeOffInAnEarlierGeneration() {
    long left = spendInACutThatBeganInAnEarlierGeneration();

    assertThat(sites.settle(EAST, job("too much", left + 1))).isEqualTo(No.CUT_OFF);
  }

  @Test
  void norDoesItIfTheAccountIsSoBusyThatItsLatestChargeIsNeverCompared() {
    long left = spendInACutThatBeganInAnEarlierGeneration();
    sites.settle(STEWARD, job("makes all sites report", left + 1));
    sites.send(EAST, job("the latest", 1));

    Pending tooMuch =
        sites.send(EAST, new Request.Redeem(ACME, sites.minted("too much", EAST), left + 1));
    sites.elapse(100);
    sites.runUntilQuiet(List.of(Lane.URGENT));

    assertThat(tooMuch.answer).isEqualTo(No.CUT_OFF);
  }

  @Test
  @ExpectedToFail(
      value = "spending that the index has yet to compare may be a duplicate",
      withExceptions = KnownBug.class)
  void aRequestThatNoDuplicateCoversIsRefusedWhileTheIndexIsBehind() {
    sites.send(WEST, job("once", 100));

    Pending tooMuch =
        sites.send(EAST, new Request.Redeem(ACME, sites.minted("too much", EAST), inReach));
    sites.elapse(100);
    sites.runUntilQuiet(List.of(Lane.URGENT));
    boolean waited = tooMuch.answer == null;
    sites.runUntilQuiet();

    assertThat(tooMuch.answer).isEqualTo(No.CUT_OFF);
    KnownBug.showsIf(waited, "it had no verdict until the IDs had come");
  }

  /** Gives the units that are then left in reach. */
  private long spendInACutThatBeganInAnEarlierGeneration() {
    sites.heal();
    sites.runUntilSettled();
    long generation = sites.ledger(STEWARD).site.generations.current();
    while (sites.ledger(STEWARD).site.generations.current() == generation) {
      sites.elapse(60_000);
      sites.runUntilQuiet(List.of(Lane.URGENT));
    }
    sites.isolate(DOWN);
    sites.settle(EAST, job("in the next generation", 100));
    sites.elapse(5_000);
    sites.runUntilQuiet();
    return sites.heldEverywhere(ACME) - sites.ledger(DOWN).held(ACME);
  }

  @Test
  void noRequestWaitsForIdsThatACutHasCaught() {
    sites.heal();
    sites.send(DOWN, job("reported", sites.ledger(DOWN).held(ACME)));
    sites.deliver(DOWN, STEWARD, Lane.URGENT);
    sites.isolate(DOWN);

    assertThat(sites.settle(EAST, job("too much", inReach + 1))).isEqualTo(No.CUT_OFF);
  }
}
