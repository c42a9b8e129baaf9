package dev.escrow.simulator;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.FormatMethod;
import dev.escrow.world.Activity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * One run of a {@link CapacitySearch}.
 *
 * @param rate the requests offered each second
 */
public record Trial(int nodes, long seed, long rate, JsonNode report) {
  /** The customer's limit on the 99.9th percentile of waits. */
  private static final double MAX_P999_MS = 150;

  private static final double MIN_SERVED_SHARE = 0.98;
  private static final double MAX_FOLLOWER_SHARE = 0.98;

  /** Whether every node kept up with the calls, and the site answered them soon enough. */
  public boolean isCarried() {
    return served() >= MIN_SERVED_SHARE * rate
        && waitMs("p999") <= MAX_P999_MS
        && roles()
            .propertyStream()
            .allMatch(role -> role.getKey().equals("leader") || keepsUp(role.getValue()));
  }

  public static String csvHeader() {
    return "nodes,seed,offered_per_s,served_per_s,carried,p50_ms,p99_ms,p999_ms,role,busy_share,packets_per_s,"
        + Arrays.stream(Activity.values())
            .map(activity -> Utilization.name(activity) + "_share")
            .collect(Collectors.joining(","));
  }

  /** One row for each role, with the figures of its busiest node. */
  public List<String> csvRows() {
    List<String> rows = new ArrayList<>();
    roles()
        .forEachEntry(
            (role, usage) -> {
              var row =
                  new StringBuilder(
                      format(
                          "%d,%d,%d,%.0f,%b,%.1f,%.1f,%.1f,%s,%.3f,%d",
                          nodes,
                          seed,
                          rate,
                          served(),
                          isCarried(),
                          waitMs("p50"),
                          waitMs("p99"),
                          waitMs("p999"),
                          role,
                          usage.path("busy_share").asDouble(),
                          usage.path("packets_per_s").asLong()));
              for (Activity activity : Activity.values()) {
                JsonNode share = usage.path("shares").path(Utilization.name(activity));
                row.append(format(",%.3f", share.asDouble()));
              }
              rows.add(row.toString());
            });
    return rows;
  }

  /** A line for people. */
  public String describe() {
    return format(
        "%2d nodes, seed %d, %,7d a second: %s, p50 %.0f ms, p99.9 %.0f ms; %s",
        nodes,
        seed,
        rate,
        isCarried() ? "carried" : "too much",
        waitMs("p50"),
        waitMs("p999"),
        roles()
            .propertyStream()
            .map(role -> format("%s %.0f%%", role.getKey(), 100 * busyShare(role.getValue())))
            .collect(Collectors.joining(", ")));
  }

  /** The roles of the site that has the busiest node. */
  private JsonNode roles() {
    return report
        .path("utilization")
        .valueStream()
        .max(
            Comparator.comparingDouble(
                site -> site.valueStream().mapToDouble(Trial::busyShare).max().orElse(0)))
        .orElseThrow();
  }

  /** A majority commits without a follower that falls behind, so the waits would not show it. */
  private static boolean keepsUp(JsonNode usage) {
    return Math.max(busyShare(usage), usage.path("loop_share").asDouble()) <= MAX_FOLLOWER_SHARE;
  }

  private static double busyShare(JsonNode usage) {
    return usage.path("busy_share").asDouble();
  }

  private double served() {
    return rate
        * report.path("achieved_per_s").asDouble()
        / report.path("offered_per_s").asDouble();
  }

  private double waitMs(String percentile) {
    return report.path("wait_ms").path(percentile).asDouble(Double.POSITIVE_INFINITY);
  }

  @FormatMethod
  private static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }
}
