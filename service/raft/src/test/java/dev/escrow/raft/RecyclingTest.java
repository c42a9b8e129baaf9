package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.escrow.world.MemoryDisk;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log writes over its oldest files. A lone node has no peer to mend a mistake from. */
class RecyclingTest {
  private static final int SEGMENT_BYTES = 8 << 10;
  private static final int FIRST_FRAME_BYTE = 20;

  private static Site loneSite(long seed) {
    Site site = new Site(seed, 1);
    site.settings = new RaftLog.Settings(32 << 10, SEGMENT_BYTES, 64 << 10, 1 << 20);
    site.entryBytes = 600; // Frames of one size put the old ones' headers where new ones would be.
    return site.found();
  }

  private static String newestFile(MemoryDisk disk) {
    return disk.pathsUnder("log/").getLast();
  }

  private static long sizeOf(MemoryDisk disk, String path) {
    try (var file = disk.open(path)) {
      return file.size();
    }
  }

  /** Returns as soon as the log has begun a file that is a whole segment long already. */
  private static void awaitRecycledFile(Site site) {
    MemoryDisk disk = site.disk(0);
    for (int file = 0; file < 100; file++) {
      if (sizeOf(disk, awaitNewFile(site)) >= SEGMENT_BYTES) {
        return;
      }
    }
    fail("no file is recycled");
  }

  private static String awaitNewFile(Site site) {
    String before = newestFile(site.disk(0));
    site.awaitMillis("a file is begun", () -> !newestFile(site.disk(0)).equals(before));
    return newestFile(site.disk(0));
  }

  @Test
  void underSteadyLoadNineNewFilesInTenAreOldOnes() {
    Site site = loneSite(1);
    site.awaitEntries(600);

    int recycled = 0;
    for (int file = 0; file < 100; file++) {
      recycled += sizeOf(site.disk(0), awaitNewFile(site)) >= SEGMENT_BYTES ? 1 : 0;
    }

    assertThat(recycled).isGreaterThanOrEqualTo(90);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aLossOfPowerInARecycledFileLosesNoEntryAndIsNotTakenForDamage(long seed) {
    var random = new SplittableRandom(seed);
    Site site = loneSite(seed);
    site.disk(0).setSyncNanos(4_000_000); // So that a write is nearly always under way.
    for (int loss = 0; loss < 30; loss++) {
      awaitRecycledFile(site);
      site.runMillis(random.nextBoolean() ? 0 : random.nextInt(60));
      site.machine(0).losePower();
      site.machine(0).start();
      site.awaitRecovery();
    }

    assertThat(site.ready(0)).isTrue();
  }

  @Test
  void aDamagedFrameInARecycledFileIsNotTakenForTheEndOfTheLog() {
    Site site = loneSite(4);
    awaitRecycledFile(site);
    site.awaitEntries(4);
    site.machine(0).losePower();
    site.disk(0).corrupt(newestFile(site.disk(0)), FIRST_FRAME_BYTE);

    site.machine(0).start();

    site.assertStalled();
    assertThat(site.ready(0)).isFalse();
  }
}
