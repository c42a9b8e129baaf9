package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  private Pending askWhileItSettles(int lost, long beyondTheBalance) {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 4_000, STEWARD));
    sites.elapse(5_000);
    sites.runUntilSettled();
    long left = 4_000 - sites.ledger(lost).held(ACME);
    sites.isolate(lost);
    sites.runUntilQuiet();
    sites.send(HEIR, new Request.Fence(lost, true));
    runWithoutTheSlowSite();
    Pending request =
        sites.send(HEIR, new Request.Redeem(ACME, own("job"), left + beyondTheBalance));
    runWithoutTheSlowSite();
    sites.runUntilSettled();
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
