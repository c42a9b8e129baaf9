package dev.escrow.server.door;

import dev.escrow.node.NodeStatus;
import dev.escrow.server.config.ClusterFile;
import java.util.List;
import java.util.SortedMap;

/**
 * A node as it was a moment ago, for threads other than its loop.
 *
 * @param file the latest edition that it has taken up
 * @param ready whether callers should come here: it has caught up, has had a leader lately, and is
 *     not stuck or stopping
 * @param alarms the node's, and those of the server around it
 * @param counters likewise
 */
public record View(
    ClusterFile file,
    String site,
    String name,
    int number,
    boolean ready,
    boolean leads,
    NodeStatus status,
    List<String> alarms,
    SortedMap<String, Long> counters) {
  public ClusterFile.Site ownSite() {
    return file.sites().get(file.find(name).site());
  }

  public View unready() {
    return new View(file, site, name, number, /* ready= */ false, leads, status, alarms, counters);
  }
}
