package dev.escrow.server.door;

import dev.escrow.api.Call;
import dev.escrow.node.Caller;
import dev.escrow.node.Cluster;
import dev.escrow.node.NodeStatus;
import dev.escrow.node.Orders;

/** What a server needs of the node inside it. All but {@link #prepare} runs on the node's loop. */
public interface Backend {
  /** The task is to run soon after each change of the site's leader. */
  void start(Runnable onNewLeader);

  /** Does what can be done for a call on any thread, and returns the rest, for the loop to run. */
  Runnable prepare(Call call, long deadlineNanos, Caller caller, long tag);

  Orders orders();

  void reconfigure(Cluster cluster);

  NodeStatus status();

  boolean leads();

  /** How long calls now wait here for their turn. */
  long behindNanos();

  void handOver(Runnable done);
}
