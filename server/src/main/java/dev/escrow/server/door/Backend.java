package dev.escrow.server.door;

import dev.escrow.api.Behind;
import dev.escrow.log.ReplicatedLog;
import dev.escrow.node.Caller;
import dev.escrow.node.Cluster;
import dev.escrow.node.Intake;
import dev.escrow.node.NodeStatus;
import dev.escrow.node.Orders;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** What a server needs of the node inside it. All but {@link #intake} runs on the node's loop. */
public interface Backend {
  /** The task is to run soon after each change of the site's leader. */
  void start(Runnable onNewLeader);

  Intake intake(Caller caller);

  Orders orders();

  void reconfigure(Cluster cluster);

  void restrict(ReplicatedLog.Restriction restriction);

  /** See {@link ReplicatedLog#highestMember}. */
  int highestMember();

  NodeStatus status();

  /** When the newest entry of this node's log was made, to the second. Null if none. */
  @Nullable Instant newestEntry();

  /** See {@link LookupHorizon}. */
  long lookupHorizonSeconds();

  boolean leads();

  /** How long calls now wait here for their turn. */
  Behind behind();

  void handOver(Runnable done);
}
