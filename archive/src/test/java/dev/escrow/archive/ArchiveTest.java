package dev.escrow.archive;

import static dev.escrow.api.Event.Type.PURCHASE;
import static dev.escrow.api.Event.Type.REDEMPTION;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.api.Acknowledgement;
import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.FeedReply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Copying feeds into an archive, and the statements and exports that come of it. */
class ArchiveTest {
  private final Path folder;
  private final FakeFeed east = new FakeFeed("east");
  private final FakeFeed west = new FakeFeed("west");
  private Archive archive;

  ArchiveTest(@TempDir Path parent) throws IOException {
    folder = parent.resolve("an archive?#%");
    archive = new Archive(folder);
    archive.change(tables -> tables.coverage().copyOnly(Set.of("east", "west")));
  }

  @AfterEach
  void close() throws IOException {
    archive.close();
  }

  private Statement statement(String account, long sinceMillis, long untilMillis) {
    return archive.call(tables -> Statement.of(tables, account, sinceMillis, untilMillis));
  }

  private List<Event> allEvents(String account, Statement first) {
    List<Event> events = new ArrayList<>(first.events());
    Statement.Cursor next = first.next();
    if (next != null) {
      var parsed = requireNonNull(Statement.Cursor.parse(next.text()));
      events.addAll(
          allEvents(account, archive.call(tables -> Statement.at(tables, account, parsed))));
    }
    return events;
  }

  @Test
  void theBooksDoNotAddUpUntilASiteThatIsListedLaterHasBeenRead() {
    var nothing = new FeedReply.Events(List.of(), 0, false, Instant.ofEpochSecond(9), List.of());
    archive.change(
        tables -> {
          tables.coverage().advance("east", nothing);
          tables.coverage().advance("west", nothing);
          tables.coverage().copyOnly(Set.of("east", "west", "north"));
        });
    assertThat(archive.<Boolean>call(tables -> tables.coverage().addsUp())).isFalse();

    archive.change(tables -> tables.coverage().advance("north", nothing));
    assertThat(archive.<Boolean>call(tables -> tables.coverage().addsUp())).isTrue();
  }

