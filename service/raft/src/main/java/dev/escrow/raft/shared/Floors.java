package dev.escrow.raft.shared;

import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.shared.Item.Floor;
import dev.escrow.raft.shared.Item.OfVault;
import dev.escrow.raft.vault.Custody;
import dev.escrow.raft.vault.Deed;
import dev.escrow.raft.vault.Deed.Seal;
import dev.escrow.raft.vault.Slack;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A sequencer's care for the floor: every part has a checkpoint at or beyond it that outlives the
 * loss of any half of the members. That is the part's seal, or else whole copies on a majority.
 * Rules 16 and 19 of journal/shared-log.md, and 1 and 5 of journal/the-vault.md.
 */
final class Floors {
  private static final Logger LOG = LoggerFactory.getLogger(Floors.class);
  private static final int WANT_CHECKPOINTS_TICKS = 40;

  private final Replica replica;
  private final FoldedLog folded;
  private final Roll roll;
  private final Proposals proposals;
  private final List<Curator> curators;

  /** By part, the nodes that are in its team, but may already be deleting their copies. */
  private final long[] spared;

  private Teams teams;

  /** The highest floor in the log, committed or not. */
  private long floor;

  /** By part, the entry of its last deed. Nothing more is decided until that has been applied. */
  private final long[] deedIndexes;

  private long ticks;
  private long wantsCheckpointsUntilTick;

  Floors(Replica replica, FoldedLog folded, Roll roll, Proposals proposals, Teams teams) {
    this.replica = replica;
    this.folded = folded;
    this.roll = roll;
    this.proposals = proposals;
    this.teams = teams;
    int parts = teams.byPart().size();
    floor = folded.fold().floor();
    spared = new long[parts];
    deedIndexes = new long[parts];
    curators = IntStream.range(0, parts).mapToObj(part -> new Curator(part, roll, folded)).toList();
  }

  void setTeams(Teams next) {
    teams = next;
    for (int part = 0; part < spared.length; part++) {
      spared[part] = teams.among(Members.ofBits(spared[part]), part).bits();
    }
  }

  /**
   * @param isTight whether the disks have little room for more log
   * @param duties how much other work a node has
   */
  void tick(boolean isTight, IntUnaryOperator duties, long nowNanos) {
    ticks++;
    raise();
    // One part is looked at in each tick.
    int part = (int) (ticks % curators.size());
    if (roll.isAcquainted(nowNanos) && isSettled(part)) {
      Members goal = replica.membership().goal();
      Members all = replica.members().and(goal);
      Members team = all.where(node -> keepsCopy(node, part));
      var site =
          new Curator.Site(
              replica.membership(),
              all.where(node -> roll.isAtWork(node, nowNanos)).bits(),
              team.bits(),
              // Rule 19 already keeps those that are leaving the site.
              team.where(node -> teams.stays(node, part) || !goal.contains(node)).bits(),
              floor,
              isTight,
              node -> duties.applyAsInt(node) + Long.bitCount(keptBy(node)),
              nowNanos);
      curators
          .get(part)
          .next(custody(part), site)
          .filter(deed -> proposals.tryAtOnce(new OfVault(deed)))
          .ifPresent(this::logged);
    }
  }

  private void logged(Deed deed) {
    deedIndexes[deed.part()] = replica.lastIndex();
    if (deed instanceof Seal seal) {
      LOG.info(
          "Part {} is sealed in the vault at entry {}, with {} bytes; any {} nodes rebuild its new files",
          seal.part(),
          seal.index(),
          seal.bytes(),
          seal.freshK());
    }
  }

  /** A floor that would let no log be trimmed is not worth an entry. */
  private void raise() {
    if (folded.hasMarkAfter(floor)) {
      long saved = parts().mapToLong(this::savedIndex).min().orElseThrow();
      if (folded.hasMarkWithin(floor, saved) && proposals.tryAtOnce(new Floor(saved))) {
        floor = saved;
      }
    }
  }

  private long savedIndex(int part) {
    Seal seal = custody(part).seal();
    long copied =
        curators.get(part).holdsFloorBack()
            ? floor
            : roll.savedByAMajority(replica.members(), part, node -> keepsCopy(node, part));
    return seal == null ? copied : Math.max(copied, seal.index());
  }

  /** Whether the members may become these. If not, it sets about making that possible. */
  boolean outlasts(Members next, long nowNanos) {
    Members goal = replica.membership().goal();
    long lost = next.where(node -> !goal.contains(node) && roll.isSilent(node, nowNanos)).bits();
    boolean outlasts = true;
    for (int part = 0; part < curators.size(); part++) {
      if (!isSettled(part)) {
        outlasts = false;
      } else if (!outlasts(part, next, lost, next.and(goal))) {
        outlasts = false;
        curators.get(part).blocks(next, lost, nowNanos);
        wantsCheckpointsUntilTick = ticks + WANT_CHECKPOINTS_TICKS;
      }
    }
    return outlasts;
  }

  /** A seal is counted even if there are copies too, since the next seal inherits from it. */
  private boolean outlasts(int part, Members next, long lost, Members nodes) {
    Seal seal = custody(part).seal();
    long holders = seal == null ? copies(nodes, part) : roll.holders(seal);
    return Slack.survivors(holders, next, lost, replica.membership().goal())
        >= (seal == null ? 1 : seal.maxK());
  }

  /** Whether the node may delete its copy of the part. If so, that copy never counts again. */
  boolean spare(int part, int node) {
    Members members = replica.members();
    if (custody(part).seal() == null
        && Slack.survivors(copies(members, part) & ~(1L << node), members) < 1) {
      return false;
    }
    spared[part] |= 1L << node;
    return true;
  }

  /** The parts whose keeper the node is, one bit each. */
  long keptBy(int node) {
    return parts().filter(part -> custody(part).isKeptBy(node)).mapToLong(it -> 1L << it).sum();
  }

  /** Whether every node whose checkpoint is below the floor should save one. */
  boolean wantsCheckpoints() {
    return ticks < wantsCheckpointsUntilTick;
  }

  /** Until the log is first trimmed, the log itself is every node's copy. */
  private long copies(Members nodes, int part) {
    return nodes
        .where(node -> floor == 0 || (keepsCopy(node, part) && roll.saved(node, part) >= floor))
        .bits();
  }

  private boolean keepsCopy(int node, int part) {
    return teams.runs(node, part) && (spared[part] >> node & 1) == 0;
  }

  /** As it will be once the floor has been applied. */
  private Custody custody(int part) {
    return folded.fold().custody(part).afterFloor(floor);
  }

  private boolean isSettled(int part) {
    return replica.committed().index() >= deedIndexes[part];
  }

  private IntStream parts() {
    return IntStream.range(0, curators.size());
  }
}
