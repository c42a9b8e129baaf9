package dev.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import dev.escrow.ledger.state.LedgerStorage;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Readers go through a backlog in order and start again, as a stream's do, so that blocks are being
 * read ahead when trims, full disks, restores and losses of power come. {@code -Dseeds=N} runs
 * more.
 */
class SpoolReadersTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 20));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  @Tag("long")
  void everyReaderGetsEachRecordAsItWasAppended(long seed) {
    new History(seed, true).run();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void readersThatDoNotWaitGetEachRecordAsItWasAppended(long seed) {
    new History(seed, false).run();
  }

  @Test
  void sixReadersFarApartAllFinishABacklogAndSeldomMiss() {
    var rig = new Rig(1, new Store.Settings(256, 1 << 20, 1 << 20, 0));
    LedgerStorage.Spool spool = rig.storage().spool(0);
    int records = 60_000;
    LongStream.range(0, records).forEach(number -> spool.append(History.record(number)));
    rig.settle();
    rig.disk.delayReads(100_000);
    assertThat(spool.readWithoutWaiting(0)).as("a record that is only on the disk").isNull();

    long[] cursors = LongStream.range(0, 6).map(reader -> reader * 5_000).toArray();
    int misses = 0;
    for (int round = 0; round < 1_100; round++) {
      for (int reader = 0; reader < cursors.length; reader++) {
        long end = Math.min(records, cursors[reader] + 60);
        while (cursors[reader] < end && spool.readWithoutWaiting(cursors[reader]) != null) {
          cursors[reader]++;
        }
        misses += cursors[reader] < end ? 1 : 0;
      }
      rig.world.runFor(Duration.ofMillis(5));
    }

    assertThat(cursors).containsOnly(records);
    assertThat(misses).isLessThan(60);
  }

  @Test
  void aReaderThatFollowsTheEndMissesNothingWhenTheTailSpills() {
    var rig = new Rig(1, new Store.Settings(256, 1 << 20, 1 << 20, 0));
    LedgerStorage.Spool spool = rig.storage().spool(0);
    for (long number = 0; number < 5_000; number++) {
      spool.append(History.record(number));
      rig.world.runFor(Duration.ofMillis(5));
      long behind = Math.max(0, number - 50);
      assertArrayEquals(History.record(behind), spool.readWithoutWaiting(behind));
    }
    assertThat(rig.workingFiles("spool")).hasSizeGreaterThan(3);
  }

  private static final class History {
    private record Saved(@Nullable String folder, long start, long end) {}

    private final SplittableRandom random;
    private final Rig rig;
    private final boolean waits;
    private final long[] readers = new long[3];
    private Saved saved = new Saved(null, 0, 0);
    private boolean saving;

    History(long seed, boolean waits) {
      this.waits = waits;
      random = new SplittableRandom(seed);
      rig = new Rig(seed, new Store.Settings(256, 1 << 20, 1 << random.nextInt(12, 20), 0));
      rig.disk.delayReads(random.nextLong(5_000_000));
    }

    private LedgerStorage.Spool spool() {
      return rig.storage().spool(0);
    }

    void run() {
      for (int step = 0; step < 400; step++) {
        switch (random.nextInt(40)) {
          case 0 -> restore();
          case 1 -> fillDiskForAWhile();
          case 2, 3, 4 -> startCheckpoint("checkpoint-" + step);
          case 5, 6, 7 -> spool().trim(Math.max(spool().start(), readers[random.nextInt(3)]));
          case 8, 9 -> readers[random.nextInt(3)] = spool().start();
          default -> appendAndRead();
        }
        rig.world.runFor(Duration.ofNanos(random.nextLong(10_000L << random.nextInt(11))));
      }
      spool().trim(spool().end());
      rig.settle();
      rig.assertNoFileLeaks();
    }

    private void appendAndRead() {
      for (int left = random.nextInt(150); left > 0; left--) {
        spool().append(record(spool().end()));
      }
      int reader = random.nextInt(3);
      long next = Math.max(readers[reader], spool().start());
      for (long end = Math.min(spool().end(), next + random.nextInt(300)); next < end; next++) {
        byte[] read = waits ? spool().read(next) : spool().readWithoutWaiting(next);
        if (read == null) {
          break;
        }
        assertArrayEquals(record(next), read);
      }
      readers[reader] = next;
    }

    private static byte[] record(long number) {
      return Model.bytes(new SplittableRandom(number), 2000);
    }

    private void startCheckpoint(String folder) {
      if (saving) {
        return;
      }
      saving = true;
      var next = new Saved(folder, spool().start(), spool().end());
      Runnable done =
          () -> {
            if (saved.folder() != null) {
              rig.deleteFolder(saved.folder());
            }
            saved = next;
            saving = false;
          };
      rig.store().checkpoint(folder, Rig.imageOf(List.of()), done);
    }

    private void restore() {
      if (saving || random.nextBoolean()) {
        rig.losePower();
      }
      saving = false;
      rig.restore(saved.folder());
      assertThat(spool().start()).isEqualTo(saved.start());
      assertThat(spool().end()).isEqualTo(saved.end());
      Arrays.fill(readers, saved.start());
    }

    private void fillDiskForAWhile() {
      rig.disk.setCapacity(rig.disk.usedBytes() + random.nextInt(2) * 100_000L);
      rig.world.schedule(random.nextLong(100_000_000), () -> rig.disk.setCapacity(1L << 40));
    }
  }
}
