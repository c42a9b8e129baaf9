package dev.escrow.server.migrate;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.escrow.ledger.proto.NodeReport;
import dev.escrow.ledger.proto.SiteExport;
import dev.escrow.ledger.proto.SiteExport.LanePair;
import dev.escrow.raft.LogHead;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.SetupException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Chooses the replica from which each site is converted, and checks that those replicas together
 * show a cluster at rest.
 *
 * <p>A site's source is its most up-to-date log, with its uncommitted entries. An election could
 * have made that log the site's, and it holds every entry that was committed.
 */
final class Sources {
  static final String DRAIN =
      "start the old release at every site, keep callers away, wait a minute, stop it and export again";

  private static final ObjectMapper JSON = new ObjectMapper();

  private final ClusterFile file;
  private final List<NodeReport> reports;
  private final Map<Integer, NodeReport> bySite = new TreeMap<>();
  private final int fenced;

  Sources(ClusterFile file, List<NodeReport> reports) {
    this.file = file;
    this.reports = reports;
    for (NodeReport report : reports) {
      bySite.merge(
          report.getSite().getSelf(),
          report,
          (one, other) -> headOf(one).reaches(headOf(other)) ? one : other);
    }
    fenced =
        bySite.values().stream()
            .mapToInt(source -> source.getSite().getRoster().getFenced())
            .reduce(0, (some, more) -> some | more);
    for (int site = 0; site < file.sites().size(); site++) {
      if (!isFenced(site)) {
        checkReplicas(site);
      }
    }
    if (members().isEmpty()) {
      throw new SetupException(
          "every site has been fenced by another; leave the lost sites' nodes out with --without");
    }
    List<String> obstacles = new ArrayList<>();
    members().forEach(source -> obstacles.addAll(obstaclesAt(source.getSite())));
    if (!obstacles.isEmpty()) {
      throw new SetupException(
          "the cluster was not at rest (" + String.join("; ", obstacles) + "); " + DRAIN);
    }
  }

  static LogHead headOf(String json) {
    try {
      return JSON.readValue(json, LogHead.class);
    } catch (JsonProcessingException e) {
      throw new SetupException("a node's report is damaged; copy the reports again", e);
    }
  }

  private static LogHead headOf(NodeReport report) {
    return headOf(report.getLogHead());
  }

  private boolean isFenced(int site) {
    return (fenced >> site & 1) != 0;
  }

  /** The sources of the sites that are not fenced. */
  List<NodeReport> members() {
    return bySite.values().stream().filter(each -> !isFenced(each.getSite().getSelf())).toList();
  }

  /** Each site's source, as its machines will import it. */
  List<NodeReport> forManifest() {
    int lostBooks =
        members().stream()
            .mapToInt(source -> source.getSite().getLostBooks())
            .reduce(0, (some, more) -> some | more);
    List<NodeReport> sources = new ArrayList<>();
    bySite.forEach(
        (site, source) -> {
          SiteExport.Builder export = source.getSite().toBuilder().setLostBooks(lostBooks);
          if (isFenced(site)) {
            export.setFencedBy(((1 << file.sites().size()) - 1) & ~fenced);
          }
          sources.add(source.toBuilder().setSite(export).build());
        });
    return sources;
  }

  private void checkReplicas(int site) {
    ClusterFile.Site listed = file.sites().get(site);
    NodeReport source = bySite.get(site);
    if (source == null) {
      throw new SetupException(
          "no node of %s has a report here; export them, or if the site is lost, fence it with the old release first"
              .formatted(listed.name()));
    }
    LogHead best = headOf(source);
    if (best.voters().getLast() >= listed.nodes().size()) {
      throw new SetupException(
          "the cluster file lacks nodes of " + listed.name() + "; use the newest");
    }
    int voters = 0;
    for (NodeReport report : reports) {
      if (report.getSite().getSelf() == site) {
        LogHead head = headOf(report);
        if (head.forksFrom(best)) {
          throw new SetupException(
              "%s and %s have different histories; see docs/recovery.md#backups"
                  .formatted(report.getNode(), source.getNode()));
        }
        boolean votes = best.voters().contains(file.find(report.getNode()).number());
        voters += votes && head.hasEntries() ? 1 : 0;
      }
    }
    if (2 * voters <= best.voters().size()) {
      throw new SetupException(
          "only %d of the %d nodes of %s have reported data, which may lack the site's last sales; export the others"
              .formatted(voters, best.voters().size(), listed.name()));
    }
  }

  /** The members' nodes that vote or are meant to, and of which there is no report. */
  List<String> unreportedNodes() {
    List<String> names = new ArrayList<>();
    for (NodeReport source : members()) {
      ClusterFile.Site listed = file.sites().get(source.getSite().getSelf());
      Set<Integer> numbers = new TreeSet<>(listed.members());
      numbers.addAll(headOf(source).voters());
      numbers.forEach(number -> names.add(listed.nodeNames().get(number)));
    }
    reports.forEach(report -> names.remove(report.getNode()));
    return names;
  }

  private List<String> obstaclesAt(SiteExport site) {
    String name = nameOf(site.getSelf());
    int listed = ((1 << file.sites().size()) - 1) & ~fenced;
    int joined = ((1 << site.getRoster().getSize()) - 1) & ~fenced;
    if (joined != listed) {
      throw new SetupException(
          "the cluster file's sites are not those that %s knows to have joined; use the newest file, and let a new site finish joining under the old release"
              .formatted(name));
    }
    if (site.getRoster().getFenced() != fenced) {
      return List.of(name + " has not heard of every fence");
    }
    List<String> obstacles = new ArrayList<>();
    site.getObstaclesList().forEach(obstacle -> obstacles.add(name + " " + obstacle));
    for (LanePair ours : site.getLanesList()) {
      requireNonNull(bySite.get(ours.getPeer())).getSite().getLanesList().stream()
          .filter(
              theirs -> theirs.getPeer() == site.getSelf() && theirs.getLane() == ours.getLane())
          .filter(theirs -> !hasArrived(ours, theirs))
          .forEach(
              _ ->
                  obstacles.add(
                      "a message (%s) from %s to %s is on its way"
                          .formatted(ours.getLastNeededKind(), name, nameOf(ours.getPeer()))));
    }
    return obstacles;
  }

  /** Whether the receiver has all that matters of the sender's lane. */
  private boolean hasArrived(LanePair sender, LanePair receiver) {
    long received = receiver.getReceived();
    if (received < sender.getConfirmed()
        || received > sender.getSent()
        || (received == sender.getSent()
            && receiver.getReceivedChecksum() != sender.getSentChecksum())) {
      throw new SetupException(
          "the reports of %s and %s are not of the same moment; stop every node, see that each has its newest disk, and export them all again"
              .formatted(nameOf(receiver.getPeer()), nameOf(sender.getPeer())));
    }
    return received >= sender.getNeeded();
  }

  private String nameOf(int site) {
    return file.sites().get(site).name();
  }
}
