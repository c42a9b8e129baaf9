package dev.escrow.server.machine;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.zip.Deflater;

/**
 * How long this machine takes for a fixed piece of work: the median of the last minute's samples.
 * It samples on another thread, and only while somebody asks.
 *
 * <p>The figure must not depend on the node's role, or roles would chase their own load. So it
 * counts processor time, not waiting, and the work is native code, which needs no warming up.
 */
final class MachineSpeed {
  static final int SAMPLES = 61;
  static final long SAMPLE_EVERY_NANOS = 1_000_000_000;

  /** The figure stays as it is until the median differs by this factor, so that roles stay too. */
  private static final double LEAST_CHANGE = 1.15;

  private final Executor sampler;
  private final LongSupplier timeWork;
  private final long[] samples = new long[SAMPLES];
  private long taken;
  private long askedNanos;
  private volatile int referenceNanos;

  /**
   * @param timeWork does the work, and returns the processor time that it took
   */
  MachineSpeed(Executor sampler, LongSupplier timeWork, long nowNanos) {
    this.sampler = sampler;
    this.timeWork = timeWork;
    askedNanos = nowNanos - SAMPLE_EVERY_NANOS;
  }

  /** Returns 0 for the first minute, which keeps duties from a node whose code is still cold. */
  int referenceNanos(long nowNanos) {
    if (nowNanos - askedNanos >= SAMPLE_EVERY_NANOS) {
      askedNanos = nowNanos;
      sampler.execute(this::sample);
    }
    return referenceNanos;
  }

  private synchronized void sample() {
    samples[(int) (taken++ % SAMPLES)] = timeWork.getAsLong();
    if (taken >= SAMPLES) {
      long median = Arrays.stream(samples).sorted().toArray()[SAMPLES / 2];
      int held = referenceNanos;
      if (median > LEAST_CHANGE * held || median * LEAST_CHANGE < held) {
        referenceNanos = Math.clamp(median, 0, (int) SAMPLE_EVERY_NANOS);
      }
    }
  }

  /** Compresses a fixed text, which mixes branches, hashing and loads as the ledger does. */
  static final class Compression implements LongSupplier {
    private static final int TEXT_BYTES = 8 << 10;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final byte[] text = new byte[TEXT_BYTES];
    private final byte[] packed = new byte[2 * TEXT_BYTES];

    Compression() {
      var random = new SplittableRandom(0);
      for (int i = 0; i < text.length; i++) {
        text[i] = (byte) random.nextInt('a', 'q');
      }
    }

    @Override
    public long getAsLong() {
      try (var deflater = new Deflater(Deflater.BEST_SPEED)) {
        compress(deflater); // A busy node's caches are colder, so the first pass only fills them.
        long startNanos = THREADS.getCurrentThreadCpuTime();
        compress(deflater);
        return THREADS.getCurrentThreadCpuTime() - startNanos;
      }
    }

    private void compress(Deflater deflater) {
      deflater.reset();
      deflater.setInput(text);
      deflater.finish();
      while (!deflater.finished()) {
        var _ = deflater.deflate(packed);
      }
    }
  }
}
