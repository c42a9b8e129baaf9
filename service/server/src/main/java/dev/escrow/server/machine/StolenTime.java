package dev.escrow.server.machine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The kernel's running totals of how long this machine has worked, has idled, and has had work that
 * its host did not let it run. All are in the kernel's ticks.
 */
record StolenTime(long worked, long idled, long stolen) {
  static final StolenTime UNKNOWN = new StolenTime(0, 0, 0);

  private static final Path TOTALS = Path.of("/proc/stat");

  /**
   * Any machine that is full loses up to this much, so it would follow the lead wherever it went.
   */
  private static final double OWN_DOING_PER_WORK = 0.25;

  /** Returns {@link #UNKNOWN} on other systems than Linux. */
  static StolenTime read() {
    try (var lines = Files.newBufferedReader(TOTALS)) {
      return parse(String.valueOf(lines.readLine()));
    } catch (IOException _) {
      return UNKNOWN;
    }
  }

  /** The columns are user, nice, system, idle, iowait, irq, softirq and steal. */
  static StolenTime parse(String line) {
    if (!line.matches("cpu( +[0-9]{1,18}){8,} *")) {
      return UNKNOWN;
    }
    long[] ticks = Arrays.stream(line.split(" +")).skip(1).mapToLong(Long::parseLong).toArray();
    return new StolenTime(
        ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6], ticks[3] + ticks[4], ticks[7]);
  }

  /** The share of all time since the earlier totals that was stolen. */
  double shareSince(StolenTime earlier) {
    long theft = Math.max(0, stolen - earlier.stolen);
    return (double) theft / Math.max(1, worked - earlier.worked + idled - earlier.idled + theft);
  }

  /**
   * The factor by which other tenants have lengthened this machine's work since the earlier totals.
   * A machine counts as at least half busy, since an idle one loses much of its little time to
   * waking up.
   */
  double slowdownSince(StolenTime earlier) {
    long work = worked - earlier.worked;
    long theft = Math.max(0, stolen - earlier.stolen);
    long elapsed = work + theft + idled - earlier.idled;
    double perWork = theft / Math.max(1, Math.max((double) work, elapsed / 2.0));
    return 1 + Math.max(0, perWork - OWN_DOING_PER_WORK);
  }
}
