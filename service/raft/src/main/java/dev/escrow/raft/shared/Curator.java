package dev.escrow.raft.shared;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Membership;
import dev.escrow.raft.vault.Coding;
import dev.escrow.raft.vault.Custody;
import dev.escrow.raft.vault.Deed;
import dev.escrow.raft.vault.Deed.Commission;
import dev.escrow.raft.vault.Deed.Seal;
import dev.escrow.raft.vault.Slack;
import dev.escrow.raft.vault.Stock.Progress;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for a sequencer, when one part's checkpoint is spread, by whom and with what k, and
 * seals it. Only the count before a seal bears on safety. The rest are guesses.
 *
 * <p>A spread is due when the team alone cannot hold the floor and the log has grown, when a node
 * lacks its fragments, and when a change of members or of the team waits for it.
 */
final class Curator {
  /** A spread codes every file that is new since the last, so rarer ones skip more of them. */
  private static final int INTERVALS_PER_SPREAD = 4;

  /** A keeper's report may come before those of the nodes that it has served. */
  private static final long REPORTS_NANOS = MILLISECONDS.toNanos(150);

  private static final long BLOCKED_NANOS = SECONDS.toNanos(1);
  private static final long LONGEST_REST_NANOS = MINUTES.toNanos(1);

  // Another keeper would have to code all of its own files, so the last one is waited for a while.
  private static final long LEAST_PATIENCE_NANOS = SECONDS.toNanos(1);
  private static final long MOST_PATIENCE_NANOS = MINUTES.toNanos(5);
  private static final long PATIENCE_NANOS_PER_BYTE = 10;
  private static final int FAILURES_PER_KEEPER = 2;

  /**
   * @param live the members and newcomers that are {@linkplain Roll#isAtWork at work}, one bit each
   * @param team those, silent or not, whose copies of the part count
   * @param staying those of them that are not about to give the part up
   * @param floor the highest in the log
   */
  record Site(
      Membership membership,
      long live,
      long team,
      long staying,
      long floor,
      boolean isTight,
      IntUnaryOperator duties,
      long nowNanos) {
    Members members() {
      return membership.members();
    }

    /** With the newcomers that have yet to be started. */
    long expected() {
      return live | (membership.goal().bits() & ~members().bits());
    }
  }

  /** A change of members that has had to wait. */
  private record Blocked(Members next, long lost, long untilNanos) {}

  private final int part;
  private final Roll roll;
  private final FoldedLog folded;
  private @Nullable Blocked blocked;
  private long number = -1;

  /** When the keeper was last at work, or the commission was new. */
  private long workedNanos;

  /** When the keeper was last fit to be commissioned. */
  private long fitNanos;

  private long restNanos = REPORTS_NANOS;
  private int failures;
  private boolean holdsFloorBack;

  /** The nodes that lacked their fragments at the last commission. */
  private long awaited;

  Curator(int part, Roll roll, FoldedLog folded) {
    this.part = part;
    this.roll = roll;
    this.folded = folded;
  }

  void blocks(Members next, long lost, long nowNanos) {
    blocked = new Blocked(next, lost, nowNanos + BLOCKED_NANOS);
  }

  /**
   * Whether whole copies should not raise the floor just now. They are about to be too few, and the
   * seal that is to replace them would never catch up with them.
   */
  boolean holdsFloorBack() {
    return holdsFloorBack;
  }

  Optional<Deed> next(Custody custody, Site site) {
    long now = site.nowNanos;
    if (blocked != null && now - blocked.untilNanos >= 0) {
      blocked = null;
    }
    holdsFloorBack = isNeeded(site);
    if (custody.seal() == null && !isNeeded(site)) {
      return custody.isOpen()
          ? Optional.of(Commission.none(part, custody.number() + 1))
          : Optional.empty();
    }
    Commission last = custody.commission();
    boolean isFit = last.targets() != 0 && mayKeep(last.keeper(), site);
    Progress progress = roll.stock(last.keeper()).progressOf(last).orElse(null);
    Seal draft = progress == null ? null : progress.draft();
    if (draft != null
        && custody.counts(draft, site.floor)
        && Slack.survivors(roll.holders(draft), site.members()) >= draft.freshK()) {
      failures = 0;
      return Optional.of(draft);
    }
    boolean isWorking = isFit && progress != null && !progress.isOver();
    fitNanos = isFit || number != custody.number() ? now : fitNanos;
    workedNanos = isWorking || number != custody.number() ? now : workedNanos;
    number = custody.number();
    boolean isAwaited =
        isFit
            ? custody.isOpen() && progress == null && now - workedNanos < patienceNanos(custody)
            : custody.isKeptBy(last.keeper())
                && (site.team >> last.keeper() & 1) != 0
                && now - fitNanos < patienceNanos(custody);
    if (isWorking || isAwaited || now - workedNanos < REPORTS_NANOS) {
      return Optional.empty();
    }
    Optional<Deed> next = commissionIfDue(custody, draft, site);
    holdsFloorBack &= next.isPresent() || (!custody.isOpen() && custody.seal() != null);
    return next;
  }

