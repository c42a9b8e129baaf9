package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Network;
import dev.escrow.raft.wal.Segment;
import dev.escrow.world.Wires;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Catching up when the state is far larger than the log between two checkpoints. */
class LargeStateTest {
  private static final int FILE_BYTES = 1 << 20;
  private static final int FILES = 8;
  private static final long STATE_BYTES = (long) FILES * FILE_BYTES;
  private static final int ENTRIES_PER_FILE = 1000;

  private final Site site = new Site(1, 3);
  private int away;
  private long fetchedBytes;

  private void foundAndStopAFollower(Tally.Bulk bulk) {
    site.settings = new RaftLog.Settings(32 << 10, 4 << 10, 64 << 10, FILE_BYTES);
    site.bulk = bulk;
    site.entryBytes = 1000;
    site.found().awaitEntries(300);
    away = site.followers().getFirst();
    site.machine(away).kill();
    site.world
        .wires()
        .filter(
            (from, to, _, message) -> {
              boolean byCatchUp = to.number() == away && from.number() != site.leader();
              fetchedBytes += byCatchUp ? message.length : 0;
              return false;
            });
  }

  private void missEntriesAndRecover(int entries) {
    for (int left = entries; left > 0; left -= 100) {
      site.awaitEntries(100);
    }
    site.machine(away).start();
    site.awaitRecovery();
  }

  @Test
  void aNodeThatMissedManyCheckpointsFetchesOnlyEntries() {
    foundAndStopAFollower(new Tally.Bulk(FILE_BYTES, ENTRIES_PER_FILE, FILES));

    missEntriesAndRecover(800);

    assertThat(site.tally(away).restores).as("its own checkpoint, and no copy").isEqualTo(1);
    assertThat(fetchedBytes).isBetween(700_000L, 1_200_000L);
  }

  @Test
  void aRestartDeletesTheArchivedLog() {
    foundAndStopAFollower(new Tally.Bulk(FILE_BYTES, ENTRIES_PER_FILE, FILES));
    assertThat(site.disk(away).list(Segment.ARCHIVE)).isNotEmpty();
    String oldest = site.disk(away).list(Segment.ARCHIVE).getFirst();

    missEntriesAndRecover(0);

    assertThat(site.disk(away).list(Segment.ARCHIVE)).doesNotContain(oldest);
  }

  @Test
  void aNodeThatIsShortOfDiskGivesUpItsArchivedLog() {
    foundAndStopAFollower(new Tally.Bulk(FILE_BYTES, ENTRIES_PER_FILE, FILES));
    missEntriesAndRecover(0);
    for (int round = 0; round < 6; round++) {
      site.awaitEntries(100);
    }
    int full = site.followers().getFirst();
    assertThat(site.disk(full).list(Segment.ARCHIVE)).isNotEmpty();

    site.disk(full).setCapacity(site.disk(full).usedBytes() - (64 << 10));
    site.world.runFor(Duration.ofSeconds(1));

    assertThat(site.disk(full).freeBytes()).isGreaterThan(site.settings.reserveBytes());
    site.awaitRecovery();
  }

  @Test
  void aCopySkipsTheFilesThatTheNodeHasAndVerifiesOnlyTheOthers() {
    foundAndStopAFollower(new Tally.Bulk(FILE_BYTES, ENTRIES_PER_FILE, FILES));

    missEntriesAndRecover(2 * ENTRIES_PER_FILE);

    assertThat(site.tally(away).restores).isEqualTo(2);
    assertThat(fetchedBytes).isBetween(2L * FILE_BYTES, 3L * FILE_BYTES);
    assertThat(site.tally(away).verifiedBytes).isBetween(2L * FILE_BYTES, 3L * FILE_BYTES);
    assertThat(site.disk(away).list("incoming/")).isEmpty();
  }

  /** Long names stand in for the hundreds of thousands of files of a backlog of terabytes. */
  @Test
  @Tag("long")
  void aCheckpointIsCopiedThoughTheListOfItsFilesIsLongerThanAMessage() {
    int files = 30;
    foundAndStopAFollower(
        new Tally.Bulk(1, Integer.MAX_VALUE, files, Network.MAX_MESSAGE_BYTES / (files - 1)));
    site.awaitEntries(300);

    site.wipeAndRestart(away);

    site.awaitRecovery();
    assertThat(site.tally(away).restores).as("an empty state, and the copy").isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 10})
  void aCopyNeedsNoRoomForTwoStates(int missedFiles) {
    foundAndStopAFollower(new Tally.Bulk(FILE_BYTES, ENTRIES_PER_FILE, FILES));
    site.disk(away).setCapacity(STATE_BYTES + 3 * FILE_BYTES);

    missEntriesAndRecover(missedFiles * ENTRIES_PER_FILE);

    assertThat(site.ready(away)).isTrue();
  }

  /** The node's checkpoint has no outdated file, so deleting only that would free nothing. */
  @Test
  void aCopyCountsOnTheRoomOfWorkingFilesToo() {
    foundAndStopAFollower(new Tally.Bulk(FILE_BYTES, ENTRIES_PER_FILE, Tally.Bulk.ALL));
    missEntriesAndRecover(0);
    Wires.Fault unplugged = site.unplug(Set.of(away));
    for (int round = 0; round < 20; round++) {
      site.awaitEntries(100);
    }
    site.tally(away).writeWorkingFile(3 * FILE_BYTES);
    site.disk(away).setCapacity(site.disk(away).usedBytes() + FILE_BYTES / 2);

    unplugged.heal();

    site.awaitRecovery();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyIsLimitedToFiftyMegabytesASecondOnlyWhileTheSiteCommits(boolean loaded) {
    int fileBytes = 50_000_000;
    foundAndStopAFollower(new Tally.Bulk(fileBytes, Integer.MAX_VALUE, 1));
    site.awaitEntries(1500);
    site.wipeAndRestart(away);
    site.loaded = loaded;

    site.awaitMillis("the copy begins", () -> fetchedBytes > 100_000);
    long millis = site.awaitMillis("the copy ends", () -> fetchedBytes > fileBytes);

    assertThat(millis).isBetween(loaded ? 950L : 0, loaded ? 1200L : 600);
    site.loaded = true;
    site.awaitRecovery();
  }

  @Test
  void aCopyResumesAfterEachLossOfPower() {
    int fileBytes = 48 << 20;
    foundAndStopAFollower(new Tally.Bulk(fileBytes, Integer.MAX_VALUE, 1));
    site.awaitEntries(1000);
    site.wipeAndRestart(away);
    for (int crash = 1; crash <= 3; crash++) {
      long goalBytes = crash * (14L << 20);
      site.awaitMillis("the copy gets on", () -> fetchedBytes > goalBytes);
      site.machine(away).losePower();
      site.machine(away).start();
    }
    site.awaitRecovery();

    assertThat(fetchedBytes).isLessThan(fileBytes + 3 * (5L << 20));
  }
}
