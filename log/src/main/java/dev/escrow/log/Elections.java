package dev.escrow.log;

import dev.escrow.log.Message.Canvass;
import dev.escrow.log.Message.Poll;
import dev.escrow.log.Message.TakeOver;
import dev.escrow.log.Message.Vote;
import java.util.random.RandomGenerator;

/**
 * When this node stands for election, and which requests for votes reach {@link Consensus}.
 *
 * <p>Time is counted in ticks, and a stall of this node's own loop counts as one. So a node that
 * wakes reads its messages before it judges anybody silent.
 */
final class Elections {
  static final int SILENCE_TICKS = 10;

  /**
   * A new leader meets every caller's retry at once, in code that it has not yet run. If that has
   * just cost one leader its place, the next is given more patience while it settles in.
   */
  private static final int SETTLING_IN_TICKS = 80;

  private static final int SETTLING_IN_PATIENCE_TICKS = 30;
  private static final int BRIEF_REIGN_TICKS = 32;

  /**
   * One that still falls this silent meanwhile is overworked, as any successor would be, so the
   * patience lasts.
   */
  private static final int NEAR_MISS_TICKS = 6;

  private static final int OVERWORKED_TICKS = 200;
  private static final int JITTER_TICKS = 6;
  private static final int RETRY_TICKS = 3;
  private static final int MAX_DOUBLINGS = 4;

  private final Peers peers;
  private final Replica replica;
  private final Syncer syncer;
  private final Admission admission;
  private final Consensus consensus;
  private final RandomGenerator random;
  private int patienceTicks;
  private int jitterTicks;
  private int lastLeadersTerm;
  private long reignTicks = BRIEF_REIGN_TICKS;
  private long heardAtReignTick;
  private int settlingInTicks;

  Elections(
      Peers peers,
      Replica replica,
      Syncer syncer,
      Admission admission,
      Consensus consensus,
      RandomGenerator random) {
    this.peers = peers;
    this.replica = replica;
    this.syncer = syncer;
    this.admission = admission;
    this.consensus = consensus;
    this.random = random;
    jitterTicks = random.nextInt(JITTER_TICKS);
  }

  /** There is a leader, which may be this node. */
  void heardLeader() {
    if (lastLeadersTerm != replica.term()) {
      settlingInTicks =
          Math.max(settlingInTicks, reignTicks < BRIEF_REIGN_TICKS ? SETTLING_IN_TICKS : 0);
      reignTicks = 0;
    } else if (settlingInTicks > 0 && reignTicks - heardAtReignTick >= NEAR_MISS_TICKS) {
      settlingInTicks = OVERWORKED_TICKS;
    }
    heardAtReignTick = reignTicks;
    patienceTicks =
        SILENCE_TICKS + jitterTicks + (settlingInTicks > 0 ? SETTLING_IN_PATIENCE_TICKS : 0);
    lastLeadersTerm = replica.term();
  }

  void tick() {
    reignTicks++;
    settlingInTicks = Math.max(0, settlingInTicks - 1);
    if (!mayStand()) {
      patienceTicks = Math.max(patienceTicks - 1, jitterTicks);
    } else if (--patienceTicks <= 0) {
      awaitOutcome();
      consensus.campaign();
      peers.sendAll(replica.members().nodes(), consensus.canvass(Poll.STRAW, admission.run()));
    }
  }

  void consider(int candidate, Canvass canvass) {
    if (!admission.mayVoteFor(canvass.last())) {
      return;
    }
    Vote vote = consensus.consider(candidate, canvass);
    if (canvass.poll() == Poll.STRAW) {
      peers.send(candidate, vote);
    } else {
      syncer.onceSynced(() -> peers.send(candidate, vote));
    }
    if (vote.granted()) {
      awaitOutcome();
    }
  }

  void count(int voter, Vote vote) {
    if (vote.run() != admission.run() || !mayStand()) {
      return;
    }
    if (vote.poll() == Poll.STRAW && !vote.granted() && vote.term() > replica.term() + 1) {
      // MicroRaft learns no term from a straw poll, so the best log could be refused for ever.
      consensus.standDown(vote.term());
    } else if (consensus.count(voter, vote)) {
      stand(Poll.ELECTION);
    }
  }

  void takeOver(int leader, TakeOver takeOver) {
    if (mayStand() && consensus.takeOver(leader, takeOver)) {
      stand(Poll.SUCCESSION);
    }
  }

  private boolean mayStand() {
    return admission.proven() && replica.members().contains(peers.self());
  }

  private void stand(Poll poll) {
    Canvass canvass = consensus.canvass(poll, admission.run());
    awaitOutcome();
    syncer.onceSynced(() -> peers.sendAll(replica.members().nodes(), canvass));
  }

  /** Each term that ends without a leader doubles the wait, since slow disks may be the cause. */
  private void awaitOutcome() {
    if (lastLeadersTerm == 0) {
      lastLeadersTerm = replica.term();
    }
    int doublings = Math.clamp(replica.term() - lastLeadersTerm - 1L, 0, MAX_DOUBLINGS);
    jitterTicks = random.nextInt(JITTER_TICKS);
    patienceTicks = Math.max(patienceTicks, (RETRY_TICKS + jitterTicks) << doublings);
  }
}
