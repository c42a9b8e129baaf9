package dev.escrow.archive;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The last failure of each kind of work that the archiver goes on without. Thread-safe. */
final class Setbacks {
  private static final Logger LOG = LoggerFactory.getLogger(Setbacks.class);
  private static final Duration BETWEEN_LOGS = Duration.ofSeconds(50);

  /**
   * @param cause for the metrics, which anybody may read
   */
  record Setback(String cause, long millis, long loggedNanos) {}

  private final Map<String, Setback> byWork = new ConcurrentHashMap<>();

  /**
   * @param work such as "merge files"
   */
  void note(String work, RuntimeException failure) {
    String cause = failure instanceof UnreadableFile file ? file.finding() : "see its log";
    Setback last = byWork.get(work);
    long loggedNanos = System.nanoTime();
    if (last != null
        && last.cause.equals(cause)
        && loggedNanos - last.loggedNanos < BETWEEN_LOGS.toNanos()) {
      loggedNanos = last.loggedNanos;
    } else if (Scan.isItsFailure(failure)) {
      LOG.error("Cannot {}, and will try again: {}", work, failure.getMessage());
    } else {
      LOG.error("Cannot {}, and will try again", work, failure);
    }
    byWork.put(work, new Setback(cause, System.currentTimeMillis(), loggedNanos));
  }

  Map<String, Setback> byWork() {
    return Map.copyOf(byWork);
  }
}
