package dev.escrow.server.ingress;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.Exemplars;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;

/** A histogram of waits, for any thread. Unlike Prometheus's own, it takes many at a time. */
final class Waits {
  private static final double[] BOUNDS_SECONDS = {
    0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.2, 0.5, 1, 2, Double.POSITIVE_INFINITY
  };

  private final long[] counts = new long[BOUNDS_SECONDS.length];
  private double totalSeconds;

  synchronized void add(long nanos, int calls) {
    double seconds = nanos / 1e9;
    int bucket = 0;
    while (seconds > BOUNDS_SECONDS[bucket]) {
      bucket++;
    }
    counts[bucket] += calls;
    totalSeconds += seconds * calls;
  }

  synchronized ClassicHistogramBuckets buckets() {
    return ClassicHistogramBuckets.of(BOUNDS_SECONDS, counts);
  }

  synchronized HistogramDataPointSnapshot snapshot(Labels labels) {
    return new HistogramDataPointSnapshot(buckets(), totalSeconds, labels, Exemplars.EMPTY, 0);
  }
}
