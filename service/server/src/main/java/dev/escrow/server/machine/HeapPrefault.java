package dev.escrow.server.machine;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Comparator.comparingLong;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * Has Linux back the heap with memory shortly before the garbage collector needs it. A collection
 * that copies objects into untouched memory takes those page faults while every thread is stopped,
 * and on a virtual machine they are most of the pause. Touching the whole heap at the start would
 * delay the start, and take memory that the node may never need.
 *
 * <p>G1 fills the heap from its lowest address with objects that survive. So a background thread
 * keeps a margin populated beyond the heap's current use. Populating changes no byte, so a wrong
 * guess at the heap's address or layout costs only memory.
 */
public final class HeapPrefault {
  private static final Path MAPS = Path.of("/proc/self/maps");
  private static final int MADV_POPULATE_WRITE = 23;
  private static final long MARGIN_BYTES = 64 << 20;

  /** Steps are small, since a thread that maps memory may have to wait for one. */
  private static final long STEP_BYTES = 2 << 20;

  private static final Duration AFTER_STEP = Duration.ofMillis(10);
  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(250);

  record Mapping(long start, long bytes) {}

  private HeapPrefault() {}

  /** Does nothing unless the kernel is Linux 5.14 or later. */
  public static void start() {
    if (Files.exists(MAPS)) {
      Thread.ofPlatform().name("prefault").daemon().start(BackgroundPriority.of(HeapPrefault::run));
    }
  }

  private static void run() {
    try {
      follow(heapIn(Files.readAllLines(MAPS)).orElseThrow());
    } catch (Throwable failure) {
      LoggerFactory.getLogger(HeapPrefault.class).info("Not prefaulting the heap", failure);
    }
  }

  /** The heap has no name in the list of mappings, but is the largest that is writable. */
  static Optional<Mapping> heapIn(List<String> maps) {
    return maps.stream()
        .map(line -> line.split("[- ]", 3))
        .filter(fields -> fields[2].startsWith("rw-p"))
        .map(
            fields -> {
              long start = Long.parseUnsignedLong(fields[0], 16);
              return new Mapping(start, Long.parseUnsignedLong(fields[1], 16) - start);
            })
        .max(comparingLong(Mapping::bytes));
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static void follow(Mapping heap) throws Throwable {
    Linker linker = Linker.nativeLinker();
    MethodHandle madvise =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    Runtime runtime = Runtime.getRuntime();
    for (long done = 0; done + STEP_BYTES <= heap.bytes(); done += STEP_BYTES) {
      while (done >= runtime.totalMemory() - runtime.freeMemory() + MARGIN_BYTES) {
        Thread.sleep(BETWEEN_CHECKS);
      }
      if ((int) madvise.invokeExact(heap.start() + done, STEP_BYTES, MADV_POPULATE_WRITE) != 0) {
        return;
      }
      Thread.sleep(AFTER_STEP);
    }
  }
}
