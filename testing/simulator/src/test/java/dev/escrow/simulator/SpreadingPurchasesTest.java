package dev.escrow.simulator;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cut finds a purchase's rights in place. Each site takes a turn as the seller. */
class SpreadingPurchasesTest {
  private final Story story = new Story(1, "iad", "fra", "sin");

  @ParameterizedTest
  @CsvSource({"iad, sin, true", "iad, sin, false", "fra, sin, true", "sin, fra, true"})
  void aSiteThatIsCutOff200MillisAfterAPurchaseHasItsShare(
      String seller, String spender, boolean minted) {
    story.buy(seller, minted ? story.mintedId(seller) : story.ownId(), 1_000).gets("yes", 500);
    story.pass(200);
    story.isolate(spender);

    story.redeem(spender, story.ownId(), 250).gets("yes", 20);
  }
}