  private boolean isNeeded(Site site) {
    long copies = site.staying & site.live;
    return Slack.survivors(copies, site.members()) < 1
        || (blocked != null && Slack.survivors(copies | blocked.lost, blocked.next) < 1);
  }

  private boolean mayKeep(int node, Site site) {
    return ((site.team & site.live) >> node & 1) != 0 && roll.saved(node, part) > 0;
  }

  private static long patienceNanos(Custody custody) {
    long bytes = custody.seal() == null ? 0 : custody.seal().bytes();
    return Math.clamp(bytes * PATIENCE_NANOS_PER_BYTE, LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS);
  }

  private Optional<Deed> commissionIfDue(Custody custody, @Nullable Seal draft, Site site) {
    Seal seal = custody.seal();
    boolean hasFailed = custody.isOpen();
    long lacking = seal == null ? 0 : site.live & ~roll.holders(seal);
    int maxK = maxK(site);
    boolean holdsUpChange =
        seal == null
            ? blocked != null || (site.floor > 0 && site.staying != site.team)
            : seal.maxK() > maxK;
    boolean isUnfinished = hasFailed || lacking != 0 || holdsUpChange;
    awaited &= lacking;
    if (!isUnfinished || (!hasFailed && lacking != awaited)) {
      restNanos = REPORTS_NANOS;
    }
    boolean hasRested = site.nowNanos - workedNanos >= restNanos;
    int keeper = keeper(custody, site);
    long leastIndex = custody.leastIndex(site.floor);
    if (keeper < 0
        || Slack.survivors(site.live, site.members()) < 1
        || !((isUnfinished && hasRested) || (!hasFailed && hasGrown(leastIndex, keeper, site)))) {
      return Optional.empty();
    }
    failures = hasFailed && custody.isKeptBy(keeper) ? failures + 1 : 0;
    restNanos = Math.min(2 * restNanos, hasFailed ? patienceNanos(custody) : LONGEST_REST_NANOS);
    awaited = lacking;
    // Nodes that the last spread did not reach may be out of the keeper's reach, or of room.
    long unserved =
        failures > 0 && draft != null ? custody.commission().targets() & ~roll.holders(draft) : 0;
    long served = site.live & ~unserved;
    int k =
        Math.min(
            Slack.kFor(
                Slack.survivors(served, site.members()) < 1 ? site.live : served, site.members()),
            Slack.kFor(site.expected(), site.membership.goal()));
    return Optional.of(
        new Commission(
            part, custody.number() + 1, keeper, site.live, leastIndex, Math.min(k, maxK), maxK));
  }

  /** Old files keep their k, however many nodes are down, unless the members are to change. */
  private int maxK(Site site) {
    if (blocked == null) {
      return Coding.MAX_K;
    }
    int k = Slack.survivors(site.expected(), blocked.next, blocked.lost, site.membership.goal());
    return Math.clamp(k, 1, Coding.MAX_K);
  }

  private boolean hasGrown(long sealedIndex, int keeper, Site site) {
    return isNeeded(site)
        && folded.hasMarkWithin(sealedIndex, roll.saved(keeper, part))
        && (site.isTight || folded.intervalsAfter(sealedIndex) >= INTERVALS_PER_SPREAD);
  }

  /** The last one, unless it is unfit or keeps failing. Returns -1 if no node can be. */
  private int keeper(Custody custody, Site site) {
    boolean shunsLast = custody.isOpen() && failures + 1 >= FAILURES_PER_KEEPER;
    int last = custody.commission().keeper();
    Comparator<Integer> order =
        shunsLast
            ? Comparator.comparingInt(node -> Math.floorMod(node - last - 1, Long.SIZE))
            : Comparator.comparing((Integer node) -> !custody.isKeptBy(node))
                .thenComparing(node -> !site.membership.goal().contains(node))
                .thenComparing(node -> (site.staying >> node & 1) == 0)
                .thenComparingInt(site.duties::applyAsInt);
    return Members.ofBits(site.team).where(node -> mayKeep(node, site)).nodes().stream()
        .min(order)
        .orElse(-1);
  }
}
