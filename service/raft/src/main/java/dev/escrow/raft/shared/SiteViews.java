package dev.escrow.raft.shared;

import static dev.escrow.raft.model.ReplicatedLog.NOBODY;

import dev.escrow.raft.RaftLog;
import dev.escrow.raft.RaftLog.Workings;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.ReplicatedLog.Restriction;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Makes a {@link SiteView} a few times a second, and at once when something important changes. */
final class SiteViews {
  /**
   * A part paces its copies only while it sees the site commit at least every tenth of a second.
   */
  private static final int EVERY_TICKS = 3;

  /**
   * That makes four short intervals. The parts save within one and a half, and a file of the log is
   * as long as one, so a site that waits for this is never waiting for more log.
   */
  private static final int TRIMMED_LOGS_PER_INTERVAL = 2;

  private final RaftLog log;
  private final Workings raft;
  private final FoldedLog folded;
  private final CommittedLog committed;
  private final long trimmedBytes;
  private @Nullable SiteView last;
  private int ticksLeft;

  SiteViews(RaftLog log, FoldedLog folded, CommittedLog committed, RaftLog.Settings settings) {
    this.log = log;
    this.folded = folded;
    this.committed = committed;
    raft = log.workings();
    trimmedBytes = settings.checkpointBytes() / TRIMMED_LOGS_PER_INTERVAL;
  }

  void refreshSoon() {
    ticksLeft = 0;
  }

  Optional<SiteView> tick(Teams teams) {
    if (--ticksLeft > 0
        && last != null
        && last.ready() == log.ready()
        && last.suspended() == isSuspended()
        && last.space().shortOfDisk() == log.shortOfDisk()
        && last.membership().equals(raft.replica().membership())) {
      return Optional.empty();
    }
    ticksLeft = EVERY_TICKS;
    last =
        new SiteView(
            log.ready(),
            isSuspended(),
            log.joinedWorkingSite(),
            committed.end(),
            Math.min(committed.end().index(), raft.replica().syncedIndex()),
            committed.lineage(),
            Math.max(folded.fold().floor(), raft.checkpoints().latestIndex()),
            raft.replica().membership(),
            teams,
            leaders(teams.byPart().size()),
            log.highestMember(),
            log.departed(),
            Members.ofBits(~raft.replica().members().bits()).where(log::hasLeft).bits(),
            log.obstacle(),
            log.progress(),
            space(),
            uncommitted(teams.byPart().size()));
    return Optional.of(last);
  }

  private long leaders(int parts) {
    long leaders = bitOf(log.leader());
    for (int part = 0; part < parts; part++) {
      leaders |= bitOf(folded.fold().part(part).primary().node());
    }
    return leaders;
  }

  private static long bitOf(int node) {
    return node == NOBODY ? 0 : 1L << node;
  }

  private boolean isSuspended() {
    return raft.recovery().restriction() == Restriction.SUSPENDED;
  }

  private SiteView.Space space() {
    return new SiteView.Space(
        log.marginBytes(),
        log.bytesUntilLow(),
        raft.syncer().freeMargins(),
        log.syncNanos(),
        log.shortOfDisk(),
        raft.checkpoints().keepsLogShort(),
        raft.segments().bytesAfter(raft.checkpoints().latestIndex()) <= trimmedBytes);
  }

  private Map<Integer, byte[]> uncommitted(int parts) {
    Map<Integer, byte[]> byPart = new TreeMap<>();
    if (!log.ready() && log.newestUnapplied().isPresent()) {
      for (int part = 0; part < parts; part++) {
        int of = part;
        committed.newestUncommitted(folded.fold().part(part)).ifPresent(it -> byPart.put(of, it));
      }
    }
    return byPart;
  }
}
