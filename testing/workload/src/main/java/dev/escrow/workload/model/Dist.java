package dev.escrow.workload.model;

import static dev.escrow.workload.model.InvalidWorkloadException.require;

import java.util.List;

/** A DIST: a constant, or log-uniform bands chosen by weight. */
public final class Dist {
  /** Values from {@code lo} to {@code hi}, both included. */
  public record Band(double weight, long lo, long hi) {}

  private final Band[] bands;
  private final Weights weights;
  private final double factor;

  private Dist(List<Band> bands, double factor) {
    this.bands = bands.toArray(Band[]::new);
    this.weights = Weights.of(bands.stream().mapToDouble(Band::weight).toArray());
    this.factor = factor;
  }

  public static Dist constant(long value) {
    require(value >= 0, "an amount cannot be negative");
    return new Dist(List.of(new Band(1, value, value)), 1);
  }

  public static Dist between(long lo, long hi) {
    return of(List.of(new Band(1, lo, hi)));
  }

  public static Dist of(List<Band> bands) {
    for (Band band : bands) {
      require(band.lo >= 1 && band.lo <= band.hi, "a band needs 1 <= lo <= hi");
    }
    return new Dist(bands, 1);
  }

  public long draw(double u) {
    int chosen = weights.choose(u);
    Band band = bands[chosen];
    long value = band.lo;
    if (band.hi > band.lo) {
      double v = (u * weights.total() - weights.totalBefore(chosen)) / band.weight;
      // StrictMath, so that a seed gives the same load on every machine.
      value = Math.min(band.hi, (long) (band.lo * StrictMath.pow((band.hi + 1.0) / band.lo, v)));
    }
    return factor == 1 ? value : (long) Math.ceil(value * factor);
  }

  /** Each drawn value multiplied by {@code c} and rounded up. */
  Dist times(double c) {
    return new Dist(List.of(bands), factor * c);
  }

  boolean isPositive() {
    return bands[0].lo > 0;
  }

  @Override
  public String toString() {
    return List.of(bands) + (factor == 1 ? "" : " x " + factor);
  }
}
