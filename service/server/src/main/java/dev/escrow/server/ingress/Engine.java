package dev.escrow.server.ingress;

import dev.escrow.node.AdminApi;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.status.NodeStatus;
import dev.escrow.raft.model.ReplicatedLog;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a server needs of the node inside it, whatever parts that runs. All but {@link #parts} and
 * {@link #close} runs on the site's loop.
 */
public interface Engine {
  /**
   * How the node stands.
   *
   * @param status what holds for all the parts together. Its leader is that of the site's log
   * @param parts the status of each part
   * @param runs the parts that it has a ledger of
   * @param unheard see {@link View}
   * @param fenced the sites that every part has fenced, whether or not it runs that part
   * @param newestEntry when the newest entry of its log was made, to the second. Null if none
   * @param lookupHorizonSeconds see {@link LookupHorizon}
   * @param stalledNanos how long a part's loop has been keeping its status back
   */
  record Report(
      NodeStatus status,
      List<NodeStatus> parts,
      List<Integer> runs,
      List<Integer> unheard,
      List<String> fenced,
      boolean leads,
      @Nullable Instant newestEntry,
      long lookupHorizonSeconds,
      long stalledNanos) {}

  List<Part> parts();

  /**
   * @param onNews runs soon after each change of a leader
   * @param onVersion is told each version of the protocol that the site activates, on any loop,
   *     before anything is saved in it
   */
  void start(Runnable onNews, IntConsumer onVersion);

  Report report();

  void reconfigure(Cluster cluster);

  void restrict(ReplicatedLog.Restriction restriction);

  /** See {@link ReplicatedLog#highestMember}. */
  int highestMember();

  /** See {@link AdminApi#declareLost}. */
  Optional<String> declareLost(int node);

  /** See {@link AdminApi#confirmMembers}. */
  Optional<String> confirmMembers(Set<Integer> members);

  /** Gives up every lead that the node has. */
  void handOver(Runnable done);

  /** Ends any loops of its own. */
  default void close() {}
}
