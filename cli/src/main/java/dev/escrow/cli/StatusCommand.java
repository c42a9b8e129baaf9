package dev.escrow.cli;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.escrow.api.Messages;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.StatusResponse;
import dev.escrow.client.EscrowClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = "Show every node, or those of one site: who leads, and which sites it reaches.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":every node is ready, has a leader and reaches every site, with no alarm",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.NO + ":something needs attention"
    },
    footer = {"", "Example: ./escrow status --site iad"})
final class StatusCommand implements Callable<Integer> {
  private static final String LINE = "%-12s %-22s %-10s %-15s %s";
  private static final String DOWN = "down";

  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin Output output = new Output();

  /**
   * @param fenced the sites that the node knows to be fenced
   */
  private record Row(
      String site, String address, ObjectNode json, String text, int exit, List<String> fenced) {
    /** Nothing is expected of a fenced site's node, except that it be switched off. */
    Row asFenced() {
      boolean off = json.path("state").asText().equals(DOWN);
      String note = off ? "" : "it is still running; switch it off";
      return new Row(
          site,
          address,
          row(site, address, "fenced").put("detail", note),
          LINE.formatted(site, address, "fenced", "", note),
          off ? Exit.YES : Exit.NO,
          fenced);
    }
  }

  @Override
  public Integer call() throws IOException {
    Collection<String> sites =
        cluster.site == null ? cluster.sites().keySet() : List.of(cluster.site);
    List<CompletableFuture<Row>> asked = new ArrayList<>();
    for (String site : sites) {
      List<String> addresses = cluster.nodes(site);
      try (EscrowClient client = cluster.connect(site)) {
        for (int node = 0; node < addresses.size(); node++) {
          String address = addresses.get(node);
          asked.add(
              client
                  .status(node)
                  .thenApply(status -> describe(address, status))
                  .exceptionally(error -> describe(site, address, Messages.toProblem(error))));
        }
      }
    }
    List<Row> seen = asked.stream().map(CompletableFuture::join).toList();
    Set<String> fenced = seen.stream().flatMap(row -> row.fenced().stream()).collect(toSet());
    List<Row> rows =
        seen.stream().map(row -> fenced.contains(row.site()) ? row.asFenced() : row).toList();
    String heading = LINE.formatted("NODE", "ADDRESS", "STATE", "VERSION", "NOTES");
    output.print(
        Map.of("nodes", rows.stream().map(Row::json).toList()),
        rows.stream().map(row -> "\n" + row.text().strip()).collect(joining("", heading, "")));
    return Exit.ofAll(rows.stream().mapToInt(Row::exit));
  }

  private static Row describe(String address, StatusResponse status) {
    String state =
        !status.getReady()
            ? "not_ready"
            : status.getLeader() == status.getNumber() ? "leader" : "follower";
    Map<String, String> reach = new TreeMap<>(status.getReachMap());
    List<String> notes = new ArrayList<>();
    if (status.getLeader() < 0) {
      notes.add("no leader");
    }
    reach.forEach(
        (site, seen) -> {
          if (!seen.equalsIgnoreCase("up")) {
            notes.add(site + " is " + seen);
          }
        });
    notes.addAll(status.getAlarmsList());
    int exit = status.getReady() && notes.isEmpty() ? Exit.YES : Exit.NO;
    IntStream.range(0, status.getPrimariesCount())
        .filter(part -> status.getPrimaries(part) == status.getNumber())
        .forEach(part -> notes.add("leads part " + part));
    if (status.getRunsCount() > 0 && status.getRunsCount() < status.getParts()) {
      notes.add(
          "runs "
              + status.getRunsList().stream().map(part -> "part " + part).collect(joining(", ")));
    }

    ObjectNode json = row(status.getSite(), address, state);
    json.put("name", status.getName()).put("leader", status.getLeader());
    if (status.getParts() > 1) {
      json.putPOJO("primaries", List.copyOf(status.getPrimariesList()));
      json.putPOJO("runs", List.copyOf(status.getRunsList()));
    }
    json.put("version", status.getVersion());
    json.put("term", status.getTerm()).putPOJO("reach", reach);
    json.putPOJO("alarms", List.copyOf(status.getAlarmsList()));
    json.putPOJO("counters", new TreeMap<>(status.getCountersMap()));
    return new Row(
        status.getSite(),
        address,
        json,
        LINE.formatted(
            status.getName(), address, state, status.getVersion(), String.join("; ", notes)),
        exit,
        status.getFencedList());
  }

  private static Row describe(String site, String address, Reply.Problem problem) {
    boolean silent = problem.code().unresolved();
    String state = silent ? DOWN : problem.code().text();
    return new Row(
        site,
        address,
        row(site, address, state).put("detail", problem.detail()),
        LINE.formatted(site, address, state, "", problem.detail()),
        silent ? Exit.NO : Exit.BAD_INPUT,
        List.of());
  }

  private static ObjectNode row(String site, String address, String state) {
    return Output.object().put("site", site).put("address", address).put("state", state);
  }
}
