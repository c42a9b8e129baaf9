package dev.escrow.simulator;

import dev.escrow.world.World;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** With no load, no rights move. Every audited run ends with this check. */
final class RightsAtRest implements Histories.Reader {
  /** Longer than a purchase waits to be spread, and than a recall and a loan take on any link. */
  private static final long REST_NANOS = 2_000_000_000L;

  /** The books may take this long to settle after the last call. */
  private static final long SETTLING_NANOS = 10_000_000_000L;

  private final World world;
  private long movedNanos;
  private Chapter.@Nullable Transfer lastMove;

  RightsAtRest(World world) {
    this.world = world;
  }

  @Override
  public void read(Chapter chapter) {
    if (!chapter.transfers().isEmpty()) {
      movedNanos = world.nanos();
      lastMove = chapter.transfers().getLast();
    }
  }

  /**
   * Follows the last call. The result tells when the rights have rested, and throws if too late.
   */
  BooleanSupplier watch() {
    long idleNanos = world.nanos();
    return () -> {
      if (movedNanos - idleNanos > SETTLING_NANOS) {
        throw new BrokenInvariantException("rights still move with no load: " + lastMove);
      }
      return world.nanos() - Math.max(movedNanos, idleNanos) >= REST_NANOS;
    };
  }
}
