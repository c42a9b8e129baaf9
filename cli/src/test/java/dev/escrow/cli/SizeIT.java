package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SizeIT {
  /**
   * Each of the two sites stewards half of the accounts, and copies the other's charges of the
   * rest.
   */
  @Test
  void theDemandAtAllSitesGivesASitesRates(@TempDir Path dir) throws Exception {
    Run.escrow("init", dir, "--trial", "--site=a=10.0.0.1", "--site=b=10.1.0.1");
    String config = "--config=" + dir.resolve("cluster.json");

    Run byDemand = Run.escrow("size", config, "--site=a", "--demand=a=30000,b=10000");

    assertThat(byDemand.out())
        .contains("duplicate indexes")
        .isEqualTo(
            Run.escrow("size", config, "--rate=30000", "--stewarded=20000", "--copied=5000").out());
  }

  @Test
  void aNodeOfADividedSiteStoresOnlyItsOwnParts(@TempDir Path dir) throws Exception {
    Run.escrow("init", dir, "--trial", "--parts=8", "--site=a=10.0.0.1", "--site=b=10.1.0.1");
    String config = "--config=" + dir.resolve("cluster.json");
    var json = new ObjectMapper();

    // Two parts of eight, one more as a stand-in, and a 25th of all as fragments: 41.5% of the IDs.
    JsonNode share =
        json.readTree(Run.escrow("size", "--nodes=60", "--rate=33200", "--json").out());
    JsonNode divided =
        json.readTree(Run.escrow("size", config, "--nodes=60", "--rate=80000", "--json").out());

    assertThat(divided.path("diskBytes").asDouble() / share.path("diskBytes").asDouble())
        .isBetween(0.999, 1.001);
  }

  @ParameterizedTest
  @CsvSource({"10000, 477, 1 core", "40000, 119, 2 cores", "107000, 45, 4 cores"})
  void theAdviceCountsTheFeedAndNamesTheCoresForTheRate(int rate, int minutes, String cores)
      throws Exception {
    Run run = Run.escrow("size", "--nodes", 20, "--rate", rate);

    assertThat(run.out())
        .contains("Add 9 GB for the feed", "about " + minutes + " minutes", "at least " + cores);
  }
}
