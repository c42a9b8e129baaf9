package dev.escrow.server.machine;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.OptionalDouble;
import java.util.concurrent.Executor;

/**
 * How many of this process's processors have lately been idle. The operating system's figure is
 * used, since the kernel's networking and other processes take their share too. It is read from
 * files, so that happens on another thread, and only while somebody asks.
 */
final class IdleProcessors {
  private static final long READ_EVERY_NANOS = 100_000_000;
  private static final int READS_BETWEEN_LOOKS_FOR_PINNING = 50;
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private final int processors;
  private final Executor reader;
  private final PinnedLoad pinned;
  private long askedNanos = System.nanoTime() - READ_EVERY_NANOS;
  private volatile double busyShare = 0.5;
  private int readsUntilPinned;

  IdleProcessors(int processors, Executor reader) {
    this(processors, reader, Path.of("/proc"));
  }

  IdleProcessors(int processors, Executor reader, Path proc) {
    pinned = new PinnedLoad(proc, processors);
    this.processors = processors;
    this.reader = reader;
  }

  double get(long nowNanos) {
    if (nowNanos - askedNanos >= READ_EVERY_NANOS) {
      askedNanos = nowNanos;
      reader.execute(this::read);
    }
    return processors * (1 - busyShare);
  }

  private synchronized void read() {
    OptionalDouble pinnedLoad = OptionalDouble.empty();
    if (--readsUntilPinned <= 0) {
      pinnedLoad = pinned.read();
      readsUntilPinned = pinnedLoad.isPresent() ? 0 : READS_BETWEEN_LOOKS_FOR_PINNING;
    }
    double load = pinnedLoad.orElseGet(SYSTEM::getCpuLoad);
    if (load >= 0) {
      busyShare = Math.min(1, Math.max(load, (busyShare + load) / 2)); // A burst counts at once.
    }
  }
}
