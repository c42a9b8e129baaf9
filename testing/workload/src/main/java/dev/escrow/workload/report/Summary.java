package dev.escrow.workload.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.Comparator;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Puts a report into a few lines for people. It reads the JSON, so the two cannot disagree. */
final class Summary {
  private static final int EXAMPLES_SHOWN = 2;
  private static final String ROW = "%-12s %12s %10s %9s %9s %9s %9s%n";
  private static final List<String> RATIOS =
      List.of(
          "wan_wait_share",
          "wan_bytes_per_request",
          "transfers_per_1000",
          "moved_per_unit_spent",
          "served_vs_ideal",
          "stranded_share",
          "needless_cut_off_share",
          "cpu_s_per_million",
          "disk_bytes_per_request",
          "opening_s");

  private Summary() {}

  static String of(JsonNode report) {
    Formatter out = new Formatter(Locale.ROOT);
    out.format(
        "%s at scale %s, on %d nodes in %d sites%n",
        report.path("workload").asText(),
        report.path("scale"),
        report.path("nodes").valueStream().mapToInt(JsonNode::asInt).sum(),
        report.path("nodes").size());
    if (!report.path("valid").asBoolean()) {
      out.format(
          "INVALID: the driver sent %,d requests well after they were due, so these are its waits too%n",
          report.at("/counts/sent_behind").asLong());
    }
    out.format(ROW, "", "requests", "per s", "p50 ms", "p99 ms", "p99.9 ms", "max ms");
    report.path("groups").forEachEntry((name, group) -> row(out, name, group));
    row(out, "all", report);
    JsonNode local = report.path("wait_ms").path("local");
    if (!local.isMissingNode()) {
      row(out, "no WAN wait", MissingNode.getInstance(), local);
      row(out, "WAN wait", MissingNode.getInstance(), report.path("wait_ms").path("wan"));
    }
    utilization(out, report.path("utilization"));
    report
        .path("elections_without_fault")
        .forEach(election -> out.format("election without a fault: %s%n", election.asText()));
    for (String ratio : RATIOS) {
      if (report.path(ratio).isNumber()) {
        out.format("%s %.4g%n", ratio, report.path(ratio).asDouble());
      }
    }
    if (report.has("failover_ms")) {
      JsonNode failover = report.path("failover_ms");
      out.format("failover_ms p50 %s, max %s%n", failover.path("p50"), failover.path("max"));
    }
    report.path("faults_not_injected").forEach(f -> out.format("not injected: %s%n", f.asText()));
    report.path("rates_not_reached").forEach(r -> out.format("rate not reached: %s%n", r.asText()));
    for (String gap : List.of("retries_held_back", "unchecked_accounts")) {
      if (report.path("counts").path(gap).asLong() > 0) {
        out.format("%s %,d%n", gap, report.path("counts").path(gap).asLong());
      }
    }
    if (!report.path("excused").isEmpty()) {
      out.format("excused: %s%n", counts(report.path("excused"), excuse -> excuse.path("count")));
    }
    for (Map.Entry<String, JsonNode> check : report.path("examples").properties()) {
      if (check.getKey().equals("late")) {
        continue; // Those are shown by cause.
      }
      check
          .getValue()
          .valueStream()
          .limit(EXAMPLES_SHOWN)
          .forEach(story -> out.format("%s: %s%n", check.getKey(), story.asText()));
    }
    report
        .path("late_by_cause")
        .forEachEntry(
            (cause, cases) ->
                out.format(
                    "late, %s: %s, such as %s%n",
                    cause, cases.path("count"), cases.path("example").asText()));
    String verdict = report.path("passed").asBoolean() ? "PASSED" : "FAILED";
    out.format("%s: %s%n", verdict, counts(report.path("violations"), count -> count));
    return out.toString();
  }

  /** Shows the site that has the busiest node. */
  private static void utilization(Formatter out, JsonNode sites) {
    sites
        .propertyStream()
        .max(Comparator.comparingDouble(site -> busiestShare(site.getValue())))
        .ifPresent(
            site ->
                site.getValue()
                    .forEachEntry(
                        (role, usage) ->
                            out.format(
                                "%s's busiest %s: %,d packets a second, %.0f%% busy (loop %.0f%% of a core), %.0f%% in its worst second%n",
                                site.getKey(),
                                role,
                                usage.path("packets_per_s").asLong(),
                                100 * usage.path("busy_share").asDouble(),
                                100 * usage.path("loop_share").asDouble(),
                                100 * usage.path("busy_share_max").asDouble())));
  }

  private static double busiestShare(JsonNode roles) {
    return roles.valueStream().mapToDouble(u -> u.path("busy_share").asDouble()).max().orElse(0);
  }

  private static void row(Formatter out, String name, JsonNode figures) {
    row(out, name, figures, figures.path("wait_ms"));
  }

  private static void row(Formatter out, String name, JsonNode figures, JsonNode waits) {
    out.format(
        ROW,
        name,
        number("%,.0f", figures.path("requests")),
        number("%,.0f", figures.path("achieved_per_s")),
        number("%,.1f", waits.path("p50")),
        number("%,.1f", waits.path("p99")),
        number("%,.1f", waits.path("p999")),
        number("%,.1f", waits.path("max")));
  }

  private static String number(String format, JsonNode value) {
    return value.isNumber() ? String.format(Locale.ROOT, format, value.asDouble()) : "-";
  }

  private static String counts(JsonNode object, Function<JsonNode, JsonNode> count) {
    return object
        .propertyStream()
        .map(entry -> entry.getKey() + " " + number("%,.0f", count.apply(entry.getValue())))
        .collect(Collectors.joining(", "));
  }
}
