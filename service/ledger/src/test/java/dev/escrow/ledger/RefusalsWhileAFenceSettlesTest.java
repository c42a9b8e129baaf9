package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A site is fenced, and the others reach each other, but one is slow to restate. See
 * journal/bug-cut-off-while-a-fence-settles.md.
 */
class RefusalsWhileAFenceSettlesTest {
  private static final int STEWARD = 0;
  private static final int HEIR = 1;
  private static final int SLOW = 2;
  private static final int OTHER = 3;
  private static final Key ACME = Sites.key("acme");

  private final Sites sites = new Sites(4, 50, new EvenSplit());

  RefusalsWhileAFenceSettlesTest() {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 4_000, STEWARD));
    sites.elapse(5_000);
    sites.runUntilSettled();
  }

  @ParameterizedTest
  @ValueSource(ints = {STEWARD, OTHER})
  void aRequestThatTheSurvivorsCoverIsServed(int lost) {
    Pending all = askWhileItSettles(lost, 0);

    assertThat(all.answer).isInstanceOf(Yes.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {STEWARD, OTHER})
  void aLargerOneIsInsufficient(int lost) {
    Pending tooMuch = askWhileItSettles(lost, 1);

    assertThat(tooMuch.answer).isEqualTo(No.INSUFFICIENT);
  }

  @Test
  void anHeirInAPartitionWaitsForTheMembersInReachAndForNoOther() {
    long inReach = sites.ledger(HEIR).held(ACME) + sites.ledger(SLOW).held(ACME);
    sites.isolate(STEWARD);
    sites.send(HEIR, new Request.Fence(STEWARD, true));
    sites.cutOff(1 << STEWARD | 1 << OTHER);
    Pending all = sites.send(HEIR, new Request.Redeem(ACME, own("job"), inReach));
    runWithoutTheSlowSite();
    sites.runUntilSettled();

    assertThat(all.answer).isInstanceOf(Yes.class);
    assertThat(sites.settle(HEIR, new Request.Redeem(ACME, own("more"), 1))).isEqualTo(No.CUT_OFF);
  }

  @Test
  @ExpectedToFail(value = "no refusal is certain before the count", withExceptions = KnownBug.class)
  void aLargerOneIsRefusedBeforeTheSlowSiteHasBeenCounted() {
    Pending tooMuch = askBeforeTheCount(OTHER, 1);

    KnownBug.showsIf(tooMuch.answer == null, "it has no verdict");
    assertThat(tooMuch.answer).isEqualTo(No.INSUFFICIENT);
  }

  private Pending askWhileItSettles(int lost, long beyondTheBalance) {
    Pending request = askBeforeTheCount(lost, beyondTheBalance);
    sites.runUntilSettled();
    return request;
  }

  private Pending askBeforeTheCount(int lost, long beyondTheBalance) {
    long left = 4_000 - sites.ledger(lost).held(ACME);
    sites.isolate(lost);
    sites.runUntilQuiet();
    sites.send(HEIR, new Request.Fence(lost, true));
    runWithoutTheSlowSite();
    Pending request =
        sites.send(HEIR, new Request.Redeem(ACME, own("job"), left + beyondTheBalance));
    runWithoutTheSlowSite();
    return request;
  }

  private void runWithoutTheSlowSite() {
    for (int step = 0; step < 5; step++) {
      sites.elapse(50);
      for (int from : new int[] {STEWARD, HEIR, OTHER}) {
        for (int to = 0; to < sites.count(); to++) {
          if (to != from) {
            sites.deliver(from, to, Lane.URGENT);
          }
        }
      }
    }
  }
}
