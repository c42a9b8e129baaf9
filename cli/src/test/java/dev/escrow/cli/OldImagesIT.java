package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two machines go back to images from when they were the whole site. One is among its five members,
 * and the other has been retired, since the site would not have grown otherwise.
 */
class OldImagesIT {
  private static final int[] RESTORED = {0, 1};
  private static final int[] CURRENT = {2, 3, 4, 5};
  private static final String ALARM = "its site has nodes that it has not heard of";

  @AutoClose private final Lab lab;

  OldImagesIT(@TempDir Path folder) throws IOException {
    lab = new Lab(folder, 6);
  }

  @BeforeEach
  void growTheSiteAndSpendEverythingAndRestoreTheImages() throws Exception {
    lab.list(2, RESTORED);
    lab.start(RESTORED);
    lab.awaitReady(RESTORED);
    assertThat(lab.http(0).buy("acme", "order-1", 100).status()).isEqualTo(200);
    lab.kill(RESTORED);
    lab.takeImages(RESTORED);

    lab.listRetiring(6, List.of(0), 0, 1, 2, 3, 4, 5);
    lab.start(0, 1, 2, 3, 4, 5);
    lab.awaitMembers(4, List.of(1, 2, 3, 4, 5));
    lab.awaitReady(1, 2, 3, 4, 5);
    assertThat(lab.http(4).redeem("acme", "job-1", 100).status()).isEqualTo(200);
    lab.kill(RESTORED);
    lab.restoreImages(RESTORED);
  }

  @Test
  void oldImagesNeverServeAndRejoinWithTheCurrentFile() throws Exception {
    lab.start(RESTORED);

    long endNanos = System.nanoTime() + Duration.ofSeconds(15).toNanos();
    while (System.nanoTime() - endNanos < 0) {
      assertThat(lab.status(0).path("leader").asInt(-1)).isNegative();
      Thread.sleep(20);
    }
    assertStopped();

    lab.listRetiring(6, List.of(0), RESTORED);
    lab.awaitReady(1);
    assertThat(lab.http(1).redeem("acme", "job-2", 1).status()).isEqualTo(402);
  }

  @Test
  void oldImagesThatAnOperatorStartsWithTheOldFileStopAsSoonAsOneCurrentNodeCan() throws Exception {
    lab.kill(CURRENT);
    lab.start(RESTORED);
    for (int node : RESTORED) {
      lab.awaitAlarm(node, "escrow confirm-nodes lab");
    }
    assertThat(
            Run.escrow(
                    "confirm-nodes",
                    "lab",
                    "--config=" + lab.file(4),
                    "--newest-entry=lab=" + lab.newestEntry(RESTORED))
                .exit())
        .as("the alarm's advice, with the newest file")
        .isEqualTo(Exit.BAD_INPUT);
    assertThat(
            Run.escrow(
                    "confirm-nodes",
                    "lab",
                    "--config=" + lab.file(1),
                    "--newest-entry=lab=" + lab.newestEntry(RESTORED))
                .exit())
        .isZero();
    lab.awaitReady(RESTORED);

    lab.start(4);

    assertStopped();
  }

  private void assertStopped() throws Exception {
    for (int node : RESTORED) {
      lab.awaitAlarm(node, ALARM);
      SharedDemo.await("it is not ready", () -> !lab.status(node).path("ready").asBoolean());
      Http http = lab.http(node);
      String redemption =
          http.request(
              "POST",
              "/v1/accounts/acme/redemptions",
              "Idempotency-Key: job-2\r\n",
              "{\"units\":1}");
      assertThat(http.sendOnce(redemption).status()).isEqualTo(503);
    }
  }
}
