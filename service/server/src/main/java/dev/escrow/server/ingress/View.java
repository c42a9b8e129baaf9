package dev.escrow.server.ingress;

import dev.escrow.node.status.NodeStatus;
import dev.escrow.server.config.ClusterFile;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A node as it was a moment ago, for threads other than its loop.
 *
 * @param file the latest edition that it has taken up
 * @param status what holds for all parts together
 * @param parts the status of each part
 * @param runs the parts that this node has a ledger of
 * @param unheard those of the others of which it has no news, and for which it cannot speak
 * @param alarms the node's, and those of the server around it
 * @param counters likewise
 * @param newestEntry when the newest entry of its log was made, or null if there is none
 * @param lookupHorizonSeconds see {@link LookupHorizon}
 */
public record View(
    ClusterFile file,
    String site,
    String name,
    int number,
    State state,
    boolean leads,
    NodeStatus status,
    List<NodeStatus> parts,
    List<Integer> runs,
    List<Integer> unheard,
    List<String> alarms,
    SortedMap<String, Long> counters,
    @Nullable Instant newestEntry,
    long lookupHorizonSeconds) {
  /** How the process around the node is doing. */
  public enum State {
    RUNNING,
    STOPPING,

    /** Its loop has not run for a second. */
    STALLED,

    /** Its loop has not run for a minute. */
    HUNG
  }

  /** Whether callers should come here: it is running, has caught up and has had a leader lately. */
  public boolean ready() {
    return state == State.RUNNING && status.ready();
  }

  /** The same for the callers of one part. */
  public boolean ready(int part) {
    return state == State.RUNNING && parts.get(part).ready();
  }

  /** The node that leads each part, or -1 where this one knows of none. */
  public List<Integer> primaries() {
    return parts.stream().map(NodeStatus::leader).toList();
  }

  /** The part's regular nodes, without its primary. Some may be down. */
  public List<Integer> backupsOf(int part) {
    return file.cluster().team(file.find(name).site(), part, 0).stream()
        .filter(node -> node != parts.get(part).leader())
        .toList();
  }

  /** Callers without a token read this, so it repeats no alarm. */
  public String whyUnready() {
    return name
        + " "
        + switch (state) {
          case STOPPING -> "is stopping";
          case STALLED -> "has stalled; check its processor, heap and disk";
          case HUNG -> "has done no work for a minute; check its disk, and restart it";
          case RUNNING ->
              status.readiness().predicate() + (alarms.isEmpty() ? "" : "; see its alarms");
        };
  }

  public ClusterFile.Site ownSite() {
    return file.sites().get(file.find(name).site());
  }

  public View in(State other) {
    return new View(
        file,
        site,
        name,
        number,
        other,
        leads,
        status,
        parts,
        runs,
        unheard,
        alarms,
        counters,
        newestEntry,
        lookupHorizonSeconds);
  }
}
