package dev.escrow.archive;

import static dev.escrow.api.Event.Type.REDEMPTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Event;
import dev.escrow.api.LostTime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A site is started from a log that lacks some of its 40 archived events. */
class RewindTest {
  @AutoClose private final Archive archive;
  private final FakeFeed east = new FakeFeed("east");
  private final List<String> jobs = new ArrayList<>();

  RewindTest(@TempDir Path folder) throws IOException {
    archive = new Archive(folder);
    archive.change(tables -> tables.coverage().copyOnly(Set.of("east")));
    charge(40, 100);
  }

  private void charge(int count, long firstMillis) {
    for (int i = 0; i < count; i++) {
      jobs.add("job-" + jobs.size());
      east.add(firstMillis + i, REDEMPTION, "acme", jobs.getLast(), 1);
    }
  }

  private void rewindTo(int seq) {
    east.events.subList(seq, east.events.size()).clear();
  }

  private Statement statementUntil(long millis) {
    return archive.call(tables -> Statement.of(tables, "acme", 0, millis));
  }

  private void assertThatEachJobIsArchivedOnce() {
    assertThat(statementUntil(9_000).events()).map(Event::id).isEqualTo(jobs);
    assertThat(archive.<Boolean>call(tables -> tables.coverage().addsUp())).isFalse();
  }

  /** See journal/bug-unseen-shorter-log.md. */
  @Test
  void aShorterLogThatOnlyItsSiteKnowsOfLeavesAGap() {
    east.copyTo(archive);
    east.lostTimes.add(new LostTime(Instant.ofEpochMilli(139), Instant.ofEpochMilli(900)));
    charge(1, 1_000);
    east.copyTo(archive);
    east.copyTo(archive);

    assertThat(statementUntil(140).cursor().complete()).isTrue();
    assertThat(statementUntil(500).cursor().complete()).isFalse();
    assertThat(archive.<Long>call(tables -> tables.coverage().gaps())).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1,39,0", "1,39,1", "1,39,5", "1,17,3", "1,17,60", "1,0,0", "1,0,50", "0,1,50"})
  void theLostEventsStayAndAllNewOnesAreCopied(long stamp, int kept, int added) {
    east.stamp = stamp;
    east.copyTo(archive);
    rewindTo(kept);
    charge(added, 1_000);

    east.copyTo(archive);
    charge(2, 2_000);
    east.copyTo(archive);

    assertThatEachJobIsArchivedOnce();
  }

  @ParameterizedTest
  @CsvSource({"39,0", "17,0", "17,3", "17,60", "0,5"})
  void eventsThatReturnWithTheNewestDisksAreNotArchivedAgain(int kept, int added) {
    east.stamp = 1;
    east.copyTo(archive);
    List<Event> newest = List.copyOf(east.events);
    for (int round = 1; round <= 2; round++) {
      rewindTo(kept);
      charge(added, 1_000L * round);
      east.copyTo(archive);
      archive.change(tables -> tables.coverage().noteListed(tables.coverage().gaps()));

      rewindTo(0);
      east.events.addAll(newest);
      east.copyTo(archive);

      assertThat(archive.<Boolean>call(tables -> tables.coverage().hasUnlistedGaps())).isTrue();
    }
    charge(2, 5_000);
    east.copyTo(archive);

    assertThatEachJobIsArchivedOnce();
  }

  @Test
  void norIsOneThatItsBatchHasStoredAheadOfTheFork() {
    east.add(200, REDEMPTION, "zenith", "kept", 1);
    charge(1, 201);
    east.copyTo(archive);
    Event last = east.events.removeLast();
    east.copyTo(archive);

    east.events.add(last);
    east.copyTo(archive);

    assertThatEachJobIsArchivedOnce();
  }

  @Test
  void aCopierThatSawNoFailureNoticesItToo() throws InterruptedException {
    var writer = new PageWriter(archive);
    var copier = new FeedCopier(east, archive, writer);
    copier.step();
    rewindTo(30);
    charge(20, 1_000);

    for (int step = 0; step < 5; step++) {
      copier.step();
      writer.step();
    }

    assertThatEachJobIsArchivedOnce();
  }

  @Test
  void aSlowClockThenChangesNoCompleteStatementNorMisleadsTheNextRewind() {
    east.throughMillis = 1_000;
    east.copyTo(archive);
    List<Event> before = statementUntil(1_000).events();
    rewindTo(30);
    charge(5, 500);
    east.copyTo(archive);
    rewindTo(33);
    charge(5, 2_000);
    east.copyTo(archive);

    assertThat(statementUntil(1_000).cursor().complete()).isTrue();
    assertThat(statementUntil(1_000).events()).isEqualTo(before);
    assertThatEachJobIsArchivedOnce();
  }
}
