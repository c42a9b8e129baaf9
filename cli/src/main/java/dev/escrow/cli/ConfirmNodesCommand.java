package dev.escrow.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.server.Ages;
import dev.escrow.server.config.ClusterFile;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "confirm-nodes",
    description = {
      "Found a new site, or start one whose machines have restarted and that no other site can"
          + " vouch for. It takes the role admin.",
      "For a site with data, it shows the time of the newest entry, which you must repeat with"
          + " --newest-entry. If the site has served since then, its data is a restored copy, and starting it lets units be spent twice.",
      "It also starts a site most of whose data folders are empty, and gives up what they held."
          + " So read the site's alarm first.",
      "Give it the newest cluster file, never a node's own copy, which may come from an old image."
          + " A node whose file lists other nodes for its site refuses."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":each site has a leader",
      Exit.BAD_INPUT
          + ":bad input or token, a time is not confirmed, or a node's cluster file differs",
      Exit.UNDECIDED + ":a site is still waiting"
    },
    footer = {
      "",
      "Example:",
      "  ./escrow confirm-nodes iad --config prod/cluster.json --ca prod/tls/ca.pem"
    })
@SuppressWarnings("NullAway.Init") // picocli fills in what is required.
final class ConfirmNodesCommand implements Callable<Integer> {
  @Parameters(paramLabel = "SITE", arity = "1..*", description = "The sites that wait.")
  List<String> sites;

  @Option(
      names = "--newest-entry",
      paramLabel = "SITE=TIME",
      description =
          "Your word that the site has not served since this time, which the command shows.")
  Map<String, Instant> confirmedTimes = new LinkedHashMap<>();

  @Mixin Election election = new Election();
  @Mixin Operator operator = new Operator();

  @Override
  public Integer call() throws InterruptedException {
    ClusterFile file = operator.clusterFile();
    Map<String, String> paths = new LinkedHashMap<>();
    sites.forEach(site -> paths.put(site, pathFor(site, file)));
    operator.findNodes();
    checkTimes();
    List<Callable<String>> confirmations = new ArrayList<>();
    paths.forEach((site, path) -> confirmations.add(() -> confirm(site, path)));
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<String>> outcomes = threads.invokeAll(confirmations);
      outcomes.stream()
          .filter(outcome -> outcome.state() == Future.State.SUCCESS)
          .forEach(outcome -> System.out.println(outcome.resultNow()));
      outcomes.forEach(Operator::throwIfRefused);
    }
    return Exit.YES;
  }

  private static String pathFor(String site, ClusterFile file) {
    ClusterFile.Site listed =
        file.sites().stream()
            .filter(each -> each.name().equals(site))
            .findFirst()
            .orElseThrow(
                () -> new IllegalArgumentException("the cluster file has no site " + site));
    return "/v1/sites/" + site + "/nodes/" + String.join(",", listed.markedNodeNames());
  }

  /** No site is started unless the times of all are confirmed. */
  private void checkTimes() {
    List<String> doubts =
        sites.stream()
            .gather(Gatherers.mapConcurrent(sites.size(), this::unconfirmedTime))
            .flatMap(Optional::stream)
            .toList();
    if (!doubts.isEmpty()) {
      throw new IllegalArgumentException(
          "nothing was started. Compare each time with your own records. If a site has served since,"
              + " its data is a restored copy: starting it loses later purchases, and lets units be spent twice.\n"
              + String.join("\n", doubts));
    }
  }

  private Optional<String> unconfirmedTime(String site) {
    List<JsonNode> statuses;
    try {
      statuses = operator.callEach(site, "GET", "/v1/status");
    } catch (InterruptedException e) {
      throw new Operator.Undecided("interrupted; it is safe to run this again");
    }
    if (statuses.stream().anyMatch(status -> status.path("ready").asBoolean())) {
      return Optional.empty();
    }
    return statuses.stream()
        .filter(status -> status.has("newest_entry"))
        .map(status -> Instant.parse(status.path("newest_entry").asText()))
        .max(Instant::compareTo)
        .filter(newest -> !newest.equals(confirmedTimes.get(site)))
        .map(
            newest ->
                "The newest entry of %1$s is from %2$s, %3$s ago. If that is right, add: --newest-entry %1$s=%2$s"
                    .formatted(
                        site, newest, Ages.inWords(Duration.between(newest, Instant.now()))));
  }

  private String confirm(String site, String path) throws InterruptedException {
    Instant time = confirmedTimes.get(site);
    String body = time == null ? "" : "{\"newest_entry\": \"" + time + "\"}";
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        // A node takes the word for only a few seconds.
        List<Future<?>> loops = operator.repeatToEach(threads, site, "PUT", path, body);
        if (operator.callEach(site, "PUT", path, body).isEmpty()) {
          throw new Operator.Undecided("no node of " + site + " answers");
        }
        election.awaitLeader(operator, site, () -> loops.forEach(Operator::throwIfRefused));
      } finally {
        threads.shutdownNow();
      }
    }
    return site + " has a leader.";
  }
}
