package dev.escrow.archive;

import static dev.escrow.api.Event.Type.DUPLICATE;
import static dev.escrow.api.Event.Type.PURCHASE;
import static dev.escrow.api.Event.Type.REDEMPTION;
import static dev.escrow.api.Event.Type.REFUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The export of 3,000 units, less a job that a cut has had charged 300 and 500. */
class DoubleChargesTest {
  private static final String ACME = "acme";
  private static final long HOUR = 3_600_000;

  private final Path folder;
  @AutoClose private final Archive archive;
  private final FakeFeed east = new FakeFeed("east");
  private final FakeFeed west = new FakeFeed("west");

  DoubleChargesTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    archive = new Archive(folder);
    archive.change(tables -> tables.coverage().copyOnly(Set.of("east", "west")));
    east.add(1, PURCHASE, ACME, "order", 3_000);
    west.add(HOUR - 1_000, REDEMPTION, ACME, "job", 300);
    east.add(HOUR + 30_000, REDEMPTION, ACME, "job", 500);
    // The archiver reads west no further, until the cut ends.
    west.throughMillis = HOUR;
    east.throughMillis = 3 * HOUR;
    List.of(east, west).forEach(feed -> feed.copyTo(archive));
    archive.change(tables -> new DoubleCharges(tables).noteCut());
  }

  private void copyThrough(long millis) {
    for (FakeFeed feed : List.of(east, west)) {
      feed.throughMillis = millis;
      feed.copyTo(archive);
    }
  }

  private long exportedAt(long millis) {
    copyThrough(millis);
    List<Balances.Line> lines = new ArrayList<>();
    Balances.export(folder, lines::add);
    return lines.getFirst().units();
  }

  @Test
  void itCostsItsLargerChargeBeforeAndAfterItsDuplicate() {
    assertThat(exportedAt(3 * HOUR)).isEqualTo(2_500);
    assertThat(exportedAt(4 * HOUR)).as("behind a backlog").isEqualTo(2_500);

    west.add(4 * HOUR, DUPLICATE, ACME, "job", 300);

    assertThat(exportedAt(4 * HOUR + 1)).isEqualTo(2_500);
    assertThat(exportedAt(9 * HOUR)).isEqualTo(2_500);
  }

  @Test
  void aRefundAtBothSitesCountsOnce() {
    west.add(3 * HOUR, REFUND, ACME, "job", 100);
    assertThat(exportedAt(3 * HOUR + 1)).isEqualTo(2_600);

    east.add(3 * HOUR + 1, REFUND, ACME, "job", 150);

    assertThat(exportedAt(3 * HOUR + 2)).isEqualTo(2_650);
  }

  /** See journal/bug-export-charged-a-job-twice.md. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void soDoesAChargeFromLongBeforeTheCut() {
    west.add(5 * HOUR, REDEMPTION, ACME, "old job", 40);
    west.add(5 * HOUR, DUPLICATE, ACME, "job", 300);
    copyThrough(9 * HOUR);
    archive.change(tables -> new DoubleCharges(tables).noteCut());
    east.add(9 * HOUR, REDEMPTION, ACME, "old job", 40);

    assertThat(KnownBug.showsAs(2_420L, exportedAt(9 * HOUR + 1))).isEqualTo(2_460);
  }

  @Test
  void aFencedSitesChargeIsLeftToItsWriteOff() {
    archive.change(tables -> tables.coverage().noteFence("west", 3 * HOUR));

    assertThat(exportedAt(3 * HOUR)).isEqualTo(2_200);
  }
}
