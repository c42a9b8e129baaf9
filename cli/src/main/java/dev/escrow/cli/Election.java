package dev.escrow.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** The wait for a site's leader, after an order that should let the site start. */
final class Election {
  private static final Duration POLL_GAP = Duration.ofMillis(250);

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for the site to elect a leader (default: 15).")
  long waitSeconds = 15;

  void awaitLeader(Operator operator, String site) throws InterruptedException {
    awaitLeader(operator, site, () -> {});
  }

  void awaitLeader(Operator operator, String site, Runnable betweenLooks)
      throws InterruptedException {
    long limitNanos = System.nanoTime() + Duration.ofSeconds(waitSeconds).toNanos();
    List<JsonNode> statuses;
    do {
      Thread.sleep(POLL_GAP);
      statuses = operator.callEach(site, "GET", "/v1/status");
      if (statuses.stream().anyMatch(status -> status.path("leads").asBoolean())) {
        return;
      }
      betweenLooks.run();
    } while (System.nanoTime() - limitNanos < 0);
    List<String> alarms =
        statuses.stream()
            .flatMap(status -> status.path("alarms").valueStream())
            .map(JsonNode::asText)
            .distinct()
            .toList();
    throw new Operator.Undecided(site + " still has no leader. " + String.join(". ", alarms));
  }
}
