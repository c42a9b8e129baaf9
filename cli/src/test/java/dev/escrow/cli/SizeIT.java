package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SizeIT {
  @ParameterizedTest
  @CsvSource({"10000, 477, 1 core", "40000, 119, 2 cores", "107000, 45, 4 cores"})
  void theAdviceCountsTheFeedAndNamesTheCoresForTheRate(int rate, int minutes, String cores)
      throws Exception {
    Run run = Run.escrow("size", "--nodes", 20, "--rate", rate);

    assertThat(run.out())
        .contains("Add 9 GB for the feed", "about " + minutes + " minutes", "at least " + cores);
  }
}
