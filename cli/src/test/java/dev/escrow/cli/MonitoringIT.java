package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.escrow.api.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The files in deploy/monitoring, against real nodes' metrics and Prometheus's own checker. */
@ExtendWith(SharedDemo.Provider.class)
final class MonitoringIT {
  private static final Path FILES = Run.HOME.resolve("deploy/monitoring");
  private static final ObjectMapper JSON = new ObjectMapper();

  private final SharedDemo demo;
  private final Path folder;

  MonitoringIT(SharedDemo demo, @TempDir Path folder) {
    this.demo = demo;
    this.folder = folder;
  }

  @Test
  void promtoolHasNoObjectionToALeadersMetrics() throws Exception {
    Path metrics = Files.writeString(folder.resolve("metrics"), leadersMetrics());
    assertPasses(promtool("metrics").redirectInput(metrics.toFile()));
  }

  @Test
  void promtoolAcceptsTheScrapeConfigurationWithTheAlerts() throws Exception {
    Files.copy(Run.HOME.resolve("docs/alerts.yml"), folder.resolve("alerts.yml"));
    Files.copy(FILES.resolve("archiver-alerts.yml"), folder.resolve("archiver-alerts.yml"));
    Path copy = Files.copy(FILES.resolve("prometheus.yml"), folder.resolve("prometheus.yml"));
    assertPasses(promtool("config", copy.toString()));
  }

  @Test
  void theArchiversAlertsFireWhenItStopsLagsOrLosesEvents() throws Exception {
    String cases = FILES.resolve("archiver-alerts-test.yml").toString();
    assertPasses(new ProcessBuilder(Tools.program("promtool"), "test", "rules", cases));
  }

  @Test
  void theDashboardsQueriesParseAndNameOnlyMetricsThatExist() throws Exception {
    List<String> queries =
        JSON.readTree(FILES.resolve("grafana-dashboard.json").toFile()).findValuesAsText("expr");
    String metrics = leadersMetrics();
    assertThat(
            Pattern.compile("(escrow|process)_\\w+")
                .matcher(queries.toString())
                .results()
                .map(MatchResult::group))
        .isNotEmpty()
        .allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^" + name + "[{ ]"));

    var rules =
        queries.stream()
            .map(
                query ->
                    Map.of(
                        "record",
                        "panel_" + queries.indexOf(query),
                        "expr",
                        query.replace("$__rate_interval", "1m")))
            .toList();
    Path file = folder.resolve("rules.json");
    JSON.writeValue(
        file.toFile(), Map.of("groups", List.of(Map.of("name", "all", "rules", rules))));
    assertPasses(promtool("rules", file.toString()));
  }

  @Test
  void unitsAreCountedForFirstYesesAndNotForReplaysRefusalsOrHolds() throws Exception {
    String account = demo.newAccount();
    Http node = demo.http("fra", 0);
    long sold = 0;
    long spent = 0;
    for (int attempt = 0; attempt < 2; attempt++) {
      sold += unlessReplayed(100, node.buy(account, "payment", 100));
      spent += unlessReplayed(7, node.redeem(account, "job", 7));
      assertThat(node.redeem(account, "large", 500).outcome()).isEqualTo("402 insufficient");
      assertThat(demo.client("fra").hold(account, "held", 20, Duration.ofHours(1)))
          .isInstanceOf(Reply.Hold.class);
      String capture = "/v1/accounts/" + account + "/holds/fra/held/capture";
      spent += unlessReplayed(5, node.post(capture, "held", "{\"units\": 5}"));
    }
    assertThat(node.get("/metrics").body().lines())
        .contains(
            "escrow_sold_units_total " + sold + ".0", "escrow_spent_units_total " + spent + ".0");
  }

  /** Even a first call is a replay if it had to be retried. */
  private static long unlessReplayed(long units, Http.Response yes) throws IOException {
    assertThat(yes.outcome()).isEqualTo("200");
    return yes.json().path("replayed").asBoolean() ? 0 : units;
  }

  private String leadersMetrics() throws Exception {
    var leader = demo.cluster().leader("iad").orElseThrow();
    return new Http(leader.endpoint().http(), "").get("/metrics").body();
  }

  private static ProcessBuilder promtool(String... check) {
    var command = new ProcessBuilder(Tools.program("promtool"), "check");
    command.command().addAll(List.of(check));
    return command;
  }

  private static void assertPasses(ProcessBuilder command) throws Exception {
    Run run = Run.of(command);
    assertThat(run.exit()).as(run.out() + run.err()).isZero();
  }
}
