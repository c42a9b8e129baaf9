package dev.escrow.cli;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "archivers",
    description =
        "List the archivers that the sites keep their events for, or release one that is gone.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":done",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.UNDECIDED + ":some site did not answer"
    },
    footer = {"", "Example: ./escrow archivers --release 5c1e0b7a9d2f4e6a"})
final class ArchiversCommand implements Callable<Integer> {
  @Option(
      names = "--release",
      paramLabel = "NAME",
      description =
          "Let the sites drop the events that this archiver lacks. It takes the role admin.")
  @Nullable String released;

  @Mixin Operator operator = new Operator();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws InterruptedException {
    Map<String, JsonNode> statuses = operator.open();
    if (statuses.isEmpty()) {
      throw new Operator.Undecided("no site has a node that is ready");
    }
    if (released == null) {
      list(statuses);
    } else {
      release(released, statuses);
    }
    List<String> silent =
        statuses.values().stream()
            .flatMap(status -> Operator.members(status).stream())
            .distinct()
            .filter(site -> !statuses.containsKey(site))
            .toList();
    if (!silent.isEmpty()) {
      throw new Operator.Undecided(
          "no node answered for "
              + String.join(", ", silent)
              + (released == null ? "" : "; the other sites pass the release on once they can"));
    }
    return Exit.YES;
  }

  private void list(Map<String, JsonNode> statuses) {
    Map<String, Map<String, Long>> backlogs = new TreeMap<>();
    statuses.forEach(
        (site, status) ->
            status
                .path("archivers")
                .forEachEntry(
                    (name, events) ->
                        backlogs
                            .computeIfAbsent(name, _ -> new TreeMap<>())
                            .put(site, events.asLong())));
    String lines =
        backlogs.entrySet().stream()
            .map(
                each ->
                    each.getKey() + " has yet to acknowledge so many events: " + each.getValue())
            .collect(Collectors.joining("\n"));
    output.print(
        Map.of("archivers", backlogs), lines.isEmpty() ? "No archiver is registered." : lines);
  }

  /**
   * Each site that lists the archiver is told, since it may be cut off from the others. If none
   * does, any site can tell a repeat from a mistyped name.
   */
  private void release(String name, Map<String, JsonNode> statuses) throws InterruptedException {
    List<String> sites = List.copyOf(statuses.keySet());
    List<String> keeping =
        sites.stream()
            .filter(site -> requireNonNull(statuses.get(site)).path("archivers").has(name))
            .toList();
    for (String site : keeping.isEmpty() ? sites.subList(0, 1) : keeping) {
      operator.call(site, "PUT", "/v1/archivers/" + Operator.encoded(name) + "/release", "");
    }
    output.print(Output.object().put("released", name), "Released archiver " + name + ".");
  }
}
