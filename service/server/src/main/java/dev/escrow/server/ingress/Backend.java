package dev.escrow.server.ingress;

import dev.escrow.api.Behind;
import dev.escrow.node.AdminApi;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Intake;
import dev.escrow.node.request.SiteMoment;
import dev.escrow.node.status.NodeStatus;
import dev.escrow.raft.model.ReplicatedLog;
import java.time.Instant;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a server needs of the node inside it. All but {@link #intake} and {@link #moment} runs on
 * the node's loop.
 */
public interface Backend {
  /** The task is to run soon after each change of the site's leader. */
  void start(Runnable onNewLeader);

  /** Has the listener told of each version of the protocol that the site activates. */
  void onVersion(IntConsumer listener);

  Intake intake(Caller caller);

  SiteMoment moment();

  AdminApi orders();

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
