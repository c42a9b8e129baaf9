package dev.escrow.cli;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.SortedMap;

/**
 * How old the lost sites' last reports are, which bounds the spending that a write-off can include.
 *
 * @param reportedMillis see {@link Operator.Survey}
 */
record LastReports(SortedMap<String, Long> reportedMillis, Instant now) {
  /** Each site's line begins with a line break. */
  String text() {
    return reportedMillis.entrySet().stream()
        .map(each -> "\n" + lineOf(each.getKey(), each.getValue()))
        .collect(joining());
  }

  private String lineOf(String site, long millis) {
    if (millis == 0) {
      return "The time of %s's last report is unknown, so its losses may include any amount that it spent."
          .formatted(site);
    }
    Instant then = Instant.ofEpochMilli(millis).truncatedTo(ChronoUnit.SECONDS);
    Duration age = then.isAfter(now) ? Duration.ZERO : Duration.between(then, now);
    return "%s's last report is from %s, %d h %d min %d s ago. Its losses may include whatever it spent since then."
        .formatted(site, then, age.toHours(), age.toMinutesPart(), age.toSecondsPart());
  }
}
