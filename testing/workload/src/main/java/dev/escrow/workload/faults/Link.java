package dev.escrow.workload.faults;

/** What the faults now in force do to the packets from one site to another. */
public record Link(boolean cut, long addedDelayNanos, double loss) {
  public static final Link HEALTHY = new Link(false, 0, 0);

  Link and(Link other) {
    return new Link(
        cut || other.cut,
        addedDelayNanos + other.addedDelayNanos,
        loss + other.loss - loss * other.loss);
  }

  boolean delivers() {
    return !cut && loss < 1;
  }
}
