package dev.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import dev.escrow.ledger.state.LedgerStorage.Spool;
import dev.escrow.ledger.state.Spools;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What checkpoints do with the records that spools have only in memory. */
class SpoolTailsTest {
  private static final int RECORD_BYTES = 1_000;

  private final Rig rig = new Rig(1, new Store.Settings(256, 1 << 20, 1 << 20, 0));
  private final Map<String, Integer> sizeByFile = new HashMap<>();
  private int checkpoints;

  private List<Spool> spools(Spools name, int count) {
    return IntStream.range(0, count).mapToObj(index -> name.on(rig.storage(), index)).toList();
  }

  private static byte[] record(long number) {
    byte[] bytes = new byte[RECORD_BYTES];
    new SplittableRandom(number).nextBytes(bytes);
    return bytes;
  }

  private void append(Spool spool, int records) {
    for (int i = 0; i < records; i++) {
      spool.append(record(spool.end()));
      rig.world.runFor(Duration.ofMillis(1));
    }
  }

  private String checkpoint() {
    String folder = "checkpoint-" + ++checkpoints;
    rig.checkpoint(folder, List.of());
    rig.settle();
    for (String path : rig.disk.list(folder + "/spool")) {
      sizeByFile.put(path.substring(folder.length()), rig.readFile(path).length);
    }
    return folder;
  }

  private long writtenBytes() {
    return sizeByFile.values().stream().mapToLong(size -> size).sum();
  }

  private static void assertIntact(Spool spool, long end) {
    assertThat(spool.end()).isEqualTo(end);
    for (long number = spool.start(); number < end; number++) {
      assertArrayEquals(record(number), spool.read(number));
    }
  }

  @Test
  void aLongTailIsWrittenOnceHoweverManyCheckpointsHaveIt() {
    Spool feed = Spools.FEED.on(rig.storage());
    String last = "";
    for (int round = 0; round < 10; round++) {
      append(feed, 300);
      last = checkpoint();
    }

    assertThat(writtenBytes()).isBetween(3_000L * RECORD_BYTES, 3_050L * RECORD_BYTES);
    assertThat(rig.store().promisedBytes()).isZero();
    assertIntact(feed, 3_000);
    rig.losePower();
    rig.restore(last);
    assertIntact(Spools.FEED.on(rig.storage()), 3_000);
  }

  @Test
  void theSlotsChargesShareOneFileUntilTheLastOfThemIsTrimmed() {
    List<Spool> streams = spools(Spools.CHARGES, 5);
    for (int round = 0; round < 20; round++) {
      streams.forEach(stream -> append(stream, 60));
      checkpoint();
    }
    assertThat(writtenBytes()).isBetween(6_000L * RECORD_BYTES, 6_100L * RECORD_BYTES);
    assertThat(rig.workingFiles("spool")).hasSize(20);

    streams.subList(1, 5).forEach(stream -> stream.trim(stream.end()));
    rig.settle();
    assertIntact(streams.getFirst(), 1_200);
    streams.getFirst().trim(1_200);
    rig.assertNoFileLeaks();
  }

  @Test
  void aSpoolThatIsKeptLongKeepsNoOtherSpoolsRecordsOnTheDisk() {
    List<Spool> timers = spools(Spools.HOLD_TIMERS, 3);
    append(timers.get(0), 400);
    append(timers.get(1), 400);
    append(timers.get(2), 1);
    checkpoint();

    timers.getFirst().trim(400);
    rig.settle();

    assertThat(rig.workingFiles("spool"))
        .singleElement()
        .satisfies(path -> assertThat(rig.readFile(path)).hasSizeLessThan(405 * RECORD_BYTES));
  }

  @Test
  void aSavedTailIsStillReadFromMemory() {
    Spool feed = Spools.FEED.on(rig.storage());
    append(feed, 500);
    checkpoint();

    assertArrayEquals(record(0), feed.readWithoutWaiting(0));
  }

  /** The checkpoint begins before the spill in some of these, and during it in the others. */
  @ParameterizedTest
  @ValueSource(ints = {300, 1_000, 1_023, 1_024, 1_025, 1_400})
  void aCheckpointAndASpillOfTheSameRecordsLeaveEachOfThemOnce(int before) {
    Spool feed = Spools.FEED.on(rig.storage());
    IntStream.range(0, before).forEach(number -> feed.append(record(number)));
    rig.store().checkpoint("racing", Rig.imageOf(List.of()), () -> {});
    IntStream.range(before, 1_500).forEach(number -> feed.append(record(number)));
    rig.settle();
    append(feed, 1_500);
    String last = checkpoint();

    assertIntact(feed, 3_000);
    rig.restore(last);
    assertIntact(Spools.FEED.on(rig.storage()), 3_000);
    rig.restore("racing");
    assertIntact(Spools.FEED.on(rig.storage()), before);
  }
}