  @Test
  void anyStatementHasExactlyTheEventsOfItsTimeAndTheBalancesRoundThem() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 9_000; i++) {
      FakeFeed feed = random.nextBoolean() ? east : west;
      long millis =
          Math.max(
              1,
              feed.throughMillis
                  - 1
                  + (random.nextInt(50) == 0 ? random.nextInt(200_000) : random.nextInt(2)));
      feed.add(
          millis,
          random.nextInt(4) == 0 ? PURCHASE : REDEMPTION,
          "a" + random.nextInt(3),
          "job-" + i,
          1 + random.nextInt(9));
      if (i % 700 == 0) {
        archive.change(tables -> tables.totals().checkpoint());
        feed.copyTo(archive);
      }
    }
    east.copyTo(archive);
    west.copyTo(archive);
    List<Event> all =
        Stream.concat(east.events.stream(), west.events.stream())
            .filter(event -> event.account().equals("a1"))
            .toList();

    for (int i = 0; i < 20; i++) {
      List<Instant> ends =
          random.ints(2, 0, all.size()).mapToObj(at -> all.get(at).time()).sorted().toList();
      List<Long> balances =
          ends.stream()
              .map(
                  end ->
                      all.stream()
                          .filter(event -> event.time().isBefore(end))
                          .mapToLong(Event::change)
                          .sum())
              .toList();
      Statement first = statement("a1", ends.get(0).toEpochMilli(), ends.get(1).toEpochMilli());

      assertThat(balances).containsExactly(first.cursor().opening(), first.cursor().closing());
      List<Event> listed = allEvents("a1", first);
      assertThat(listed).isSortedAccordingTo(Comparator.comparing(Event::time));
      assertThat(Set.of(listed.toArray(Event[]::new)))
          .isEqualTo(
              all.stream()
                  .filter(
                      event ->
                          !event.time().isBefore(ends.get(0)) && event.time().isBefore(ends.get(1)))
                  .collect(Collectors.toSet()));
    }
  }

  @Test
  void anEventThatIsArchivedBetweenTwoPagesLeavesTheStatementAddingUp() {
    IntStream.range(1, 1_500).forEach(i -> east.add(i, PURCHASE, "acme", "order-" + i, 1));
    east.copyTo(archive);
    Statement first = statement("acme", 0, 1_500);
    west.add(1_400, REDEMPTION, "acme", "late", 7);
    west.throughMillis = 1_500;
    west.copyTo(archive);

    assertThat(first.cursor().complete()).isFalse();
    assertThat(allEvents("acme", first).stream().mapToLong(Event::change).sum())
        .isEqualTo(first.cursor().closing());
    assertThat(statement("acme", 0, 1_500).cursor())
        .extracting(Statement.Cursor::closing, Statement.Cursor::complete)
        .containsExactly(1_492L, true);
  }

  @Test
  void anArchiverThatCrashesBeforeACommitArchivesEachEventOnce() throws IOException {
    east.add(1, PURCHASE, "007", "1e3", 10);
    east.copyTo(archive);
    archive.commit();
    east.add(2, REDEMPTION, "007", "'); DROP TABLE events;--", 3);
    east.copyTo(archive);

    archive.close();
    archive = new Archive(folder);
    east.copyTo(archive);

    assertThat(statement("007", 0, 9).events()).isEqualTo(east.events);
  }

  @Test
  void aGapLeavesStatementsIncompleteUpToItsAdjustmentAndTheExportToo() {
    west.throughMillis = 1_000;
    west.copyTo(archive);
    east.add(100, PURCHASE, "acme", "order", 10);
    east.copyTo(archive);
    archive.commit();
    assertThat(Balances.export(folder, _ -> {}).complete()).isTrue();
    east.add(200, REDEMPTION, "acme", "lost", 1);
    east.add(300, REDEMPTION, "acme", "kept", 1);
    east.trimmed = 2;
    east.throughMillis = 1_000;

    east.copyTo(archive);
    archive.commit();

    assertThat(statement("acme", 0, 101).cursor().complete()).isTrue();
    assertThat(statement("acme", 150, 250).cursor().complete()).isFalse();
    assertThat(statement("acme", 301, 1_000).cursor().complete()).as("it opens with 9").isFalse();
    assertThat(Balances.export(folder, _ -> {}).complete()).isFalse();

    archive.change(
        tables -> {
          tables.coverage().markUnreconciled("acme", tables.coverage().unlistedSinceMillis());
          tables.coverage().noteListed(1);
          tables.totals().checkpoint();
        });
    assertThat(statement("acme", 301, 1_000).cursor().complete()).isFalse();
    archive.change(
        tables -> Reconciler.adjust(tables, "acme", new Totals.Sum(10, 8), OptionalLong.empty()));
    for (FakeFeed feed : List.of(east, west)) {
      feed.throughMillis = 2_000;
      feed.copyTo(archive);
    }

    assertThat(statement("acme", 0, 101).cursor().complete()).isTrue();
    assertThat(statement("acme", 1_000, 2_000).cursor().complete()).isFalse();
    assertThat(statement("acme", 1_001, 2_000).cursor())
        .extracting(Statement.Cursor::opening, Statement.Cursor::complete)
        .containsExactly(8L, true);
  }

  @Test
  void aRunningCopierTakesNothingFromAnotherClusterAtNewAddresses() throws InterruptedException {
    east.cluster = "ours";
    east.add(100, PURCHASE, "acme", "order", 10);
    var writer = new PageWriter(archive);
    var copier = new FeedCopier(east, archive, writer);
    copier.step();
    east.cluster = "theirs";
    east.add(200, PURCHASE, "acme", "their order", 5_000);

    assertThatThrownBy(copier::step).hasMessageContaining("a new folder");
  }

  @Test
  void anotherClustersFeedIsRefusedWhetherItIsShorterOrLonger() {
    east.add(100, PURCHASE, "acme", "order", 10);
    east.copyTo(archive);
    var stranger = new FakeFeed("east");

    for (int events = 0; events < 3; events++) {
      assertThatThrownBy(() -> stranger.copyTo(archive)).hasMessageContaining("a new folder");
      stranger.add(500 + events, PURCHASE, "acme", "order", 10);
    }

    assertThat(statement("acme", 0, 1_000).events()).isEqualTo(east.events);
  }

  @Test
  void anExportCarriesDebtsAndSaysHowFarEachSiteWasRead() {
    west.throughMillis = 50;
    west.copyTo(archive);
    west.add(100, PURCHASE, "acme", "unarchived", 1_000);
    east.add(200, REDEMPTION, "acme", "job", 900);
    east.copyTo(archive);
    List<Balances.Line> lines = new ArrayList<>();

    assertThat(Balances.export(folder, lines::add).sites())
        .containsExactly(
            new Balances.Progress("east", 1, Instant.ofEpochMilli(201), false),
            new Balances.Progress("west", 0, Instant.ofEpochMilli(50), false));
    assertThat(lines).containsExactly(new Balances.Line("acme", -900, null));
  }

  @Test
  void aBacklogIsCopiedOverALinkThatCarriesOnlySmallPages() throws InterruptedException {
    IntStream.range(1, 900).forEach(i -> east.add(i, PURCHASE, "acme", "order-" + i, 1));
    east.largestPage = 100;
    var writer = new PageWriter(archive);
    var copier = new FeedCopier(east, archive, writer);

    for (int step = 0; step < 60; step++) {
      copier.step();
      writer.step();
    }

    assertThat(statement("acme", 0, 1_000).events()).isEqualTo(east.events);
  }

  @Test
  void copyingGoesOnOnceARefusedTokenIsRenewed() throws InterruptedException {
    east.add(1, PURCHASE, "acme", "order", 1);
    var writer = new PageWriter(archive);
    var copier = new FeedCopier(east, archive, writer);
    east.failure = Code.UNAUTHENTICATED;
    copier.step();

    east.failure = null;
    copier.step();
    writer.step();

    assertThat(statement("acme", 0, 9).events()).isEqualTo(east.events);
  }

  @Test
  void onlyWhatIsCommittedIsAcknowledged() throws IOException {
    var acknowledger =
        new Acknowledger(
            east, archive, new Acknowledger.Registrant(new ArchiverName(folder), true));
    east.add(1, PURCHASE, "acme", "order", 1);
    east.copyTo(archive);
    var later = new FeedReply.Events(List.of(), 2, false, Instant.ofEpochSecond(9), List.of());
    archive.change(tables -> tables.coverage().advance("east", later));

    acknowledger.step();
    archive.commit();
    acknowledger.step();

    assertThat(east.acknowledged).map(Acknowledgement::seq).containsExactly(1L, 2L);
  }

  @Test
  void anAcknowledgementProvesItsFeedAndACloneThatIsFoundOutTakesANewName() throws IOException {
    var registrant = new Acknowledger.Registrant(new ArchiverName(folder), true);
    var acknowledger = new Acknowledger(east, archive, registrant);
    east.stamp = 7;
    east.add(100, PURCHASE, "acme", "order", 1);
    east.copyTo(archive);

    acknowledger.step();
    acknowledger.step();
    archive.commit();
    east.failure = Code.ID_REUSED;
    acknowledger.step();
    east.failure = null;
    acknowledger.step();

    Acknowledgement first = east.acknowledged.getFirst();
    assertThat(first.proof()).isEqualTo(new Acknowledgement.Proof(7, 100, 0, 0));
    assertThat(east.acknowledged).map(word -> word.proof().round()).containsExactly(0L, 0L, 1L, 1L);
    assertThat(east.acknowledged.getLast().archiver())
        .isNotEqualTo(first.archiver())
        .isEqualTo(new ArchiverName(folder).current());
  }

  @Test
  void anArchiveKeepsItsNameAndACopyOfItsFolderGetsAnother(@TempDir Path copy) throws IOException {
    String name = new ArchiverName(folder).current();
    for (String file : List.of("archive.db", "archiver-name")) {
      Files.copy(folder.resolve(file), copy.resolve(file));
    }

    assertThat(new ArchiverName(folder).current()).isEqualTo(name);
    assertThat(new ArchiverName(copy).current()).isNotEqualTo(name);
  }

  @Test
  void otherUsersCanReadNeitherANewArchiveNorAnOldOne() throws IOException {
    Path file = folder.resolve("archive.db");
    for (Path each : List.of(file, folder.resolve("archive.db-wal"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(each)))
          .isEqualTo("rw-------");
    }
    for (String files : List.of("events", "totals", "drafts")) {
      assertThat(
              PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve(files))))
          .isEqualTo("rwx------");
    }
    archive.close();
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));

    archive = new Archive(folder);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-r-----");
  }

  @Test
  void noStatementIsCompleteForATimeAtWhichALostSitesFastClockMayHaveDatedAJob() {
    long hourMillis = 3_600_000;
    west.throughMillis = 1_000;
    west.copyTo(archive);
    archive.change(tables -> tables.coverage().noteFence("west", 2_000));
    archive.change(tables -> tables.coverage().noteListed(1));
    east.throughMillis = 4 * hourMillis;
    east.copyTo(archive);

    assertThat(statement("acme", 40_000, 42_000).cursor().complete()).isFalse();
    assertThat(statement("acme", 2 * hourMillis, 3 * hourMillis).cursor().complete()).isFalse();
    assertThat(statement("acme", 3 * hourMillis, 4 * hourMillis).cursor().complete()).isTrue();
  }

  @Test
  void fencingASiteThatNeverJoinedLeavesEarlierStatementsComplete() {
    for (FakeFeed feed : List.of(east, west)) {
      feed.throughMillis = 1_000;
      feed.copyTo(archive);
    }

    archive.change(tables -> tables.coverage().noteFence("south", 2_000));

    assertThat(statement("acme", 0, 1_000).cursor().complete()).isTrue();
  }

  @Test
  void anExportHasTheFreezesThatStandAtAnySiteThatIsLeft() {
    for (String account : List.of("frozen", "thawed", "frozen-in-a-cut")) {
      west.add(1, Event.Type.FREEZE, account, "", 1);
    }
    east.add(1, Event.Type.FREEZE, "frozen", "", 1);
    east.add(1, Event.Type.FREEZE, "thawed", "", 1);
    east.add(2, Event.Type.FREEZE, "thawed", "", 0);
    west.copyTo(archive);
    archive.change(tables -> tables.coverage().noteFence("west", 2));
    east.copyTo(archive);
    List<Balances.Line> lines = new ArrayList<>();

    Balances.export(folder, lines::add);

    assertThat(lines)
        .containsExactly(
            Balances.Line.freezing("frozen"), Balances.Line.freezing("frozen-in-a-cut"));
  }
}
