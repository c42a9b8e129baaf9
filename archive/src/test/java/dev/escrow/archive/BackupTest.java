package dev.escrow.archive;

import static dev.escrow.api.Event.Type.PURCHASE;
import static dev.escrow.api.Event.Type.THRESHOLD;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.api.Code;
import dev.escrow.client.EscrowClient;
import dev.escrow.server.config.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups that overlap, are interrupted or are damaged. {@link FilesTest} has the plain ones. */
class BackupTest {
  private static final Merger.Shape TINY = new Merger.Shape(30, 3, 2_000, 40);

  private final Path folder;
  private final Path copy;
  private final FakeFeed east = new FakeFeed("east");
  @AutoClose private final Archive archive;

  BackupTest(@TempDir Path parent) throws IOException {
    folder = parent.resolve("archive");
    copy = parent.resolve("copy");
    archive = new Archive(folder);
    archive.change(tables -> tables.coverage().copyOnly(Set.of("east")));
    sell(2);
    var _ = Backup.make(folder, copy);
  }

  private void sell(int purchases) {
    for (int i = 0; i < purchases; i++) {
      east.add(east.throughMillis + 1, PURCHASE, "acme", "order-" + east.events.size(), 1);
      east.copyTo(archive);
    }
  }

  private void mergeAll() {
    var merger = new Merger(archive, TINY);
    while (merger.step().isZero()) {}
  }

  private long invoiced() {
    List<Long> units = new ArrayList<>();
    Usage.ofMonth(copy, YearMonth.of(1970, 1), _ -> true, (_, all) -> units.add(all.purchased()));
    return units.getFirst();
  }

  private long seenByOtherEngines() {
    try (var duck = Duck.forReading()) {
      String files = Duck.text(copy + "/events/*/*.parquet");
      return duck.list("SELECT count(*) FROM " + files, row -> row.getLong(1)).getFirst();
    }
  }

  /** Within one process the JDK refuses the lock by itself. */
  @Test
  void aSecondBackupTouchesNothingWhileTheFirstRuns() throws IOException {
    sell(1);
    Path draft = Files.writeString(copy.resolve("drafts/archive.db"), "the first one's");
    try (var first = FileChannel.open(copy.resolve("backup-lock"), CREATE, WRITE);
        var _ = first.lock()) {
      assertThatThrownBy(() -> Backup.make(folder, copy)).isInstanceOf(RuntimeException.class);
    }

    assertThat(draft).hasContent("the first one's");
    assertThat(invoiced()).isEqualTo(2);
  }

  @Test
  void aDamagedCopyIsMadeAgain() throws IOException {
    Path file = copy.resolve(new Folder(copy).paths().iterator().next());
    byte[] bytes = Files.readAllBytes(file);
    bytes[30] ^= 1;
    Files.write(file, bytes);

    assertThat(Backup.make(folder, copy).copiedFiles()).isOne();
    assertThat(invoiced()).isEqualTo(2);
  }

  @Test
  void oneThatStopsAfterCopyingAMergedFileLeavesTheLastForEveryReader() throws IOException {
    sell(1);
    mergeAll();
    sell(1);
    Path last =
        folder.resolve(
            archive.call(tables -> tables.events().catalogue().files()).getLast().path());
    Path away = Files.move(last, folder.resolve("away"));

    assertThatThrownBy(() -> Backup.make(folder, copy)).hasMessageContaining("is missing");
    assertThat(List.of(invoiced(), seenByOtherEngines())).containsOnly(2L);

    Files.move(away, last);
    var _ = Backup.make(folder, copy);
    assertThat(List.of(invoiced(), seenByOtherEngines())).containsOnly(4L);
    assertThat(copy.resolve(Folder.DRAFTS)).isEmptyDirectory();
  }

  @Test
  void oneThatStopsAmidItsRenamingGivesOtherEnginesAnErrorUntilTheNext() throws IOException {
    sell(1);
    mergeAll();
    var draft = new BackupDraft(folder, copy);
    Files.delete(copy.resolve("drafts/archive.db"));

    assertThatThrownBy(() -> draft.publish(true)).isInstanceOf(IOException.class);
    assertThat(invoiced()).isEqualTo(2);
    assertThatThrownBy(this::seenByOtherEngines)
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("unfinished-backup");

    var _ = Backup.make(folder, copy);
    assertThat(List.of(invoiced(), seenByOtherEngines())).containsOnly(3L);
  }

  @Test
  void anArchiverStartsFromOneThatWasMadeJustAfterADayWasDeleted(@TempDir Path fresh)
      throws IOException {
    east.throughMillis = 9 * Catalogue.DAY_MILLIS;
    east.copyTo(archive);
    mergeAll();
    archive.change(
        tables ->
            tables.events().catalogue().prunable(1).forEach(tables.events().catalogue()::prune));
    archive.commit();
    var _ = Backup.make(folder, fresh);

    try (var restored = new Archive(fresh)) {
      new ReplacedFiles(restored).deleteUnread();
      assertThat(restored.<List<String>>call(all -> all.events().catalogue().replacedPaths()))
          .isEmpty();
    }
  }

  @Test
  void anArchiverThatStartsFromItGivesNoAlertsNumberOutAgain() throws IOException {
    var _ = new ArchiverName(folder);
    east.add(9, THRESHOLD, "acme", "", 100);
    east.copyTo(archive);
    var _ = Backup.make(folder, copy);
    long polled = raiseAnAlert(archive);

    var settings =
        new Archiver.Settings(
            copy, Address.loopback(0), null, (_, _, _) -> null, false, null, false, null);
    new Archiver(new NoSites(), settings).close();
    try (var restored = new Archive(copy)) {
      assertThat(raiseAnAlert(restored)).isGreaterThan(polled);
    }
  }

