package dev.escrow.bench.run;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.escrow.workload.faults.Timeline;
import dev.escrow.workload.load.Shard;
import dev.escrow.workload.model.Workload;
import dev.escrow.workload.report.Report;
import dev.escrow.workload.report.Results;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * All that one machine found in a run. It can travel as a file, to be merged with the others'.
 *
 * @param run tells apart runs whose outcomes must not be merged
 * @param costs by metric, of the shard's share of the nodes
 * @param openingMillis how long the opening purchases took
 * @param failoverMillis how long a site said yes to nobody, for each failure of a leader
 * @param mishaps a collapse, nodes that crashed and faults that did not take, any of which fails
 *     the run
 * @param notes how this run differs from what the workload describes
 */
public record Outcome(
    String run,
    Shard shard,
    Results results,
    Map<String, Double> costs,
    long openingMillis,
    long longestStallMillis,
    List<Long> failoverMillis,
    List<String> timeline,
    List<String> faultsNotInjected,
    List<String> mishaps,
    List<String> notes) {
  private static final ObjectMapper JSON = new ObjectMapper();

  static String describe(Workload workload) {
    return "%s at scale %s with nodes %s"
        .formatted(workload.name(), workload.scale(), workload.nodes());
  }

  public static Outcome read(Path file) throws IOException {
    return JSON.readValue(file.toFile(), Outcome.class);
  }

  public String json() {
    return JSON.valueToTree(this).toString();
  }

  /** Takes every shard of one run, once each. The timeline is the one that shard 0 saw. */
  public static Outcome merge(List<Outcome> outcomes) {
    List<Outcome> parts = new ArrayList<>(outcomes);
    parts.sort(Comparator.comparingInt(part -> part.shard.index()));
    Outcome first = parts.getFirst();
    List<Shard> given = parts.stream().map(Outcome::shard).toList();
    int count = first.shard.count();
    if (!given.equals(IntStream.range(0, count).mapToObj(i -> new Shard(i, count)).toList())) {
      throw new IllegalArgumentException(
          "give each of the " + count + " shards once, not " + given);
    }
    parts.forEach(part -> part.requireRun(first.run));
    return new Outcome(
        first.run,
        Shard.WHOLE,
        parts.stream().map(Outcome::results).reduce(Results::plus).orElseThrow(),
        parts.stream()
            .flatMap(part -> part.costs.entrySet().stream())
            .collect(toMap(Map.Entry::getKey, Map.Entry::getValue, Double::sum)),
        parts.stream().mapToLong(Outcome::openingMillis).max().orElseThrow(),
        parts.stream().mapToLong(Outcome::longestStallMillis).max().orElseThrow(),
        first.failoverMillis,
        first.timeline,
        first.faultsNotInjected,
        parts.stream().flatMap(part -> part.mishaps.stream()).toList(),
        first.notes);
  }

  public boolean passed() {
    return results.overall().findings().total() == 0 && mishaps.isEmpty();
  }

  public Report report(Workload workload) {
    requireRun(describe(workload));
    // A shard's requests are not those that its costs were for.
    var cluster = new Costs(shard.equals(Shard.WHOLE) ? costs : Map.of());
    var report = new Report(workload, results, new Timeline(workload), cluster);
    ObjectNode json = report.tree().put("passed", passed());
    json.put("opening_s", openingMillis / 1e3);
    json.put("longest_driver_stall_ms", longestStallMillis);
    if (!failoverMillis.isEmpty()) {
      List<Long> sorted = failoverMillis.stream().sorted().toList();
      ObjectNode failover = json.putObject("failover_ms");
      failover.put("p50", sorted.get(sorted.size() / 2)).put("max", sorted.getLast());
      failoverMillis.forEach(failover.putArray("each")::add);
    }
    timeline.forEach(json.putArray("timeline")::add);
    faultsNotInjected.forEach(json.putArray("faults_not_injected")::add);
    mishaps.forEach(json.putArray("mishaps")::add);
    notes.forEach(json.putArray("notes")::add);
    return report;
  }

  private void requireRun(String expected) {
    if (!run.equals(expected)) {
      throw new IllegalArgumentException("a shard ran " + run + ", not " + expected);
    }
  }
}
