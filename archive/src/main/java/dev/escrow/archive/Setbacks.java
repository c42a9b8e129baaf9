package dev.escrow.archive;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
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

  /**
   * Does some work for the accounts, and hands over those for which it needs a damaged file. It
   * finds them by halving, so the work must change nothing if it fails.
   */
  void spare(
      String work, List<String> accounts, Consumer<List<String>> action, Consumer<String> aside) {
    try {
      action.accept(accounts);
    } catch (UnreadableFile e) {
      note(work, e);
      int half = accounts.size() / 2;
      if (half == 0) {
        accounts.forEach(aside);
      } else {
        spare(work, accounts.subList(0, half), action, aside);
        spare(work, accounts.subList(half, accounts.size()), action, aside);
      }
    }
  }

  Map<String, Setback> byWork() {
    return Map.copyOf(byWork);
  }
}
