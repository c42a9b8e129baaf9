package dev.escrow.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.api.Event;
import dev.escrow.bugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The step from release 1.1.0's format, with rows that its saved archive lacks. */
class Format5Test {
  /** After the saved archive's last event. */
  private static final long LATER = Instant.parse("2090-01-01T00:00:00Z").toEpochMilli();

  private final Path folder;

  /** A write-off of 500 has emptied one lot, and taken 200 of another. */
  Format5Test(@TempDir Path dir) throws IOException, SQLException {
    ReleasedArchivesTest.unzip("protocol-13", dir);
    folder = dir.resolve("backup");
    run(
        """
        INSERT INTO totals VALUES ('lossy', 1100, 1600);
        INSERT INTO lots VALUES ('lossy', 'second', LATER + 20, 100, LATER, 2);
        INSERT INTO written_off_lots VALUES ('lossy', 'first', LATER + 10, 300, LATER, 1);
        INSERT INTO written_off_lots VALUES ('lossy', 'second', LATER + 20, 200, LATER, 2);
        INSERT INTO unheard VALUES ('gappy', -500), ('spender', 40), ('unknown', NULL);
        """);
  }

  private void run(String script) throws IOException, SQLException {
    try (var old = new OldArchive(folder)) {
      old.run(script.replace("LATER", Long.toString(LATER)));
    }
  }

  private static Event credit(long millis, long units) {
    Instant time = Instant.ofEpochMilli(millis);
    return new Event("iad", 0, time, Event.Type.CREDIT, "lossy", "", "", units, 0);
  }

  private List<Long> exported() {
    List<Balances.Line> lines = new ArrayList<>();
    Balances.export(folder, lines::add);
    return lines.stream()
        .filter(line -> line.account().equals("lossy"))
        .map(Balances.Line::units)
        .toList();
  }

  @Test
  void writtenOffUnitsStayOutOfTheirLotsUntilTheyAreCredited() throws IOException {
    byte[] before = Files.readAllBytes(folder.resolve(Database.FILE));
    assertThat(exported()).containsExactly(1_000L, 100L);
    assertThat(folder.resolve(Database.FILE)).hasBinaryContent(before);

    try (var archive = new Archive(folder)) {
      assertThat(exported()).containsExactly(1_000L, 100L);
      Instant time = Instant.ofEpochMilli(LATER + 1);
      var credit = new Event("iad", 0, time, Event.Type.CREDIT, "lossy", "", "", 500, 0);
      archive.change(tables -> tables.append(List.of(credit)));
      archive.commit();
    }

    assertThat(exported()).containsExactly(1_000L, 300L, 300L);
  }

  @Test
  void aCreditOfTheLastingPartOfAWriteOffGivesTheLotsNothing() throws IOException, SQLException {
    run("INSERT INTO site_sums VALUES ('lossy', 'iad', 997, 0)");

    try (var archive = new Archive(folder)) {
      Instant time = Instant.ofEpochMilli(LATER + 1);
      var credit = new Event("iad", 0, time, Event.Type.CREDIT, "lossy", "", "", 497, 0);
      archive.change(tables -> tables.append(List.of(credit)));
      archive.commit();
    }

    assertThat(exported()).containsExactly(1_497L, 100L);
  }

  /** See journal/bug-migration-forgets-the-lasting-write-off.md. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aWriteOffThatWasCreditedLongAgoHoldsNoUnitsBack() throws IOException, SQLException {
    run("INSERT INTO site_sums VALUES ('lossy', 'iad', 700, 0)");
    run("UPDATE totals SET remaining = 900 WHERE account = 'lossy'");

    try (var archive = new Archive(folder)) {
      archive.change(
          tables -> tables.append(List.of(credit(LATER - 9, 200), credit(LATER + 1, 500))));
      archive.commit();
    }

    assertThat(KnownBug.showsAs(List.of(1_200L, 100L, 300L), exported()))
        .isEqualTo(List.of(1_000L, 300L, 300L));
  }

  @Test
  void unheardSpendingIsPartedFromGaps() {
    try (Tables tables = Tables.forReading(folder)) {
      assertThat(tables.writeOffs().unheardOf("gappy")).isEqualTo(new Unheard(0, 500, 0));
      assertThat(tables.writeOffs().unheardOf("spender")).isEqualTo(new Unheard(40, 0, 0));
      assertThat(tables.writeOffs().hasCompared("unknown")).isFalse();
    }
  }

  /** A trigger stands for the kill. It fires after the old tables have been set aside. */
  @Test
  void aStepThatBreaksOffLeavesTheOldArchive() throws IOException, SQLException {
    run(
        """
        INSERT INTO lot_checkpoints VALUES ('lossy', 0, NULL);
        CREATE TRIGGER kill BEFORE DELETE ON lot_checkpoints BEGIN SELECT raise(ABORT, 'killed'); END
        """);
    assertThatThrownBy(() -> new Archive(folder).close()).hasMessageContaining("killed");

    run("DROP TRIGGER kill; INSERT INTO lots VALUES ('lossy', 'third', LATER + 30, 7, LATER, 3)");
    new Archive(folder).close();

    assertThat(exported()).containsExactly(993L, 100L, 7L);
  }
}
