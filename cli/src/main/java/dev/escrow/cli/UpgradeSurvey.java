package dev.escrow.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.node.leader.VersionAcceptance;
import dev.escrow.server.config.ClusterFile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How far a cluster has got in an upgrade, by its nodes' statuses.
 *
 * @param target the newest version of the protocol that any node knows
 * @param sites those that are not fenced
 */
record UpgradeSurvey(int target, List<Site> sites) {
  private static final String LINE = "%-12s %-7s %-9s %s";

  enum State {
    /** Every site follows the newest version that any node knows. */
    COMPLETE,
    /** Every node knows that version, and can still go back. */
    READY,
    /** Some node is down or does not know it, or a site has an obstacle. */
    BLOCKED,
    /** A site has accepted it, so the others will. */
    FINALIZING
  }

  /**
   * Both versions are 0 if none of the site's nodes answers.
   *
   * @param older the nodes whose release does not know the target
   * @param down the nodes that do not answer
   * @param obstacles the site's alarms that forbid a finalize
   */
  record Site(
      String name,
      int active,
      int accepted,
      List<String> older,
      List<String> down,
      List<String> obstacles) {
    Site(String name, int active, int accepted, List<String> older, List<String> down) {
      this(name, active, accepted, older, down, List.of());
    }

    private boolean allNodesKnowTheTarget() {
      return older.isEmpty() && down.isEmpty();
    }

    private String describe() {
      List<String> notes = new ArrayList<>();
      if (!older.isEmpty()) {
        notes.add("older release: " + String.join(", ", older));
      }
      if (!down.isEmpty()) {
        notes.add("down: " + String.join(", ", down));
      }
      notes.addAll(obstacles);
      return LINE.formatted(
              name,
              active == 0 ? "?" : active,
              accepted == 0 ? "?" : accepted,
              String.join("; ", notes))
          .strip();
    }
  }

  static UpgradeSurvey of(Operator operator) throws InterruptedException {
    Map<String, List<String>> nodesBySite = new LinkedHashMap<>();
    List<JsonNode> statuses = new ArrayList<>();
    for (ClusterFile.Site site : operator.clusterFile().sites()) {
      nodesBySite.put(site.name(), site.members().stream().map(site.nodeNames()::get).toList());
      statuses.addAll(operator.callEach(site.name(), "GET", "/v1/status"));
    }
    statuses.forEach(status -> Operator.fenced(status).forEach(nodesBySite::remove));
    statuses.removeIf(status -> !nodesBySite.containsKey(status.path("site").asText()));
    if (statuses.stream().anyMatch(status -> !status.has("protocol"))) {
      throw new IllegalArgumentException(
          "some nodes run a release older than 1.0, which cannot be upgraded while it serves; see docs/migrating.md");
    }
    Map<String, List<JsonNode>> bySite =
        statuses.stream().collect(groupingBy(status -> status.path("site").asText()));
    int target = highest(statuses, "newest");
    List<Site> sites = new ArrayList<>();
    nodesBySite.forEach(
        (name, nodes) ->
            sites.add(site(name, nodes, bySite.getOrDefault(name, List.of()), target)));
    return new UpgradeSurvey(target, sites);
  }

  private static Site site(String name, List<String> nodes, List<JsonNode> statuses, int target) {
    List<String> older = new ArrayList<>();
    List<String> down = new ArrayList<>(nodes);
    for (JsonNode status : statuses) {
      down.remove(status.path("name").asText());
      if (version(status, "newest") < target) {
        older.add(status.path("name").asText());
      }
    }
    List<String> obstacles =
        statuses.stream()
            .flatMap(status -> status.path("alarms").valueStream())
            .map(JsonNode::asText)
            .filter(alarm -> alarm.startsWith(VersionAcceptance.OLD_HOLDS))
            .toList();
    return new Site(
        name, highest(statuses, "active"), highest(statuses, "accepted"), older, down, obstacles);
  }

  private static int highest(List<JsonNode> statuses, String kind) {
    return statuses.stream().mapToInt(status -> version(status, kind)).max().orElse(0);
  }

  private static int version(JsonNode status, String kind) {
    return status.path("protocol").path(kind).asInt();
  }

  State state() {
    if (target > 0 && sites.stream().allMatch(site -> site.active >= target)) {
      return State.COMPLETE;
    }
    if (sites.stream().anyMatch(site -> site.accepted >= target)
        && sites.stream().anyMatch(site -> site.active > 0 && site.active < target)) {
      return State.FINALIZING;
    }
    return sites.stream().allMatch(site -> site.allNodesKnowTheTarget() && site.obstacles.isEmpty())
        ? State.READY
        : State.BLOCKED;
  }

  boolean mayFinalize() {
    return state() == State.READY || state() == State.FINALIZING;
  }

  List<String> sitesReadyToAccept() {
    return sites.stream()
        .filter(site -> site.accepted < target && site.allNodesKnowTheTarget())
        .map(Site::name)
        .toList();
  }

  String describe() {
    String verdict =
        switch (state()) {
          case COMPLETE ->
              "Every site follows version "
                  + target
                  + " of the protocol, and no node that answers knows a newer one.";
          case READY ->
              "Every node knows version "
                  + target
                  + " of the protocol, and can still go back. To move to it, run: escrow upgrade --finalize";
          case BLOCKED ->
              "Nothing can be finalized yet. Start, upgrade or retire the nodes that are listed, and close any such holds.";
          case FINALIZING ->
              "The upgrade to version "
                  + target
                  + " is final. It ends by itself once every site has accepted it and has reached the others.";
        };
    String heading = LINE.formatted("SITE", "ACTIVE", "ACCEPTED", "NOTES");
    return sites.stream()
        .map(Site::describe)
        .collect(joining("\n", heading + "\n", "\n" + verdict));
  }
}
