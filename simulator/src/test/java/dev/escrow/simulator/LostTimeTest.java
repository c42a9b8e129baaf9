package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.node.Node;
import dev.escrow.world.Machine;
import dev.escrow.world.Wires;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Own IDs cost what they should, though their sites stand still for most of a period or more. */
class LostTimeTest {
  private static final int RETENTION_SECONDS = 20;

  private final Story story =
      new Story(_ -> {}, Node.Settings.DEFAULT, RETENTION_SECONDS, 1, "iad", "fra", "sin");

  /** The report leaves when the payer is back, ahead of any date that shows how late it is. */
  @ParameterizedTest
  @CsvSource({"false, 12000", "false, 26000", "true, 12000", "true, 26000"})
  void anIdCountsAgainThoughItsPayerStoppedJustAfterItsYes(boolean isKilled, long offMillis) {
    story.buy("fra", story.mintedId("fra"), 1000).gets("yes", 500);
    story.buy("sin", story.mintedId("sin"), 1000).gets("yes", 500);
    story.pass(4_000);
    Machine payer = story.cluster.node(story.leader("fra")).machine();
    story.redeem("fra", "job", 5).gets("yes", 500);
    if (isKilled) {
      payer.kill();
      story.pass(offMillis);
      payer.start();
    } else {
      payer.pause();
      story.pass(offMillis);
      payer.resume();
    }
    story.pass(1500 * RETENTION_SECONDS - offMillis);
    story.redeem("sin", "job", 5).gets("yes", 500);
    story.pass(5_000);

    assertBothUsesCost();
  }

  /** The report lies in the steward's socket, and its payer is cut off when the steward wakes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600, 800})
  void andThoughItsStewardStoppedJustBeforeIt(long millis) {
    story.buy("fra", story.mintedId("fra"), 1000).gets("yes", 500);
    story.buy("sin", story.mintedId("sin"), 1000).gets("yes", 500);
    story.pass(4_000 + millis);
    Machine steward = story.cluster.node(story.leader("iad")).machine();
    steward.pause();
    story.redeem("sin", "job", 5).gets("yes", 500);
    story.pass(200);
    Wires.Fault cut = story.isolate("sin");
    story.pass(26_000);
    steward.resume();
    story.pass(4_000);
    story.redeem("fra", "job", 5).gets("yes", 500);
    story.pass(2_000);
    cut.heal();
    story.pass(5_000);

    assertBothUsesCost();
  }

  private void assertBothUsesCost() {
    assertThat(story.ask(story.leader("iad"), Call.balance(Story.ACCOUNT)).reply())
        .isInstanceOfSatisfying(
            Reply.Balance.class, balance -> assertThat(balance.redeemed()).isEqualTo(10));
  }
}
