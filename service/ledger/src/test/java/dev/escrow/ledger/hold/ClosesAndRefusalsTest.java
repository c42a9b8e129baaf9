package dev.escrow.ledger.hold;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.NoLoans;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Request.HoldCall;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.model.RequestId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A hold closes while a request waits whose barrier the hold's site has passed. Enough is available
 * at every moment, since the spending that would make it too little follows the close.
 */
class ClosesAndRefusalsTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");

  private final Sites sites = new Sites(3, 50, new NoLoans());
  private final RequestId minted = sites.minted("job", EAST);

  /** East has 50 units in a hold, and west has 50 more. The steward is asked for 50. */
  private Pending askBesideAHold(RequestId hold) {
    for (int site : List.of(EAST, WEST)) {
      sites.settle(
          site, new Request.Purchase(ACME, "acme", sites.minted("at " + site, site), 50, site));
    }
    sites.settle(EAST, Redeem.hold(ACME, hold, 50, 60));
    Pending request = sites.send(STEWARD, new Redeem(ACME, sites.minted("large", STEWARD), 50));
    sites.deliver(STEWARD, EAST, Lane.URGENT);
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    return request;
  }

  private Pending captureOneUnit(RequestId hold) {
    return sites.send(EAST, new HoldCall(ACME, hold, EAST, HoldCall.Action.CAPTURE, 1));
  }

  private void spendAtWestAndPassTheBarrier() {
    assertThat(sites.send(WEST, new Redeem(ACME, sites.minted("next", WEST), 10)).isYes()).isTrue();
    sites.deliver(STEWARD, WEST, Lane.URGENT);
    sites.deliver(WEST, STEWARD, Lane.URGENT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lookup", "replay", "local balance"})
  void aRefusalCountsNoHoldWhoseCloseACallerHasSeen(String witness) {
    Pending request = askBesideAHold(minted);
    captureOneUnit(minted);

    if (!showsTheClose(witness)) {
      sites.deliver(EAST, STEWARD, Lane.URGENT);
      sites.deliver(STEWARD, EAST, Lane.URGENT);
    }
    assertThat(showsTheClose(witness)).isTrue();
    spendAtWestAndPassTheBarrier();
    sites.runUntilQuiet();

    assertThat(request.answer).isInstanceOf(Answer.Yes.class);
  }

  private boolean showsTheClose(String witness) {
    return switch (witness) {
      case "lookup" -> sites.send(EAST, new Request.Lookup(ACME, minted)).isYes();
      case "replay" -> sites.send(EAST, new Redeem(ACME, minted, 1)).isYes();
      default ->
          sites.send(EAST, new Request.LocalBalance(ACME)).answer instanceof Answer.Held held
              && (held.units() != 50 || held.reserved() != 50);
    };
  }

  @Test
  void aCaptureEntersTheFeedOnlyOnceTheStewardHasHeardOfIt() {
    askBesideAHold(minted);
    long seq = sites.ledger(EAST).site.feed.lastSeq();

    captureOneUnit(minted);
    sites.reload(EAST);
    assertThat(sites.ledger(EAST).site.feed.lastSeq()).isEqualTo(seq);
    sites.runUntilQuiet();

    assertThat(sites.ledger(EAST).site.feed.lastSeq()).isEqualTo(seq + 1);
  }

  @Test
  void aRefusalCountsNoHoldWhoseCaptureTheStewardsIndexHasReplayed() {
    Pending request = askBesideAHold(Sites.own("job"));
    captureOneUnit(Sites.own("job"));
    sites.deliverCharges(EAST, STEWARD, 1);

    assertThat(sites.send(STEWARD, new Redeem(ACME, Sites.own("job"), 1)).answer)
        .isEqualTo(new Answer.Yes(1, EAST, true));
    spendAtWestAndPassTheBarrier();
    sites.runUntilQuiet();

    assertThat(request.answer).isInstanceOf(Answer.Yes.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefusalCountsNoHoldAtASiteThatLostTheStewardAfterPassingTheBarrier(boolean healsFirst) {
    Pending request = askBesideAHold(minted);
    // A site is silent long before either end can prove a cut.
    sites.see(STEWARD, 1 << EAST, 0);
    sites.see(EAST, 0, 1 << STEWARD | 1 << WEST);

    assertThat(captureOneUnit(minted).isYes()).isTrue();
    if (healsFirst) {
      sites.heal();
    }
    spendAtWestAndPassTheBarrier();
    sites.heal();
    sites.runUntilQuiet();

    assertThat(request.answer).isInstanceOf(Answer.Yes.class);
  }
}
