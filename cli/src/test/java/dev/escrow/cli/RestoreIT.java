package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site that nobody can vouch for, after a loss of power and after a restore from a backup. */
class RestoreIT {
  private static final int[] NODES = {0, 1, 2};

  @Test
  void theTimeThatMustBeConfirmedTellsARestoreFromALossOfPower(@TempDir Path folder)
      throws Exception {
    try (var lab = new Lab(folder, 3)) {
      lab.list(3, NODES);
      lab.start(NODES);
      lab.awaitReady(NODES);
      assertThat(lab.http(0).buy("acme", "order", 1_000).status()).isEqualTo(200);
      lab.kill(NODES);
      lab.takeImages(NODES);
      Instant copied = Instant.now();
      lab.start(NODES);
      lab.awaitReady(NODES);
      Thread.sleep(2_000); // The last sale is then the only entry of its second.
      Instant lastSale = Instant.now().truncatedTo(ChronoUnit.SECONDS);
      assertThat(lab.http(0).redeem("acme", "job", 900).status()).isEqualTo(200);

      lab.kill(NODES);
      lab.reboot(NODES);
      Instant afterLossOfPower = startAndAskTheTime(lab);
      assertThat(afterLossOfPower).isAfterOrEqualTo(lastSale);
      assertThat(confirm(lab, afterLossOfPower).exit()).isZero();
      lab.awaitReady(NODES);

      lab.kill(NODES);
      lab.restoreImages(NODES);
      assertThat(startAndAskTheTime(lab)).isBefore(copied);
      assertThat(confirm(lab, lastSale).exit()).isEqualTo(Exit.BAD_INPUT);
      assertThat(lab.status(0).path("leader").asInt()).isNegative();
    }
  }

  /** Follows the alarm's advice, which starts nothing and shows the time that an alarm has too. */
  private static Instant startAndAskTheTime(Lab lab) throws Exception {
    lab.start(NODES);
    var alarms = new StringBuilder();
    for (int node : NODES) {
      lab.awaitAlarm(node, "restored copy");
      alarms.append(lab.status(node).path("alarms"));
    }
    Run advice = Run.escrow("confirm-nodes", "lab", "--config=" + lab.file(0));
    Instant newest = lab.newestEntry(NODES);
    assertThat(advice.exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(advice.err()).contains(" s ago", "--newest-entry lab=" + newest);
    assertThat(alarms).contains("newest entry is from " + newest, "s before it started");
    return newest;
  }

  private static Run confirm(Lab lab, Instant time) throws Exception {
    return Run.escrow(
        "confirm-nodes", "lab", "--config=" + lab.file(0), "--newest-entry=lab=" + time);
  }
}
