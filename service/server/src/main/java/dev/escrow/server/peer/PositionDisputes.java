package dev.escrow.server.peer;

import dev.escrow.host.NodeId;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.NodePositions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What each node of this site has last said of the order of the nodes. Where two files differ, the
 * one that most of the site has is right. Until most have spoken, neither is known to be.
 */
final class PositionDisputes {
  private final NodeId self;

  /** By the peer's number: the node that it has at another position, if any. */
  private final Map<Integer, Optional<String>> moved = new HashMap<>();

  PositionDisputes(NodeId self) {
    this.self = self;
  }

  void hear(NodeId from, NodePositions theirs, ClusterFile file) {
    moved.put(from.number(), theirs.movedIn(file));
  }

  /** Describes a dispute, unless there is none or most of the site agrees with this node. */
  Optional<String> unsettled(ClusterFile file) {
    List<Integer> members = file.sites().get(self.site()).members();
    List<Integer> heard = members.stream().filter(moved::containsKey).toList();
    List<String> disputes = heard.stream().flatMap(peer -> describe(peer, file).stream()).toList();
    int agreeing = 1 + heard.size() - disputes.size();
    return agreeing > members.size() / 2 ? Optional.empty() : disputes.stream().findFirst();
  }

  private Optional<String> describe(int peer, ClusterFile file) {
    var address = file.member(new NodeId(self.site(), peer)).peer();
    return moved
        .getOrDefault(peer, Optional.empty())
        .map(name -> "the node at %s has %s at another position".formatted(address, name));
  }
}
