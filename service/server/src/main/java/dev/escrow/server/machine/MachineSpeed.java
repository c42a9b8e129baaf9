package dev.escrow.server.machine;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.zip.Deflater;

/**
 * How long this machine takes for a fixed piece of work: the median of recent samples, lengthened
 * by what its host has lately stolen. It samples on another thread, and only while somebody asks.
 *
 * <p>The figure must not depend on the node's role, or roles would chase their own load. So it
 * counts no waiting for the machine's other threads, and the work is native code, which needs no
 * warming up. See journal/one-core-machines.md for how real machines vary.
 */
final class MachineSpeed {
  /** A host's busy spells last about half a minute, so the window must be much shorter. */
  static final int SAMPLES = 21;

  static final long SAMPLE_EVERY_NANOS = 400_000_000;

  /** The figure stays as it is until the machine differs by this factor, so that roles stay too. */
  private static final double LEAST_CHANGE = 1.1;

  private static final int RECENT_SAMPLES = 5;

  private final Executor sampler;
  private final LongSupplier timeWork;
  private final Supplier<StolenTime> stolenTime;
  private final long[] samples = new long[SAMPLES];
  private final ArrayDeque<StolenTime> totals = new ArrayDeque<>();
  private long taken;
  private long askedNanos;
  private volatile int referenceNanos;
  private volatile double stolenShare;

  /**
   * @param timeWork does the work, and returns the processor time that it took
   */
  MachineSpeed(
      Executor sampler, LongSupplier timeWork, Supplier<StolenTime> stolenTime, long nowNanos) {
    this.sampler = sampler;
    this.timeWork = timeWork;
    this.stolenTime = stolenTime;
    askedNanos = nowNanos - SAMPLE_EVERY_NANOS;
  }

  /** Returns 0 until the first samples have been taken, a moment after the first call. */
  int referenceNanos(long nowNanos) {
    sampleIfDue(nowNanos);
    return referenceNanos;
  }

  /** The share of the machine's time that its host has taken during the last few samples. */
  double stolenShare(long nowNanos) {
    sampleIfDue(nowNanos);
    return stolenShare;
  }

  private void sampleIfDue(long nowNanos) {
    if (nowNanos - askedNanos >= SAMPLE_EVERY_NANOS) {
      askedNanos = nowNanos;
      sampler.execute(this::sample);
    }
  }

  private synchronized void sample() {
    if (taken == 0) {
      // A site that comes back from an outage must choose its leader within a second.
      Arrays.setAll(samples, _ -> timeWork.getAsLong());
      hold(median());
    }
    samples[(int) (taken++ % SAMPLES)] = timeWork.getAsLong();
    totals.add(stolenTime.get());
    List<StolenTime> recent = totals.reversed().stream().limit(RECENT_SAMPLES + 1).toList();
    stolenShare = recent.getFirst().shareSince(recent.getLast());
    if (taken >= SAMPLES) {
      hold(median() * totals.getLast().slowdownSince(totals.removeFirst()));
    }
  }

  private double median() {
    return (double) Arrays.stream(samples).sorted().toArray()[SAMPLES / 2];
  }

  private void hold(double nanos) {
    int held = referenceNanos;
    if (nanos > LEAST_CHANGE * held || nanos * LEAST_CHANGE < held) {
      referenceNanos = Math.clamp(Math.round(nanos), 0, (int) SAMPLE_EVERY_NANOS);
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
