package dev.escrow.workload.report;

import dev.escrow.workload.check.Check;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

/**
 * A glance at a run that is under way.
 *
 * @param timeS from the start of load
 */
public record Progress(
    Stage stage,
    double timeS,
    long opened,
    long requests,
    long yeses,
    long refusals,
    long waitedOnWan,
    double slowestMs,
    double slowestLocalMs,
    Map<Check, Long> violations) {
  public static final Progress START =
      new Progress(Stage.OPENING, 0, 0, 0, 0, 0, 0, 0, 0, Map.of());

  public enum Stage {
    OPENING,
    LOAD,
    AUDIT
  }

  /** Two shards together, which are only as far along as the slower. */
  public Progress plus(Progress other) {
    Map<Check, Long> both = new TreeMap<>(violations);
    other.violations.forEach((check, count) -> both.merge(check, count, Long::sum));
    return new Progress(
        stage.compareTo(other.stage) <= 0 ? stage : other.stage,
        Math.max(timeS, other.timeS),
        opened + other.opened,
        requests + other.requests,
        yeses + other.yeses,
        refusals + other.refusals,
        waitedOnWan + other.waitedOnWan,
        Math.max(slowestMs, other.slowestMs),
        Math.max(slowestLocalMs, other.slowestLocalMs),
        both);
  }

  /** One line, with the rate of answers since an earlier glance. */
  public String line(Progress earlier) {
    if (stage == Stage.OPENING || requests == 0) {
      String next = stage == Stage.OPENING ? "" : "; waiting for the load to start";
      return String.format(Locale.ROOT, "opened %,d accounts%s", opened, next);
    }
    double seconds = timeS - Math.max(0, earlier.timeS);
    long answers = yeses + refusals - earlier.yeses - earlier.refusals;
    return String.format(
        Locale.ROOT,
        "%s %6.1f s  %,9.0f/s  yes %,d  no %,d  waiting %,d  via WAN %.2f%%  slowest %,.0f ms (local %,.0f)  violations %,d%s",
        stage.name().toLowerCase(Locale.ROOT),
        timeS,
        seconds > 0 ? answers / seconds : 0,
        yeses,
        refusals,
        requests - yeses - refusals,
        100.0 * (waitedOnWan - earlier.waitedOnWan) / Math.max(1, answers),
        slowestMs,
        slowestLocalMs,
        violations.values().stream().mapToLong(count -> count).sum(),
        kinds());
  }

  /** A run that is stopped has no report, so its last line must say what went wrong. */
  private String kinds() {
    var kinds = new StringJoiner(", ", " (", ")").setEmptyValue("");
    violations.forEach(
        (check, count) ->
            kinds.add(
                String.format(
                    Locale.ROOT, "%s %,d", check.name().toLowerCase(Locale.ROOT), count)));
    return kinds.toString();
  }
}
