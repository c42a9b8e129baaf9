package dev.escrow.world;

import dev.escrow.host.NodeId;

/** A node's task threw. A test that expected it may kill that machine and run on. */
public final class NodeFailedException extends RuntimeException {
  private final NodeId node;

  NodeFailedException(NodeId node, long atNanos, RuntimeException cause) {
    super("%s failed at %.6f s: %s".formatted(node, atNanos / 1e9, cause), cause);
    this.node = node;
  }

  public NodeId node() {
    return node;
  }
}
