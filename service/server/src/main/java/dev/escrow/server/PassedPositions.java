package dev.escrow.server;

import static dev.escrow.node.config.Cluster.MAX_NODES_PER_SITE;

import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.raft.model.ReplicatedLog.Progress;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.NodeList;
import dev.escrow.server.config.SetupException;

/**
 * When a running node may take up a file in which {@linkplain NodeList positions pass on}. Peers
 * refuse a position's earlier holder at once, so one that is still a member would be a lost disk.
 */
final class PassedPositions {
  private PassedPositions() {}

  /**
   * @param lastPlace the last place in the site's list that its log or this node has taken up
   */
  static void check(ClusterFile edited, int site, int version, Progress log, int lastPlace) {
    if (version < ProtocolVersion.THIRD
        && edited.sites().stream().anyMatch(each -> each.nodes().size() > MAX_NODES_PER_SITE)) {
      throw new SetupException(
          "a site can list over %d nodes only from version %d of the protocol; finish the upgrade first"
              .formatted(MAX_NODES_PER_SITE, ProtocolVersion.THIRD));
    }
    NodeList nodes = edited.sites().get(site).nodeList();
    for (int place = Math.max(MAX_NODES_PER_SITE, lastPlace + 1); place < nodes.size(); place++) {
      int position = nodes.positionAt(place);
      if (log.members().contains(position) || log.voters().contains(position)) {
        throw new SetupException(
            "%s would take position %d from a node that is still a member; retire that one in an edit of its own, and add %1$s once it has left"
                .formatted(nodes.get(place).name(), position));
      }
    }
  }
}
