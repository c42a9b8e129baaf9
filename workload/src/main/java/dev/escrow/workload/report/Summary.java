package dev.escrow.workload.report;

import com.fasterxml.jackson.databind.JsonNode;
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
          "cpu_s_per_million");

  private Summary() {}

  static String of(JsonNode report) {
    Formatter out = new Formatter(Locale.ROOT);
    out.format(
        "%s at scale %s, on %d nodes in %d sites%n",
        report.path("workload").asText(),
        report.path("scale"),
        report.path("nodes").valueStream().mapToInt(JsonNode::asInt).sum(),
        report.path("nodes").size());
    out.format(ROW, "", "requests", "per s", "p50 ms", "p99 ms", "p99.9 ms", "max ms");
    report.path("groups").forEachEntry((name, group) -> row(out, name, group));
    row(out, "all", report);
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

  private static void row(Formatter out, String name, JsonNode figures) {
    JsonNode waits = figures.path("wait_ms");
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
