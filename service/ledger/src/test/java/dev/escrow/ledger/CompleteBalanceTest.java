package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A balance that calls itself complete shows every earlier yes, and nothing that is not so. */
class CompleteBalanceTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");

  private final Sites sites = new Sites(3, 50, new EvenSplit());

  private void buy() {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 100, STEWARD));
  }

  private void thereAndBack(int from, int to) {
    Lane.ALL.forEach(lane -> sites.deliver(from, to, lane));
    Lane.ALL.forEach(lane -> sites.deliver(to, from, lane));
  }

  private static Answer.Balance balanceOf(Pending read) {
    return (Answer.Balance) requireNonNull(read.answer);
  }

  private static long redeemed(Answer.Balance read) {
    return read.purchased() - read.heldBySite().stream().mapToLong(units -> units).sum();
  }

  @Test
  void aGrantThatIsNeverTakenIsNotReadAsRedeemed() {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("small"), 3, STEWARD)); // Pooled.
    Pending read = sites.send(STEWARD, new Request.Balance(ACME));
    thereAndBack(STEWARD, EAST);
    Pending job = sites.send(EAST, new Request.Redeem(ACME, own("job"), 3));
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    thereAndBack(STEWARD, WEST);
    sites.isolate(EAST);
    sites.heal();
    sites.runUntilQuiet();

    assertThat(job.isYes()).isFalse();
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(3);
    assertThat(balanceOf(read)).matches(told -> !told.complete() || redeemed(told) == 0);
  }

  @Test
  void aYesAtANewSiteIsReadAsRedeemed() {
    buy();
    int newcomer = sites.join();
    List.of(STEWARD, WEST).forEach(member -> thereAndBack(member, EAST));
    thereAndBack(STEWARD, WEST);
    List.of(STEWARD, EAST, WEST).forEach(member -> thereAndBack(newcomer, member));
    sites.see(newcomer, 0, 1 << STEWARD);
    Pending job = sites.send(newcomer, new Request.Redeem(ACME, own("job"), 10));
    thereAndBack(newcomer, EAST);
    assertThat(job.isYes()).as("with a gift").isTrue();

    Pending read = sites.send(STEWARD, new Request.Balance(ACME));
    List.of(EAST, WEST).forEach(member -> thereAndBack(STEWARD, member));
    sites.heal();
    sites.runUntilSettled();

    assertThat(balanceOf(read)).matches(told -> !told.complete() || redeemed(told) == 10);
  }

  @Test
  void aNewSiteSpendsNothingThatABalanceCouldMiss() {
    buy();
    int newcomer = sites.join();
    sites.send(newcomer, new Request.Purchase(ACME, "acme", sites.minted("more", newcomer), 9, 3));
    Pending job = sites.send(newcomer, new Request.Redeem(ACME, sites.minted("job", newcomer), 9));
    long spent = job.isYes() ? 9 : 0;

    Pending read = sites.send(STEWARD, new Request.Balance(ACME));
    List.of(EAST, WEST).forEach(member -> thereAndBack(STEWARD, member));

    assertThat(balanceOf(read)).matches(told -> !told.complete() || redeemed(told) == spent);
  }

  @Test
  void aSaleThatFollowsItsSitesPollIsListedThere() {
    buy();
    Pending read = sites.send(STEWARD, new Request.Balance(ACME));
    thereAndBack(STEWARD, EAST);
    sites.send(EAST, new Request.Purchase(ACME, "acme", sites.minted("more", EAST), 900, EAST));
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    sites.reload(STEWARD);
    thereAndBack(STEWARD, WEST);

    assertThat(balanceOf(read).heldBySite()).containsExactly(50L, 925L, 25L);
  }

  @Test
  void aGiftOnItsWayIsNotListedUnderTheSteward() {
    buy();
    sites.isolate(STEWARD);
    sites.send(EAST, new Request.Redeem(ACME, own("job"), 30));
    sites.deliver(EAST, WEST, Lane.URGENT);
    sites.heal();
    Pending read = sites.send(STEWARD, new Request.Balance(ACME));
    List.of(EAST, WEST).forEach(member -> thereAndBack(STEWARD, member));

    assertThat(balanceOf(read).heldBySite().get(STEWARD))
        .isEqualTo(sites.ledger(STEWARD).held(ACME));
  }

  @Test
  void aGiftThatArrivesAfterItsReceiversPollIsListedUnderItsGiverAndNoEarlierOneIs() {
    buy();
    sites.isolate(STEWARD);
    sites.settle(WEST, new Request.Redeem(ACME, own("first job"), 26));
    sites.heal();
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("more"), 900, STEWARD));
    long atSteward = sites.ledger(STEWARD).held(ACME);
    long atEast = sites.ledger(EAST).held(ACME);
    long atWest = sites.ledger(WEST).held(ACME);
    sites.isolate(STEWARD);
    sites.send(EAST, new Request.Redeem(ACME, own("job"), atEast + 1));
    sites.deliver(EAST, WEST, Lane.URGENT);
    assertThat(sites.ledger(WEST).held(ACME)).as("after its gift").isLessThan(atWest);
    sites.heal();

    Pending read = sites.send(STEWARD, new Request.Balance(ACME));
    thereAndBack(STEWARD, EAST);
    sites.deliver(WEST, EAST, Lane.URGENT);
    sites.reload(STEWARD);
    thereAndBack(STEWARD, WEST);

    assertThat(balanceOf(read).heldBySite()).containsExactly(atSteward, atEast, atWest);
  }

  @Test
  void noSiteIsSaidToHoldALoanThatHasNotReachedIt() {
    buy();
    Pending read = sites.send(STEWARD, new Request.Balance(ACME));
    thereAndBack(STEWARD, EAST);
    sites.send(STEWARD, new Request.Purchase(ACME, "acme", own("more"), 900, STEWARD));
    thereAndBack(STEWARD, WEST);

    assertThat(balanceOf(read).heldBySite().get(EAST)).isEqualTo(sites.ledger(EAST).held(ACME));
    assertThat(balanceOf(read).heldBySite()).containsExactly(950L, 25L, 25L);
  }
}
