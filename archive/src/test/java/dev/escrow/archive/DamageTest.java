package dev.escrow.archive;

import static dev.escrow.api.Event.Type.PURCHASE;
import static dev.escrow.api.Event.Type.REDEMPTION;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.Reply;
import dev.escrow.archive.Catalogue.Span;
import dev.escrow.bugs.KnownBug;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Flipped bits and failed queries give no wrong answer, and stop no more than they must. */
class DamageTest {
  private final Path folder;
  private final FakeFeed east = new FakeFeed("east");
  private Archive archive;

  DamageTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    archive = new Archive(folder);
    archive.change(tables -> tables.coverage().copyOnly(Set.of("east")));
    east.add(1, PURCHASE, "acme", "order", 1_000_000, Instant.parse("2999-01-01T00:00:00Z"));
    east.add(2, REDEMPTION, "acme", "job", 1_000);
    east.copyTo(archive);
  }

  @AfterEach
  void close() throws IOException {
    archive.close();
  }

  private static void flip(Path file, long offset) throws IOException {
    try (var bytes = new RandomAccessFile(file.toFile(), "rw")) {
      bytes.seek(offset);
      int old = bytes.read();
      bytes.seek(offset);
      bytes.write(old ^ 8);
    }
  }

  private Path newestFile() {
    return folder.resolve(
        archive.call(tables -> tables.events().catalogue().files()).getLast().path());
  }

  private static List<Entry> entriesOf(Tables tables, String account) {
    return tables.historyOf(account).entries(History.Place.before(0), Long.MAX_VALUE, 1_000);
  }

  private List<Entry> entriesOf(String account) {
    try (Tables tables = archive.snapshot()) {
      return entriesOf(tables, account);
    }
  }

  @Test
  void anyBitThatFlipsInAFileThatHasBeenReadIsNamed() throws IOException {
    Path file = newestFile();
    List<Entry> right = entriesOf("acme");

    for (long offset = 0; offset < Files.size(file); offset += 7) {
      flip(file, offset);
      assertThatThrownBy(() -> entriesOf("acme")).hasMessageStartingWith(file + " is damaged");
      flip(file, offset);
    }
    assertThat(entriesOf("acme")).isEqualTo(right).hasSize(2);
  }

  @Test
  void inALargeFileOnlyTheBytesThatAreCheckedCanMatter() throws IOException {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 50_000; i++) {
      String account = "a-long-common-prefix-" + (10_000 + i / 10);
      events.add(
          new Event("east", i, Instant.ofEpochMilli(9), PURCHASE, account, "" + i, "", i, 0));
    }
    archive.change(tables -> tables.append(events));
    archive.commit();
    Path file = newestFile();
    String account = "a-long-common-prefix-12500";
    List<Entry> right = entriesOf(account);

    List<Boolean> wereNamed = new ArrayList<>();
    for (long offset = 0; offset < Files.size(file); offset += Files.size(file) / 60) {
      flip(file, offset);
      try {
        assertThat(entriesOf(account)).isEqualTo(right).hasSize(10);
        wereNamed.add(false);
      } catch (UnreadableFile _) {
        wereNamed.add(true);
      }
      flip(file, offset);
    }
    assertThat(wereNamed).contains(true, false);
  }

  private void flipTheBalance() throws IOException {
    Path file = folder.resolve(Database.FILE);
    String row = "acme\u000f>X"; // 999,000 follows the account.
    flip(file, new String(Files.readAllBytes(file), ISO_8859_1).indexOf(row) + 4);
  }

  @Test
  void aBitThatFlipsInTheTablesStopsEveryCommandAndTheArchiver(@TempDir Path copy)
      throws IOException {
    archive.close();
    flipTheBalance();

    String complaint = "archive.db is damaged, since its table totals";
    assertThatThrownBy(() -> Balances.export(folder, _ -> {})).hasMessageContaining(complaint);
    assertThatThrownBy(() -> Backup.make(folder, copy)).hasMessageContaining(complaint);
    assertThatThrownBy(() -> new Archive(folder)).hasMessageContaining(complaint);
  }

  @Test
  void aRunningArchiverFindsItThoughItHasChangedTheRowSince() throws IOException {
    archive.close();
    archive = new Archive(folder);
    var _ = new Scrubber(archive).step();
    archive.change(tables -> tables.database().run("PRAGMA shrink_memory"));
    flipTheBalance();
    east.add(3, REDEMPTION, "acme", "next job", 1);
    east.copyTo(archive);

    assertThatThrownBy(new Scrubber(archive)::step).hasMessageContaining("its table totals");
  }

  @Test
  void theCommitsOfAReleaseThatKeepsNoChecksumsAreNoDamage() throws IOException, SQLException {
    archive.close();
    try (var other = DriverManager.getConnection("jdbc:sqlite:" + folder.resolve(Database.FILE));
        var statement = other.createStatement()) {
      statement.executeUpdate("UPDATE totals SET remaining = 7; PRAGMA application_id = 999");
    }

    archive = new Archive(folder);
    assertThat(archive.<Long>call(tables -> tables.totals().of("acme").remaining())).isEqualTo(7);
  }

  @Test
  void aChangeThatMeetsADamagedFileIsUndoneAndTheCopyingGoesOn() throws Exception {
    Path file = newestFile();
    flip(file, 30);
    Task task =
        Retrying.always(
            "raise alerts",
            () ->
                archive.call(
                    tables -> {
                      tables.database().update("UPDATE totals SET remaining = 0");
                      return Duration.ofSeconds(entriesOf(tables, "acme").size());
                    }),
            archive);

    assertThat(task.step()).isPositive();
    east.add(3, REDEMPTION, "acme", "next job", 1);
    east.copyTo(archive);

    assertThat(archive.<Long>call(tables -> tables.totals().of("acme").remaining()))
        .isEqualTo(998_999);
    var _ = new Scrubber(archive).step();
    var routes =
        new ArchiveRoutes(
            archive, (_, _, _) -> null, new ArchiveMetrics(() -> true, Map.of(), false));
    assertThat(routes.answer("GET", "/metrics", null).content().toString(UTF_8))
        .contains(
            "{cause=\"%s is damaged\",work=\"raise alerts\"}".formatted(folder.relativize(file)));
  }

  @Test
  void aSweepThatFailsIsTriedAgain() throws Exception {
    archive.close();
    archive = new Archive(folder);
    Path file = newestFile();
    Task sweeper = Retrying.always("sweep", new LotSweeper(archive), archive);

    flip(file, 30);
    var _ = sweeper.step();
    assertThat(archive.<Long>call(tables -> tables.lots().checkpoints().sweptMillis())).isZero();
    flip(file, 30);
    var _ = sweeper.step();
    assertThat(archive.<Long>call(tables -> tables.lots().checkpoints().sweptMillis()))
        .isEqualTo(3);
  }

  @Test
  void onlyTheExpiriesThatNeedADamagedFileWait() throws IOException {
    east.add(10, PURCHASE, "early", "promotion", 5, Instant.ofEpochMilli(50));
    east.copyTo(archive);
    Path file = newestFile();
    east.add(20, PURCHASE, "late", "promotion", 5, Instant.ofEpochMilli(50));
    east.throughMillis = 100;
    east.copyTo(archive);
    archive.close();
    flip(file, 30);
    archive = new Archive(folder);

    List<Expiry> held =
        Expirer.hold(
            _ -> new Reply.Problem(Code.UNAVAILABLE, ""), archive, List.of("early", "late"));

    assertThat(held).map(Expiry::account).containsExactly("late");
    assertThat(archive.setbacks().byWork()).containsOnlyKeys(Expirer.WORK);
  }

  @Test
  void aFailureAfterANewEventStillClosesTheWriter() throws IOException {
    flip(newestFile(), 30);
    Task task =
        () -> {
          archive.change(
              tables -> {
                tables.append(east.events.subList(1, 2));
                var _ = tables.events().in(Span.ALL).list("SELECT 1", "", row -> row.getInt(1));
              });
          throw new AssertionError("the damage was not found");
        };

    assertThatThrownBy(Retrying.always("adjust", task, archive)::step)
        .isInstanceOf(UnreadableFile.class);
    assertThat(archive.hasFailed()).isTrue();
  }

  @Test
  void aQueryThatFailsHalfwayGivesNoRowsAndNamesItsCause() {
    try (var duck = Duck.forReading()) {
      String overflowing = "SELECT (range + 2146583647)::INTEGER FROM range(1000000)";
      assertThatThrownBy(() -> duck.list(overflowing, row -> row.getInt(1)))
          .hasMessageContaining("out of range");
      assertThatThrownBy(() -> duck.list("SELECT nothing_at_all", row -> row.getInt(1)))
          .hasMessageContaining("nothing_at_all");
    }
  }

  @Test
  void aFolderThatDuckDbCannotNameIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Archive(folder.resolve("u\\v[1]")))
        .withMessageContaining("backslash");
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aBitThatHasJustFlippedInTheTablesReachesNoPage() throws IOException {
    archive.close();
    archive = new Archive(folder);
    flipTheBalance();

    try (Tables tables = archive.snapshot()) {
      assertThat(KnownBug.showsAs(474_712L, tables.totals().of("acme").remaining()))
          .isEqualTo(999_000);
    } catch (UncheckedIOException e) {
      assertThat(e).hasMessageContaining("is damaged");
    }
  }

  private void damageAFileSinceTheLastCheckpoint() throws IOException {
    for (int i = 0; i < 3_000; i++) {
      east.add(3, PURCHASE, "account-" + i, "order", 1);
    }
    east.copyTo(archive);
    flip(newestFile(), 30);
  }

  /** See journal/bug-damaged-file-stops-a-start.md. */
  @Test
  void anArchiverThatWasStoppedStartsThoughItsNewestFileIsDamaged() throws IOException {
    damageAFileSinceTheLastCheckpoint();
    archive.commitForGood();
    archive.close();

    archive = new Archive(folder);

    assertThat(archive.<Long>call(tables -> tables.totals().of("account-7").remaining())).isOne();
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void soDoesOneThatWasKilled() throws IOException {
    damageAFileSinceTheLastCheckpoint();
    archive.close();

    Throwable refusal = catchThrowable(() -> archive = new Archive(folder));
    KnownBug.showsIf(refusal instanceof UnreadableFile, "it names the file, and does not start");
    assertThat(refusal).isNull();
  }
}
