package dev.escrow.archive;

import static dev.escrow.api.Event.Type.PURCHASE;
import static dev.escrow.api.Event.Type.REDEMPTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The migration of archives that keep their events in a table. See also ReleasedArchivesTest. */
class OldArchivesTest {
  private static final String ACME = "acme";

  private final Path folder;
  private final FakeFeed east = new FakeFeed("east");

  OldArchivesTest(@TempDir Path folder) {
    this.folder = folder;
  }

  private void archiveTheOldWay(List<Event> events, String script)
      throws IOException, SQLException {
    try (var old = new OldArchive(folder)) {
      old.add(events);
      old.run(script);
    }
  }

  private List<Long> exported() {
    List<Long> units = new ArrayList<>();
    Balances.export(folder, line -> units.add(line.units()));
    return units;
  }

  private static List<Event> eventsIn(Archive archive) {
    return archive.call(tables -> Statement.of(tables, ACME, 0, Long.MAX_VALUE)).events();
  }

  @Test
  void oneOfRelease1IsExportedUntouchedAndAgainOnceItIsMigrated() throws Exception {
    east.add(1, PURCHASE, ACME, "lot", 50, Instant.ofEpochMilli(9_000_000));
    east.add(4_000_000, REDEMPTION, ACME, "job", 20);
    east.add(8_000_000, PURCHASE, ACME, "lasting", 7);
    archiveTheOldWay(east.events, "");
    byte[] before = Files.readAllBytes(folder.resolve(Database.FILE));

    assertThat(exported()).containsExactly(7L, 30L);
    assertThat(folder.resolve(Database.FILE)).hasBinaryContent(before);
    assertThat(folder.resolve(Folder.EVENTS)).doesNotExist();

    new Archive(folder).close();
    assertThat(exported()).containsExactly(7L, 30L);
  }

  /** See journal/bug-upgrade-shrank-a-purchase.md. */
  @Test
  void anExpiryOfALotThatRelease1HasForgottenComesOffNoOther() throws Exception {
    east.add(1, PURCHASE, ACME, "first", 500, Instant.ofEpochMilli(100));
    east.add(2, PURCHASE, ACME, "second", 800, Instant.ofEpochMilli(9_000_000));
    east.add(200, Event.Type.WITHDRAWAL, ACME, "expiry:" + FakeFeed.refOf("first"), 500);
    archiveTheOldWay(
        east.events, "DELETE FROM lots WHERE expires_ms = 100; UPDATE lots SET as_of_ms = 150");

    assertThat(exported()).containsExactly(800L);
  }

  @Test
  void aBalanceThatRelease1LetDriftIsMended() throws Exception {
    east.add(1, PURCHASE, ACME, "order", 50);
    archiveTheOldWay(east.events, "INSERT INTO thresholds VALUES ('acme', 100, 2, 500, 0)");

    try (var archive = new Archive(folder)) {
      assertThat(archive.<List<String>>call(tables -> tables.alerts().newlyLow()))
          .containsExactly(ACME);
    }
  }

  /** The old release then runs for a while. A kill may come between a file and its commit. */
  @ParameterizedTest
  @CsvSource({"0,false", "0,true", "1,false", "2,true", "4,false"})
  void anInterruptedMigrationLosesAndRepeatsNothing(int batches, boolean leavesAFile)
      throws Exception {
    for (int i = 0; i < 40; i++) {
      east.add(1 + i * Catalogue.DAY_MILLIS / 7, PURCHASE, ACME, "order-" + i, 1);
    }
    archiveTheOldWay(east.events.subList(0, 35), "");
    var files = new Folder(folder);
    files.prepare();
    try (var tables = new Tables(Database.forWriting(folder), files)) {
      var migration = new Migration(tables);
      for (int batch = 0; batch < batches; batch++) {
        assertThat(migration.copy(10)).isTrue();
      }
      if (leavesAFile) {
        tables.events().append(new Batch(east.events.subList(20, 21)), 21);
        tables.events().write();
      }
    }
    archiveTheOldWay(east.events.subList(35, 40), "");

    assertThat(exported()).containsExactly(40L);
    try (var archive = new Archive(folder)) {
      east.add(9 * Catalogue.DAY_MILLIS, REDEMPTION, ACME, "job", 3);
      east.copyTo(archive);
      assertThat(eventsIn(archive)).isEqualTo(east.events);
    }
    assertThat(exported()).containsExactly(37L);
  }

  @Test
  void theSpaceOfTheOldTablesIsGivenBack() throws Exception {
    for (int i = 1; i <= 50_000; i++) {
      east.add(i, PURCHASE, ACME, "order-" + i, 1);
    }
    archiveTheOldWay(east.events, "");
    long before = Files.size(folder.resolve(Database.FILE));

    new Archive(folder).close();

    assertThat(Files.size(folder.resolve(Database.FILE))).isLessThan(before / 10);
  }

  @Test
  void eventsThatAnOlderArchiverSawRewoundAreNotArchivedAgainWhenTheyReturn() throws Exception {
    for (int i = 1; i <= 10; i++) {
      east.add(100 + i, REDEMPTION, ACME, "job-" + i, 1);
    }
    archiveTheOldWay(
        east.events,
        """
        CREATE TABLE rewinds (site TEXT NOT NULL, seq INTEGER NOT NULL, through_ms INTEGER NOT NULL) STRICT;
        INSERT INTO rewinds VALUES ('east', 4, 111);
        UPDATE sites SET seq = 4, seq_time_ms = 104
        """);
    east.add(200, REDEMPTION, ACME, "job-11", 1);

    try (var archive = new Archive(folder)) {
      east.copyTo(archive);

      assertThat(eventsIn(archive)).isEqualTo(east.events);
    }
  }
}
