package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.Request;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * An operator's credit outlives its steward. Each story begins with 120 units, 20 at each of five
 * sites and 20 in the pool, and with the fence of the last site.
 */
class CreditsTest {
  private static final int STEWARD = 0;
  private static final int HEIR = 1;
  private static final int WEST = 2;
  private static final int EAST = 3;
  private static final int LOST = 4;
  private static final Key ACME = Sites.key("acme");

  private final Sites sites = new Sites(5, 50, new EvenSplit());
  private int gone;

  @BeforeEach
  void loseAHolder() {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 120, STEWARD));
    fence(LOST);
  }

  private static Request credit(long total) {
    return new Request.Credit(ACME, total);
  }

  private void fence(int... lost) {
    order(lost);
    sites.runUntilSettled();
  }

  private void order(int... lost) {
    for (int site : lost) {
      gone |= 1 << site;
    }
    sites.cutOff(gone);
    for (int site : lost) {
      int oldest = Integer.numberOfTrailingZeros(~gone);
      assertThat(sites.send(oldest, new Request.Fence(site, true)).isYes()).isTrue();
    }
  }

  private void assertBooks(int steward, long writtenOff, long credited) {
    assertThat(sites.ledger(steward).writtenOff(0).losses())
        .containsExactly(new Loss("acme", writtenOff, credited));
    assertThat(sites.settle(steward, credit(credited))).isEqualTo(new Yes(credited, steward, true));
    assertThat(sites.settle(steward, new Request.Balance(ACME)))
        .extracting("purchased")
        .isEqualTo(120 + credited);
    long left = 120 + credited - writtenOff;
    assertThat(sites.settle(steward, new Request.Redeem(ACME, own("more"), left + 1)))
        .isEqualTo(No.INSUFFICIENT);
    if (left > 0) {
      assertThat(sites.settle(steward, new Request.Redeem(ACME, own("rest"), left)))
          .isInstanceOf(Yes.class);
    }
  }

  /** The write-off is all that has been bought and credited, less what the survivors hold. */
  private void assertBooksAfterCredits(int steward, long credited) {
    long held = 0;
    for (int site = 0; site < sites.count(); site++) {
      held += (gone >> site & 1) == 0 ? sites.ledger(site).held(ACME) : 0;
    }
    assertBooks(steward, 120 + credited - held, credited);
  }

  @Test
  void aRepeatAddsNothingAfterItsStewardsFence() {
    sites.settle(STEWARD, credit(5));
    fence(STEWARD);

    assertBooksAfterCredits(HEIR, 5);
  }

  @Test
  void aRepeatAddsNothingAfterTheFenceOfAnHeirWithACreditOfItsOwn() {
    sites.settle(STEWARD, credit(5));
    fence(STEWARD);
    assertThat(sites.settle(HEIR, credit(12))).isEqualTo(new Yes(12, HEIR, false));
    fence(HEIR);

    assertBooksAfterCredits(WEST, 12);
  }

  @Test
  void aRepeatAddsNothingAfterTheLossOfStewardAndHeirTogether() {
    sites.settle(STEWARD, credit(5));
    fence(STEWARD, HEIR);

    assertBooksAfterCredits(WEST, 5);
  }

  @Test
  void aRepeatAddsNothingAtASiteThatJoinedAfterTheCredit() {
    sites.settle(STEWARD, credit(5));
    fence(WEST, EAST, HEIR);
    int newcomer = sites.join();
    sites.cutOff(gone);
    sites.runUntilSettled();
    fence(STEWARD);

    assertBooksAfterCredits(newcomer, 5);
  }

  @Test
  void anHeirDoesNotDenyTheWriteOffWhileItCounts() {
    sites.settle(STEWARD, credit(5));
    order(STEWARD);

    assertThat(sites.send(HEIR, credit(5)).answer).isEqualTo(No.UNDECIDED);
  }

  @Test
  void neitherACreditNorItsRepeatIsAcknowledgedBeforeAnotherSiteHasIt() {
    Pending first = sites.send(STEWARD, credit(5));
    Pending repeat = sites.send(STEWARD, credit(5));
    sites.reload(STEWARD);
    assertThat(first.answer).isNull();
    assertThat(repeat.answer).isNull();

    sites.runUntilQuiet();

    assertThat(first.answer).isEqualTo(new Yes(5, STEWARD, false));
    assertThat(repeat.answer).isEqualTo(new Yes(5, STEWARD, true));
  }

  @Test
  void aCreditOutlivesAStewardWhoseHeirWasCutOff() {
    sites.cutOff(gone | 1 << HEIR);
    Pending credit = sites.send(STEWARD, credit(5));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    assertThat(credit.isYes()).isTrue();
    fence(STEWARD);

    assertBooksAfterCredits(HEIR, 5);
  }

  @Test
  void aCreditThatOnlyAWitnessHadHeardOutlivesItsStewardAndHeir() {
    sites.cutOff(gone | 1 << WEST);
    Pending credit = sites.send(STEWARD, credit(5));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    assertThat(credit.isYes()).isTrue();
    fence(STEWARD, HEIR);

    assertBooksAfterCredits(WEST, 5);
  }

  @Test
  void aLoneStewardCreditsNothingAndTheRepeatWaitsForWitnesses() {
    sites.cutOff(gone | 1 << STEWARD);
    assertThat(sites.send(STEWARD, credit(5)).answer).isEqualTo(No.UNDECIDED);
    assertThat(sites.ledger(STEWARD).writtenOff(0).losses())
        .containsExactly(new Loss("acme", 20, 0));
    sites.cutOff(gone | 1 << HEIR);
    Pending repeat = sites.send(STEWARD, credit(5));
    assertThat(repeat.answer).isNull();
    sites.runUntilQuiet(List.of(Lane.URGENT));
    assertThat(repeat.isYes()).isTrue();
    fence(STEWARD);

    assertBooksAfterCredits(HEIR, 5);
  }
}
