package dev.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import dev.escrow.core.Shelf;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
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
  void everyReaderGetsEachRecordAsItWasAppended(long seed) {
    new History(seed).run();
  }

  private static final class History {
    private record Saved(@Nullable String folder, long start, long end) {}

    private final SplittableRandom random;
    private final Rig rig;
    private final long[] readers = new long[3];
    private Saved saved = new Saved(null, 0, 0);
    private boolean saving;

    History(long seed) {
      random = new SplittableRandom(seed);
      rig = new Rig(seed, new Store.Settings(256, 1 << 20, 1 << random.nextInt(12, 20), 0));
      rig.disk.delayReads(random.nextLong(5_000_000));
    }

    private Shelf.Spool spool() {
      return rig.shelf().spool(0);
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
      assertThat(rig.disk.list("store/")).isEmpty();
    }

    private void appendAndRead() {
      for (int left = random.nextInt(150); left > 0; left--) {
        spool().append(record(spool().end()));
      }
      int reader = random.nextInt(3);
      long next = Math.max(readers[reader], spool().start());
      for (long end = Math.min(spool().end(), next + random.nextInt(300)); next < end; next++) {
        assertArrayEquals(record(next), spool().read(next));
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
