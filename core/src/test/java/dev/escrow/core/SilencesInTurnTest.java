package dev.escrow.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.core.Answer.No;
import dev.escrow.core.Sites.Pending;
import org.junit.jupiter.api.Test;

/**
 * Busy sites fall briefly silent, each before the last has answered the steward's ping. An empty
 * account is refused all the same, but only once each site has spoken since the request came.
 */
class SilencesInTurnTest {
  private static final int STEWARD = 0;
  private static final int ASKER = 1;
  private static final int EAST = 2;
  private static final int WEST = 3;
  private static final Key ACME = Sites.key("acme");

  private final Sites sites = new Sites(4, 100, new EvenSplit());

  @Test
  void anEmptyAccountIsRefusedOnceEachSiteHasBeenHeard() {
    fallsSilent(EAST);
    fallsSilent(WEST);
    Pending call = ask("job");
    fallsSilent(EAST);
    answersItsPing(EAST);
    answersItsPing(WEST);
    hearVerdicts();
    assertThat(call.answer).isNull();

    fallsSilent(WEST);
    sites.reload(STEWARD);
    answersItsPing(EAST);
    hearVerdicts();
    assertThat(call.answer).isEqualTo(No.INSUFFICIENT);
  }

  @Test
  void aSiteThatHasBeenHeardOnlyBeforeTheRequestIsAwaited() {
    fallsSilent(EAST);
    fallsSilent(WEST);
    answersItsPing(EAST);
    fallsSilent(EAST);
    buyWithoutTheSteward(EAST);
    Pending call = ask("job");
    answersItsPing(WEST);
    hearVerdicts();
    assertThat(call.answer).isNull();

    sites.heal();
    sites.runUntilSettled();
    assertThat(call.isYes()).isTrue();
  }

  @Test
  void aRetryNeedsNewsAsFreshAsItself() {
    fallsSilent(EAST);
    ask("job");
    fallsSilent(WEST);
    answersItsPing(EAST);
    fallsSilent(EAST);
    buyWithoutTheSteward(EAST);
    Pending retry = ask("job");
    answersItsPing(WEST);
    hearVerdicts();
    assertThat(retry.answer).isNull();

    sites.heal();
    sites.runUntilSettled();
    assertThat(retry.isYes()).isTrue();
  }

  @Test
  void aPurchaseThatComesWithTheNewsIsSpent() {
    fallsSilent(EAST);
    buyWithoutTheSteward(EAST);
    Pending call = ask("job");
    sites.see(EAST, 0, 0);
    fallsSilent(WEST);
    answersItsPing(EAST);
    fallsSilent(EAST);
    answersItsPing(WEST);
    hearVerdicts();
    assertThat(call.answer).isNull();

    sites.heal();
    sites.runUntilSettled();
    assertThat(call.isYes()).isTrue();
  }

  /** Whichever site was silent until now is up again. */
  private void fallsSilent(int site) {
    sites.elapse(10);
    sites.see(STEWARD, 1 << site, 0);
    sites.elapse(10);
  }

  private void answersItsPing(int site) {
    sites.deliver(STEWARD, site, Lane.URGENT);
    sites.elapse(Deferrals.BATCH_MILLIS);
    sites.deliver(site, STEWARD, Lane.URGENT);
  }

  private void buyWithoutTheSteward(int site) {
    sites.see(site, 0, 0b1111 & ~(1 << site));
    var order = new Request.Purchase(ACME, "acme", sites.minted("order", site), 1, site);
    assertThat(sites.send(site, order).isYes()).isTrue();
  }

  private Pending ask(String id) {
    Pending call = sites.send(ASKER, new Request.Redeem(ACME, Sites.own(id), 1));
    sites.deliver(ASKER, STEWARD, Lane.URGENT);
    return call;
  }

  private void hearVerdicts() {
    sites.elapse(Ledger.TICK_MILLIS);
    sites.deliver(STEWARD, ASKER, Lane.URGENT);
  }
}
