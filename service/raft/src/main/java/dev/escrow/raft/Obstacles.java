package dev.escrow.raft;

import dev.escrow.raft.model.Listing;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Membership;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.ReplicatedLog.Obstacle;
import dev.escrow.raft.model.ReplicatedLog.Restriction;
import dev.escrow.raft.recovery.Recovery;
import dev.escrow.raft.recovery.Rivals;
import dev.escrow.raft.replication.Following;
import dev.escrow.raft.replication.Leadership;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Explains a wait to the operator, once it has lasted too long to be an ordinary one. */
final class Obstacles {
  private static final int EXPLAIN_WAIT_AFTER_TICKS = 400;

  /** Any other site that is in reach has vouched for this one by then. */
  private static final int EXPLAIN_DOUBT_AFTER_TICKS = 60;

  private final Replica replica;
  private final Recovery recovery;
  private final Rivals rivals;
  private final Following following;
  private long waitingTicks;

  Obstacles(Replica replica, Recovery recovery, Rivals rivals, Following following) {
    this.replica = replica;
    this.recovery = recovery;
    this.rivals = rivals;
    this.following = following;
  }

  void tick(boolean hasLeader) {
    boolean waits = !hasLeader && !recovery.proven() && recovery.restriction() == Restriction.NONE;
    waitingTicks = waits ? waitingTicks + 1 : 0;
  }

  /** What keeps this node from being ready. */
  Optional<Obstacle> toReadiness(boolean loading) {
    if (following.cutFromLeader() && !recovery.yields()) {
      return Optional.of(new Obstacle.BrokenLink());
    }
    if (recovery.yields() && rivals.ownRivalIsCertain()) {
      return Optional.of(new Obstacle.Rival());
    }
    int quietTicks = recovery.awaitsWord() ? EXPLAIN_DOUBT_AFTER_TICKS : EXPLAIN_WAIT_AFTER_TICKS;
    return loading || waitingTicks < quietTicks ? Optional.empty() : recovery.obstacle();
  }

  /** What keeps a ready node's site from moving to the members that its file lists. */
  Optional<Obstacle> toChange(Listing file, @Nullable Leadership leadership) {
    Membership membership = replica.membership();
    if (membership.isOutgrownBy(file)) {
      return Optional.of(new Obstacle.Outgrown(membership.founders().nodes()));
    }
    if (membership.isShrunkTooFarBy(file)) {
      return Optional.of(new Obstacle.TooFew());
    }
    Members displaced = membership.displacedBy(file);
    if (displaced.size() > 0) {
      return Optional.of(new Obstacle.Displaced(displaced.nodes()));
    }
    Members unrecorded = membership.unrecordedReturns(file);
    if (unrecorded.size() > 0 || membership.returns() > file.returned().size()) {
      return Optional.of(new Obstacle.UnrecordedReturns(unrecorded.nodes()));
    }
    List<Integer> awaited =
        leadership == null ? List.of() : leadership.sitesAwaitedFor(EXPLAIN_WAIT_AFTER_TICKS);
    return awaited.isEmpty() ? Optional.empty() : Optional.of(new Obstacle.Unannounced(awaited));
  }
}
