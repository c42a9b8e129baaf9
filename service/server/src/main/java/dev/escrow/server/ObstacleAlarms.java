package dev.escrow.server;

import static java.util.stream.Collectors.joining;

import dev.escrow.raft.model.ReplicatedLog.Obstacle;
import dev.escrow.server.config.ClusterFile;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Words the log's obstacles for an operator, with names in place of numbers.
 *
 * @param newestEntry when the newest entry of this node's log was made, or null if it has none
 * @param started when this process started. An age is counted up to then, so that an alarm's text
 *     stays the same and is logged once
 * @param runsAnotherRelease whether the node of that number is refused for its release
 */
record ObstacleAlarms(
    ClusterFile file,
    ClusterFile.Site site,
    @Nullable Instant newestEntry,
    Instant started,
    Predicate<Integer> runsAnotherRelease) {
  String explain(Obstacle obstacle) {
    return switch (obstacle) {
      case Obstacle.Rival() ->
          "another machine runs as this node, so this one takes no part; stop the one that was replaced";
      case Obstacle.BrokenLink() ->
          "this node hears its leader but cannot exchange messages with it, so it takes no calls; mend the network between them";
      case Obstacle.Unled(int part, boolean isAhead) ->
          "no node that is up can lead part "
              + part
              + (isAhead
                  ? ", and the site's log lacks entries that this node's copy of it has"
                  : "")
              + "; start the site's other nodes on their own disks";
      case Obstacle.Objection(String reason) -> "this node cannot vote: " + reason;
      case Obstacle.Silence(List<Integer> nodes) when nodes.isEmpty() ->
          "this node cannot vote until its site has a leader; look for a full disk";
      case Obstacle.Silence(List<Integer> nodes) when nodes.stream().anyMatch(runsAnotherRelease) ->
          "this node hears no leader, and cannot vote until it hears from "
              + namesOf(nodes)
              + "; these are not lost, but run a release that cannot work with this one: "
              + namesOf(nodes.stream().filter(runsAnotherRelease).toList());
      case Obstacle.Silence(List<Integer> nodes) ->
          "this node hears no leader, and cannot vote until it hears from "
              + namesOf(nodes)
              + "; start each, or if it is gone for good, run: escrow declare-lost NODE";
      case Obstacle.Unconfirmed() ->
          "this site's machines have restarted and may be old images, so it waits until another site vouches for it;"
              + ageOfData()
              + " if the site has served since then, this is a restored copy, and starting it lets units be spent twice;"
              + " otherwise, if no site can vouch, run this with the newest cluster file, never with a node's own copy: escrow confirm-nodes "
              + site.name();
      case Obstacle.Unfounded() ->
          "none of this site's nodes has any data, so it waits to be founded; if it has ever served, start the nodes that have its data instead;"
              + " if it is new, run this with the newest cluster file, never with a node's own copy: escrow confirm-nodes "
              + site.name();
      case Obstacle.Emptied(List<Integer> nodes) ->
          "this site waits, because most of its nodes came back without their data, and the rest may lack its last sales: "
              + namesOf(nodes)
              + "; restart those on their own disks, and look for a volume that is not mounted;"
              + ageOfData()
              + " only if the disks are gone for good, and at the risk that units are spent twice, run: escrow confirm-nodes "
              + site.name();
      case Obstacle.Outdated() ->
          "this node does not serve, because another site knows of a change of its site's nodes that its data lacks;"
              + " keep its data folder, give it the newest cluster file, and start the nodes that the file lists";
      case Obstacle.Copied() ->
          "this node does not serve, because another site has heard another machine serve as it, and that one has newer data;"
              + " stop this one, and to move the node, stop the other before you copy its data folder";
      case Obstacle.Outgrown(List<Integer> founders) ->
          "this site does not take up the cluster file's list of nodes, since a minority of them"
              + " could found it again from old images; list fewer nodes, or also retire 1 of "
              + namesOf(founders)
              + " for good";
      case Obstacle.TooFew() ->
          "this site does not take up the cluster file's list of nodes, since it would be left with one, and a copy of that node could spend its rights again; take names out of 'retired'";
      case Obstacle.Displaced(List<Integer> positions) ->
          "this node's cluster file gives the positions of nodes that are still members to "
              + namesOf(positions)
              + "; stop those, restart this node with the earlier file, retire the members in an edit of their own, and add the new nodes once they have left";
      case Obstacle.UnrecordedReturns(List<Integer> nodes) when nodes.isEmpty() ->
          "this site does not take up the cluster file's list of nodes, since its list 'returned' has been longer;"
              + " give this node the newest file, or put the names back";
      case Obstacle.UnrecordedReturns(List<Integer> nodes) ->
          "this site does not take up the cluster file's list of nodes, since these have left it: "
              + namesOf(nodes)
              + "; name them in 'retired', or to take them back, append them to the site's list 'returned'";
      case Obstacle.Unannounced(List<Integer> sites) ->
          "this site's change of nodes waits until these sites have heard of it: "
              + sites.stream().map(this::nameOfSite).collect(joining(", "))
              + "; give them the cluster file, and mend the network between this site and them; a site that was fenced with --as-minority is waited for only until 61 minutes after its fence or this node's start";
    };
  }

  private String nameOfSite(int number) {
    return number < file.sites().size() ? file.sites().get(number).name() : "site " + number;
  }

  private String namesOf(List<Integer> nodes) {
    List<String> names = site.nodeNames();
    return nodes.stream()
        .map(node -> node < names.size() ? names.get(node) : "node " + node)
        .collect(joining(", "));
  }

  /** Only the age of the data tells an operator a restored backup from a loss of power. */
  private String ageOfData() {
    return newestEntry == null
        ? ""
        : " this node's newest entry is from %s, %s before it started;"
            .formatted(newestEntry, Ages.inWords(Duration.between(newestEntry, started)));
  }
}
