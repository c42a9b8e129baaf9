package dev.escrow.server.machine;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalDouble;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How busy the processors are to which this process is pinned. The JVM counts only those, but gives
 * the load of the whole machine unless a control group does the pinning.
 */
final class PinnedLoad {
  private static final Pattern MASK =
      Pattern.compile("(?m)^Cpus_allowed:\\s*([0-9a-f][0-9a-f,]*)$");
  private static final Pattern PROCESSOR = Pattern.compile("(?m)^cpu([0-9]{1,5})( .*)$");

  private final Path proc;
  private final int processors;
  private long busyTicks;
  private long idleTicks;
  private double share;

  PinnedLoad(Path proc, int processors) {
    this.proc = proc;
    this.processors = processors;
  }

  /**
   * The busy share since the last call. There is none on other systems than Linux, or if something
   * other than the pinning sets the number of processors.
   */
  OptionalDouble read() {
    try {
      Matcher mask = MASK.matcher(Files.readString(proc.resolve("self/status")));
      return mask.find()
          ? read(new BigInteger(mask.group(1).replace(",", ""), 16))
          : OptionalDouble.empty();
    } catch (IOException _) {
      return OptionalDouble.empty();
    }
  }

  private OptionalDouble read(BigInteger allowed) throws IOException {
    long busy = 0;
    long idle = 0;
    int own = 0;
    int all = 0;
    for (Matcher line = PROCESSOR.matcher(Files.readString(proc.resolve("stat")));
        line.find();
        all++) {
      if (allowed.testBit(Integer.parseInt(line.group(1)))) {
        StolenTime ticks = StolenTime.parse("cpu" + line.group(2));
        busy += ticks.worked() + ticks.stolen();
        idle += ticks.idled();
        own++;
      }
    }
    if (own != processors || own == all || busy + idle == 0) {
      return OptionalDouble.empty();
    }
    long elapsed = busy - busyTicks + idle - idleTicks;
    if (elapsed > 0) {
      share = Math.clamp((double) (busy - busyTicks) / elapsed, 0, 1);
      busyTicks = busy;
      idleTicks = idle;
    }
    return OptionalDouble.of(share);
  }
}
