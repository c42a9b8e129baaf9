package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A retired node is taken back, as the operators' guide describes it. */
class ReturningNodeIT {
  @Test
  void theFileMustRecordItsReturnAndIsThenNoLongerTheOldOne(@TempDir Path folder) throws Exception {
    try (var lab = new Lab(folder, 3)) {
      lab.list(3, 0, 1, 2);
      lab.start(0, 1, 2);
      lab.awaitReady(0, 1, 2);
      lab.listRetiring(3, List.of(1), 0, 1, 2);
      lab.awaitMembers(0, List.of(0, 2));

      lab.list(3, 0, 1, 2);
      lab.awaitAlarm(0, "these have left it: lab-1");
      Path old = Files.copy(lab.file(0), folder.resolve("old.json"));
      lab.returned.add("lab-1");
      lab.list(3, 0, 1, 2);

      lab.awaitMembers(0, List.of(0, 1, 2));
      assertThat(Run.escrow("confirm-nodes", "lab", "--config=" + old).exit())
          .isEqualTo(Exit.BAD_INPUT);
      assertThat(Run.escrow("confirm-nodes", "lab", "--config=" + lab.file(0)).exit()).isZero();
    }
  }
}
