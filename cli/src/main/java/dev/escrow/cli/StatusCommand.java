package dev.escrow.cli;

import static java.util.stream.Collectors.joining;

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
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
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
  private static final String LINE = "%-12s %-22s %-10s %s";

  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin Output output = new Output();

  private record Row(ObjectNode json, String text, int exit) {}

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
    List<Row> rows = asked.stream().map(CompletableFuture::join).toList();
    String heading = LINE.formatted("NODE", "ADDRESS", "STATE", "NOTES");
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

    ObjectNode json = row(status.getSite(), address, state);
    json.put("name", status.getName()).put("leader", status.getLeader());
    json.put("term", status.getTerm()).putPOJO("reach", reach);
    json.putPOJO("alarms", List.copyOf(status.getAlarmsList()));
    json.putPOJO("counters", new TreeMap<>(status.getCountersMap()));
    return new Row(
        json,
        LINE.formatted(status.getName(), address, state, String.join("; ", notes)),
        status.getReady() && notes.isEmpty() ? Exit.YES : Exit.NO);
  }

  private static Row describe(String site, String address, Reply.Problem problem) {
    boolean silent = problem.code().unresolved();
    String state = silent ? "down" : problem.code().text();
    return new Row(
        row(site, address, state).put("detail", problem.detail()),
        LINE.formatted(site, address, state, problem.detail()),
        silent ? Exit.NO : Exit.BAD_INPUT);
  }

  private static ObjectNode row(String site, String address, String state) {
    return Output.object().put("site", site).put("address", address).put("state", state);
  }
}
