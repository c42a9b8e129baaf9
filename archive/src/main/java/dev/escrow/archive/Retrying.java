package dev.escrow.archive;

import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;

/**
 * A task whose failures do not stop the archiver, unless they have closed the archive's writer.
 *
 * @param work what it does, for the {@link Setbacks}
 */
record Retrying(String work, Task task, Archive archive, Predicate<RuntimeException> mayPass)
    implements Task {
  private static final long LEAST_PAUSE_MILLIS = 1_000;
  private static final long MOST_PAUSE_MILLIS = 60_000;

  /** For work that the copying can do without. */
  static Task always(String work, Task task, Archive archive) {
    return new Retrying(work, task, archive, _ -> true);
  }

  /** For the copying itself, which a file that is put back lets go on. */
  static Task afterAFailedScan(String work, Task task, Archive archive) {
    return new Retrying(work, task, archive, Scan::isItsFailure);
  }

  /** A costly failure earns a long pause, so that the tries do not starve the copying. */
  @Override
  public Duration step() throws InterruptedException {
    long begunNanos = System.nanoTime();
    try {
      return task.step();
    } catch (RuntimeException e) {
      RuntimeException cause =
          e instanceof CompletionException && e.getCause() instanceof RuntimeException inner
              ? inner
              : e;
      if (Thread.currentThread().isInterrupted() || archive.hasFailed() || !mayPass.test(cause)) {
        throw e;
      }
      archive.setbacks().note(work, cause);
      long tookMillis = Duration.ofNanos(System.nanoTime() - begunNanos).toMillis();
      return Duration.ofMillis(Math.clamp(4 * tookMillis, LEAST_PAUSE_MILLIS, MOST_PAUSE_MILLIS));
    }
  }
}
