package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An own ID that a lookup has called charged outlives its payer. */
class ShownChargesTest extends LossStories {
  private static final Request LOOKUP = new Request.Lookup(ACME, Sites.own("job"));

  ShownChargesTest() {
    sites = new Sites(4, 50, new NoLoans());
    List.of(STEWARD, WEST, EAST).forEach(site -> sites.settle(site, mintedOrder(site, 10)));
  }

  @Test
  void aLookupIsUndecidedWhileOnlyThePayerHasTheCharge() {
    charge(EAST, 10);
    Pending lookup = lookUpAheadOfTheStreams();
    assertThat(lookup.answer).isNull();
    sites.elapse(1_000);

    assertThat(lookup.answer).isEqualTo(No.UNDECIDED);
  }

  @Test
  void aChargeThatWasShownOutlivesItsPayerAndWhatTheIndexHadYetToSave() {
    charge(EAST, 10);
    Pending lookup = lookUpAheadOfTheStreams();
    sites.reload(STEWARD);
    sites.deliverCharges(EAST, STEWARD, 1);
    assertThat(lookup.answer).isEqualTo(new Yes(10, EAST, true));
    sites.index(STEWARD, 0).storage.lose();
    fence(EAST);

    assertThat(sites.settle(HEIR, redeem("job", 10))).isEqualTo(lookup.answer);
    assertThat(sites.ledger(STEWARD).writtenOff(0).losses()).isEmpty();
  }

  @Test
  void soDoesAStewardsOwnThoughItsStreamHasNotLeft() {
    charge(STEWARD, 10);
    Pending lookup = sites.send(STEWARD, LOOKUP);
    reach(STEWARD, HEIR, WEST, EAST); // One round trip is enough.
    assertThat(lookup.answer).isEqualTo(new Yes(10, STEWARD, true));
    fence(STEWARD);

    assertThat(sites.settle(HEIR, redeem("job", 10))).isEqualTo(new Yes(10, STEWARD, true));
    assertThat(writtenOff()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCopyOfASmallerChargeIsNotEnough(boolean isAfterAFence) {
    if (isAfterAFence) {
      fence(WEST);
    }
    charge(STEWARD, 4);
    charge(EAST, 10);
    Pending lookup = lookUpAheadOfTheStreams();
    assertThat(lookup.answer).isNull();
    sites.reload(STEWARD);
    sites.deliverCharges(EAST, STEWARD, 1);

    assertThat(lookup.answer).isEqualTo(new Yes(10, EAST, true));
  }

  @Test
  void aChargeThatIsKnownToBeStoredNeedsNoIndex() {
    charge(EAST, 10);
    sites.runUntilQuiet();
    sites.logWhatIsStored(STEWARD);
    sites.stoppedIndexes = ~0;

    assertThat(sites.settle(STEWARD, LOOKUP)).isEqualTo(new Yes(10, EAST, true));
  }

  private void charge(int site, long units) {
    assertThat(sites.send(site, redeem("job", units)).answer)
        .isEqualTo(new Yes(units, site, false));
  }

  private Pending lookUpAheadOfTheStreams() {
    Pending lookup = sites.send(STEWARD, LOOKUP);
    sites.runUntilQuiet(List.of(Lane.URGENT));
    return lookup;
  }
}
