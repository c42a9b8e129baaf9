package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Lane;
import org.junit.jupiter.api.Test;

/** A purchase's yes waits until a second site has it, and is in time all the same. */
class WitnessTest {
  @Test
  void aSiteThatForwardsAPurchaseSaysYesOnlyOnceItsOwnLogHasTheSale() {
    var story = new Story(3, "iad", "syd");
    int steward = story.leader("iad").site();
    int forwarder = story.leader("syd").site();
    long before = story.ledger("iad").streams().outbox(forwarder, Lane.URGENT).end();

    story.buy("syd", story.ownId(), 1).gets("yes", 500);

    assertThat(story.ledger("syd").streams().cursor(steward, Lane.URGENT)).isGreaterThan(before);
  }

  @Test
  void aPurchaseTakesOneRoundTripBetweenTwoFarSites() {
    var story = new Story(3, "gru", "sin");

    story.buy("gru", story.ownId(), 1).gets("yes", 500);
    story.buy("sin", story.ownId(), 1).gets("yes", 500);
  }

  @Test
  void inAPartitionTheRetryOfAPurchaseWhoseWitnessIsFarGetsItsYesAtOnce() {
    var story = new Story(3, "iad", "fra", "sin");
    var _ = story.isolate("fra");
    story.pass(2000);
    String id = story.mintedId("sin");

    story.buy("sin", id, 1).gets("unavailable", 200);
    story.pass(300);

    story.buy("sin", id, 1).gets("yes", 50);
  }
}
