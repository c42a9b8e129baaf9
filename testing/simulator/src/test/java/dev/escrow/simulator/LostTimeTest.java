package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.node.Node;
import dev.escrow.world.Machine;
import dev.escrow.world.Wires;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Own IDs do not age while a site stands still, and expire as usual once it is back. */
class LostTimeTest {
  private static final int RETENTION_SECONDS = 20;

  private final Story story =
      new Story(_ -> {}, Node.Settings.DEFAULT, RETENTION_SECONDS, 1, "iad", "fra", "sin");

  /** Each generation also lasts one trip between the sites, which shows under so short a period. */
  @Test
  void anIdIsNewSoonAfterItsPeriodIfNoSiteStandsStill() {
    story.buy("fra", story.mintedId("fra"), 1000).gets("yes", 500);
    story.pass(4_000);
    story.redeem("fra", "job", 5).gets("yes", 500);
    long chargedNanos = story.world.nanos();

    for (int retry = 0; retry < 400 && isReplayedAtFra(); retry++) {
      story.pass(100);
    }

    double periods = (story.world.nanos() - chargedNanos) / 1e9 / RETENTION_SECONDS;
    assertThat(periods).isBetween(1.0, 1.3);
  }

  private boolean isReplayedAtFra() {
    return story.redeem("fra", "job", 5).reply() instanceof Reply.Yes yes && yes.replayed();
  }

  /** The charge leaves its stream only when the payer is back. */
  @ParameterizedTest
  @CsvSource({"false, 12000", "false, 26000", "true, 12000", "true, 26000"})
  void anIdOutlastsAnOutageOfItsPayerJustAfterItsYes(boolean isKilled, long offMillis) {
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

    assertItCostsOnceUntilAPeriodHasPassed();
  }

  /** The charge lies in the steward's socket, and its payer is cut off when the steward wakes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600, 800})
  void anIdOutlastsAPauseOfItsStewardJustBeforeItsYes(long millis) {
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

    assertItCostsOnceUntilAPeriodHasPassed();
  }

  private void assertItCostsOnceUntilAPeriodHasPassed() {
    assertRedeemed(5);
    story.pass(1000 * RETENTION_SECONDS);
    story.redeem("sin", "job", 5).gets("yes", 500);
    story.pass(5_000);
    assertRedeemed(10);
  }

  private void assertRedeemed(long units) {
    assertThat(story.ask(story.leader("iad"), Call.balance(Story.ACCOUNT)).reply())
        .isInstanceOfSatisfying(
            Reply.Balance.class, balance -> assertThat(balance.redeemed()).isEqualTo(units));
  }
}
