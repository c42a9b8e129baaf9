package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site that has given out all 64 positions gives its founders' to new nodes. */
class PassingPositionsOnIT {
  private static final int[] FOUNDERS = {0, 1, 2};
  private static final int[] MIDDLE = {3, 4, 5};
  private static final int[] LAST = {64, 65, 66};

  @AutoClose private final Lab lab;

  PassingPositionsOnIT(@TempDir Path folder) throws IOException {
    lab = new Lab(folder, 67);
  }

  @Test
  void theSiteMovesToThemAndTheFoundersOldMachinesDoNotServe() throws Exception {
    lab.list(3, FOUNDERS);
    lab.start(FOUNDERS);
    lab.awaitReady(FOUNDERS);
    lab.founding = false;
    assertThat(lab.http(0).buy("acme", "order-1", 100).status()).isEqualTo(200);
    lab.kill(FOUNDERS);
    lab.takeImages(FOUNDERS);
    lab.copyMemory(FOUNDERS);
    lab.start(FOUNDERS);
    lab.awaitReady(FOUNDERS);

    List<Integer> retired = new ArrayList<>(List.of(0, 1, 2));
    IntStream.range(6, 64).forEach(retired::add);
    lab.listRetiring(65, retired, 1);
    lab.awaitAlarm(1, "lab-64 would take position 0 from a node that is still a member");
    lab.listRetiring(64, retired, 0, 1, 2, 3, 4, 5);
    lab.start(MIDDLE);
    lab.awaitMembers(3, List.of(3, 4, 5));
    lab.kill(FOUNDERS);
    retired.addAll(List.of(3, 4, 5));
    lab.listRetiring(67, retired, 3, 4, 5, 64, 65, 66);
    lab.start(LAST);
    lab.awaitReady(LAST);
    lab.awaitMembers(64, List.of(0, 1, 2));
    lab.kill(MIDDLE);
    assertThat(lab.http(65).redeem("acme", "job-1", 100).status()).isEqualTo(200);

    lab.restoreImagesWithMemory(FOUNDERS);
    lab.start(FOUNDERS);

    for (int node : FOUNDERS) {
      lab.awaitAlarm(node, "its site has nodes that it has not heard of");
      Http http = lab.http(node);
      String path = "/v1/accounts/acme/redemptions";
      String again = http.request("POST", path, "Idempotency-Key: job-2\r\n", "{\"units\":100}");
      assertThat(http.sendOnce(again).status()).isEqualTo(503);
    }
    assertThat(lab.http(66).redeem("acme", "job-1", 100).status()).isEqualTo(200);
  }
}
