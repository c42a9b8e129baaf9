package dev.escrow.archive;

import java.time.Duration;

/**
 * Compares the running archive's tables with their {@link RowSums}. Damage stops the archiver: it
 * will have to go on from a backup, so the sites must keep the events from now on.
 */
record Scrubber(Archive archive) implements Task {
  private static final long LEAST_PAUSE_MILLIS = 2_000;

  /** So it takes at most a thirtieth of one processor. */
  private static final int PAUSE_PER_WORK = 30;

  @Override
  public Duration step() {
    long begunNanos = System.nanoTime();
    // A connection that is kept would answer from its cache, and not from the file.
    try (var database = Database.besideItsWriter(archive.folder().root())) {
      database.refuseDamage();
    }
    long tookMillis = Duration.ofNanos(System.nanoTime() - begunNanos).toMillis();
    return Duration.ofMillis(Math.max(LEAST_PAUSE_MILLIS, PAUSE_PER_WORK * tookMillis));
  }
}