  @Test
  void itIsKnownForACopyThoughItGetsItsOriginalsInode() throws IOException {
    String name = new ArchiverName(folder).current();
    var _ = Backup.make(folder, copy);
    Files.write(
        folder.resolve(ArchiverName.FILE), Files.readAllBytes(copy.resolve(ArchiverName.FILE)));

    assertThat(ArchiverName.isInACopy(folder)).isTrue();
    assertThat(new ArchiverName(folder).current()).isNotEqualTo(name);
  }

  private static final class NoSites implements Archiver.Directory {
    @Override
    public Map<String, List<String>> sites() {
      return Map.of();
    }

    @Override
    public EscrowClient connect(String site, List<String> addresses) {
      throw new AssertionError(site);
    }
  }

  private static long raiseAnAlert(Archive at) {
    at.change(tables -> tables.alerts().raise("acme", 10, OptionalLong.empty(), true));
    return at.call(tables -> tables.alerts().after(0, 1)).getFirst().seq();
  }

  /** The site has dropped the events since that copy, or has not been read again yet. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOlderCopyNeverReplacesItThoughItHasMoreEventsByNow(boolean isRead, @TempDir Path older)
      throws IOException {
    var _ = Backup.make(folder, older);
    sell(2);
    var _ = Backup.make(folder, copy);
    east.trimmed = east.events.size();
    FakeFeed busy = isRead ? east : new FakeFeed("west");
    for (int i = 0; i < 3; i++) {
      busy.add(100 + i, PURCHASE, "acme", "later-" + i, 10);
    }
    try (var restored = new Archive(older)) {
      restored.change(tables -> tables.coverage().copyOnly(Set.of("east", "west")));
      busy.copyTo(restored);
    }

    assertThatThrownBy(() -> Backup.make(older, copy)).hasMessageContaining("this archive lacks");
    assertThat(invoiced()).isEqualTo(4);
  }

  @Test
  void itFollowsItsArchiveOverAGapAndAFence() throws IOException {
    east.add(10, PURCHASE, "acme", "dropped", 100);
    east.trimmed = east.events.size();
    sell(1);
    var _ = Backup.make(folder, copy);
    archive.change(tables -> tables.coverage().noteFence("east", 20));
    archive.commit();
    var _ = Backup.make(folder, copy);
    var _ = Backup.make(folder, copy);

    assertThat(invoiced()).isEqualTo(3);
  }

  /** See journal/bug-damaged-backup-stayed-so.md. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWhoseCatalogueIsDamagedIsMendedAndLosesNoFile(boolean isGarbled) throws Exception {
    try (var editor = new OldArchive(copy)) {
      editor.run("UPDATE runs SET events = 0");
    }
    if (isGarbled) {
      Files.write(copy.resolve(Database.FILE), new byte[5_000]);
    }
    Set<String> before = new HashSet<>();
    for (String path : new Folder(copy).paths()) {
      before.add(Files.readString(copy.resolve(path), ISO_8859_1));
    }
    before.add(Files.readString(copy.resolve(Database.FILE), ISO_8859_1));
    sell(1);
    mergeAll();

    var _ = Backup.make(folder, copy);
    var _ = Backup.make(folder, copy);

    assertThat(List.of(invoiced(), seenByOtherEngines())).containsOnly(3L);
    try (Stream<Path> aside = Files.list(copy.resolve("unlisted"))) {
      assertThat(aside)
          .map(file -> Files.readString(file, ISO_8859_1))
          .containsExactlyInAnyOrderElementsOf(before);
    }
  }

  /** See journal/bug-alerts-numbered-again.md. Only west may know of the later run. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alertsNumbersJumpAheadUnlessEverySiteTakesTheArchiveForTheOriginal(boolean westAnswers)
      throws IOException {
    east.add(9, THRESHOLD, "acme", "", 100);
    east.copyTo(archive);
    archive.change(tables -> tables.coverage().copyOnly(Set.of("east", "west")));
    archive.commit();
    List<FakeFeed> answering = westAnswers ? List.of(east, new FakeFeed("west")) : List.of(east);

    Acknowledger.registerAll(answering, archive, registrantOf(folder));

    assertThat(raiseAnAlert(archive) > 1).isEqualTo(!westAnswers);
  }

  private static Acknowledger.Registrant registrantOf(Path folder) throws IOException {
    return new Acknowledger.Registrant(new ArchiverName(folder), true);
  }

  @Test
  void aDisksSnapshotThatASiteFindsOutGivesNoAlertsNumberOutAgain() throws IOException {
    east.add(9, THRESHOLD, "acme", "", 100);
    east.copyTo(archive);
    var _ = Backup.make(folder, copy);
    long polled = raiseAnAlert(archive);

    east.failure = Code.ID_REUSED;
    try (var restored = new Archive(copy)) {
      new Acknowledger(east, restored, registrantOf(copy)).register();
    }
    try (var restored = new Archive(copy)) {
      assertThat(raiseAnAlert(restored)).isGreaterThan(polled);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {10, Catalogue.DAY_MILLIS})
  void anArchiveThatWasBegunAnewNeverReplacesItThoughItHasMoreEvents(
      long millis, @TempDir Path anew) throws IOException {
    east.trimmed = east.events.size();
    for (int i = 0; i < 3; i++) {
      east.add(millis + i, PURCHASE, "acme", "later-" + i, 10);
    }
    try (var other = new Archive(anew)) {
      other.change(tables -> tables.coverage().copyOnly(Set.of("east")));
      east.copyTo(other);
    }

    assertThatThrownBy(() -> Backup.make(anew, copy)).hasMessageContaining("this archive lacks");
    assertThat(invoiced()).isEqualTo(2);
  }
}
