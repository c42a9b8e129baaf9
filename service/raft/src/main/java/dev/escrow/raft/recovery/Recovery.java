package dev.escrow.raft.recovery;

import dev.escrow.raft.model.Content;
import dev.escrow.raft.model.CrashVector;
import dev.escrow.raft.model.Lineage;
import dev.escrow.raft.model.Listing;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.model.ReplicatedLog.Restriction;
import dev.escrow.raft.snapshot.Checkpoints;
import dev.escrow.raft.wire.Message.Loss;
import dev.escrow.raft.wire.Message.Present;
import dev.escrow.raft.wire.Message.RollCall;
import dev.escrow.raft.wire.Peers;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a started node may take part in decisions. It cannot tell whether its disk is
 * current, so it may have forgotten votes and acknowledgements that others rely on. Until it is
 * <em>proven</em> it follows the log, but counts for nothing. There are two ways out.
 *
 * <ol>
 *   <li>It applies a {@link Content.Rejoin} that names this run. A majority committed that without
 *       it and after its restart, so it now holds whatever it promised before.
 *   <li>When too few are proven for that, {@linkplain Attendance enough members} answer two roll
 *       calls in a row without restarting. At some instant between the two, all the answering runs
 *       were alive together, and one of them held each committed entry and each term that still
 *       matters. The node spends its vote in the highest term heard, and takes the best log heard
 *       as its <em>floor</em>. It then counts, votes only for logs that reach the floor, and is
 *       proven when its own does. It goes on calling the roll until then, in case the owner of the
 *       floor loses its disk too.
 * </ol>
 *
 * <p>A node that does not answer may be a leader that is only paused or cut off. It may still hold
 * an acknowledgement that this node has forgotten, and commit with it later. So a roll call that
 * does without any node first has the others move to a new term, in which they refuse that leader.
 * {@code VoteCount} does the same for forgotten votes.
 *
 * <p>An earlier run may not be dead either: a machine that was replaced can come back, or was only
 * cut off. So either way in has the others save this run among their {@link CrashVector} first.
 * Every vote, acknowledgement and answer tells what its sender knows of those, and a run that any
 * of them shows to be superseded is not counted. A majority that includes the earlier run also
 * includes a node that saved this one. That node either says so, or had already passed on to this
 * run what it promises. The log and its copies carry the runs to the majorities of later members. A
 * run that learns that it is superseded begins again, and {@linkplain Rivals yields}.
 *
 * <p>A roll call also needs {@linkplain MembersProof a sign} that the site has had no later
 * members.
 *
 * <p>This is safe while fewer than half of the disks are old, empty, damaged or declared lost at
 * one time, where a node that runs on two machines counts as an old disk. It is checked in {@code
 * testing/models/rejoin.pml} and {@code testing/models/twins.pml}.
 */
public final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final int CALL_EVERY_TICKS = 3;

  /** A large site calls less often, since all of its nodes may be asking all the others at once. */
  private static final int MOST_ASKED_PER_TICK = 6;

  /** A run waits this long for every node before it does without any. */
  private static final int PATIENCE_TICKS = 20;

  /** A roll call that lacks nothing more is followed by an election within this time. */
  private static final int ELECTION_TICKS = 200;

  private static final int NO_TERM = 0;

  /** The rest of the log, as far as admission needs it. */
  public interface Listener {
    /** Whether this node leads, or has lately heard a leader. */
    boolean hasLeader();

    /** Whether this node leads, but has for a while been unable to commit. */
    boolean stalled();

    /** The node must give up any lead or candidacy, and move to this term. */
    void enterTerm(int term);

    /** The node may have voted in any term up to this one, and must not do so again. */
    void spendVotesThrough(int term);

    /** The first node to answer this process has a leader, so the site has served without it. */
    void joinedWorkingSite();

    /** The site goes on without most of its disks, so it may have lost committed entries. */
    void acceptedLoss();
  }

  private final Peers peers;
  private final Replica replica;
  private final Members founders;
  private final Checkpoints checkpoints;
  private final RandomGenerator random;
  private final Listener listener;
  private final Rivals rivals;
  private final Mark mark;
  private final KnownLoss loss;
  private final MembersProof proof;
  private final ForkCheck forks;
  private final RollAnswers answers;
  private Listing file = Listing.NONE;
  private Restriction restriction = Restriction.NONE;
  private long run;
  private boolean proven;
  private boolean caughtUp;
  private boolean hasBeenAnswered;
  private Position provenAt = Position.ORIGIN;
  private @Nullable String objection;
  private @Nullable Position floor;
  private Members lost = Members.NONE;

  /** The roll calls that were answered before this node had synced the runs that it knows. */
  private final Map<Integer, RollCall> answeredEarly = new TreeMap<>();

  /** A term above that of any leader that was elected before this run, once one is known. */
  private int newTerm;

  private int ticks;
  private int begunTick;

  /** When the roll call last got something that it had lacked. */
  private int progressTick;

  public Recovery(
      Peers peers,
      Replica replica,
      Members founders,
      Checkpoints checkpoints,
      Rivals rivals,
      Mark mark,
      KnownLoss loss,
      Vouching vouching,
      RandomGenerator random,
      Listener listener) {
    this.peers = peers;
    this.replica = replica;
    this.founders = founders;
    this.checkpoints = checkpoints;
    this.rivals = rivals;
    this.mark = mark;
    this.loss = loss;
    this.random = random;
    this.listener = listener;
    proof = new MembersProof(vouching);
    forks = new ForkCheck(replica);
    answers = new RollAnswers(random);
  }

  /** Begins a run, on a log that has just been read from disk. */
  public void begin() {
    revoke();
    callRoll();
  }

  /** The node counts for nothing until it is admitted again, as a new run. */
  public void revoke() {
    renumber();
    proven = false;
    caughtUp = false;
    floor = null;
    lost = Members.NONE;
    newTerm = NO_TERM;
    begunTick = ticks;
    proof.beginRun();
    answers.beginRun();
  }

  private void renumber() {
    mark.checkOwnRun();
    replica.learn(mark.runs());
    run = CrashVector.after(Math.max(run, replica.runs().of(peers.self())), random);
    mark.beginRun(run);
  }

  /** Takes in what a peer knows of the site's runs. */
  public void learn(CrashVector runs) {
    replica.learn(runs);
    checkOwnRun();
  }

  /** A run that does not count yet has promised nothing, and only needs a higher number. */
  public void checkOwnRun() {
    mark.checkOwnRun();
    if (!replica.runs().supersedes(peers.self(), run)) {
      return;
    }
    if (counts()) {
      LOG.warn("Another run of node {} has superseded this one", peers.self());
      revoke();
      listener.enterTerm(replica.term());
    } else {
      renumber();
    }
  }

  /** Whether this node must keep quiet, because another machine counts in its place. */
  public boolean yields() {
    return rivals.yields() && replica.runs().of(peers.self()) != run;
  }

  public void restrict(Restriction next) {
    restriction = next;
  }

  public Restriction restriction() {
    return restriction;
  }

  /** An old disk may name only some of today's members, so the roll includes these too. */
  public void want(Listing listing) {
    file = listing;
    proof.want(listing);
  }

  public long run() {
    return run;
  }

  public boolean proven() {
    if (!proven && floor != null && replica.last().reaches(floor)) {
      prove();
    }
    return proven;
  }

  private void prove() {
    LOG.info(
        "Node {} counts again, by {}",
        peers.self(),
        floor == null ? "its leader's word" : "a roll call");
    proven = true;
    provenAt = replica.last();
    forgetLossOnceSynced();
    proof.forgetConfirmation();
    mark.set();
  }

  private void forgetLossOnceSynced() {
    if (loss.get() != Loss.NONE && proven && replica.syncedLast().reaches(provenAt)) {
      loss.forget();
    }
  }

  /** Whether this node's disk, or most of its site's, are known to have lost entries. */
  public boolean knowsOfLoss() {
    return !proven && (loss.get() != Loss.NONE || attendance(recentAnswers()).mostAreBereft());
  }

  /** Whether this node's acknowledgements may count towards a majority. */
  public boolean counts() {
    return proven || floor != null;
  }

  /** Whether this run has once had all that its leader had, and so may answer callers. */
  public boolean caughtUp() {
    return caughtUp;
  }

  public void noteCaughtUp() {
    caughtUp = proven;
    if (caughtUp) {
      rivals.forgetOwnRival();
    }
  }

  public boolean mayVoteFor(Position candidatesLast) {
    return proven() || (floor != null && candidatesLast.reaches(floor));
  }

  /** Whether this node may take a leader's entries. If in doubt it asks: see {@link ForkCheck}. */
  public boolean mayFollow(int leader, int term) {
    boolean may = counts() || forks.clears(leader, term, answers.latest(), ticks);
    if (!may) {
      peers.send(leader, rollCall());
    }
    return may;
  }

  public void applied(Content.Rejoin rejoin) {
    // The log is first read before any run has begun, and entries that omit this node name none.
    boolean namesThisRun = run != 0 && rejoin.runs().of(peers.self()) == run;
    if (!proven && namesThisRun && restriction != Restriction.SUSPENDED) {
      prove();
    }
  }

  /**
   * Counts a silent node as an empty disk until this node is proven, or until that one answers.
   *
   * @return the reason if that is refused
   */
  public Optional<String> declareLost(int node) {
    if (proven()) {
      return Optional.empty();
    }
    Attendance declared = new Attendance(recentAnswers(), file.wanted(), founders, lost.with(node));
    if (declared.answers().containsKey(node)) {
      return Optional.of("it answers the roll call");
    }
    if (declared.tooManyLost()) {
      return Optional.of(
          "a majority of the site's disks would then be lost, empty or damaged, so acknowledged"
              + " redemptions could be lost too");
    }
    lost = declared.lost();
    return Optional.empty();
  }

  /**
   * Takes an operator's word that the site is meant to have these nodes. If the cluster file
   * agrees, the roll call asks every one of them, and so finds any later members. The word lapses
   * unless it is repeated, since the site may go on to change its members or to be fenced.
   *
   * @return the reason if that is refused
   */
  public Optional<String> confirm(Members members) {
    if (!members.equals(file.wanted())) {
      return Optional.of("its cluster file lists other nodes");
    }
    if (!proven) {
      proof.confirm(members);
    }
    return Optional.empty();
  }

  public void allowFounding() {
    proof.allowFounding();
  }

  /** Whether the latest roll call would have succeeded if another site had answered. */
  public boolean isHeldUpByOtherSites() {
    return !proven && restriction == Restriction.NONE && proof.verdict() == Vouching.Verdict.NONE;
  }

  /** Whether the roll call lacks only an operator's word, or one that would do in its place. */
  public boolean awaitsWord() {
    return !proven
        && proof.verdict() != Vouching.Verdict.CURRENT
        && proof.isAllThatIsLacking(attendance(recentAnswers()));
  }

  /** Why the roll call has not succeeded, for operators. */
  public Optional<ReplicatedLog.Obstacle> obstacle() {
    var nobody = new ReplicatedLog.Obstacle.Silence(List.of());
    return Optional.of(likeliestObstacle())
        .filter(obstacle -> !obstacle.equals(nobody) || ticks - progressTick >= ELECTION_TICKS);
  }

  private ReplicatedLog.Obstacle likeliestObstacle() {
    Attendance recent = attendance(recentAnswers());
    if (objection != null) {
      return new ReplicatedLog.Obstacle.Objection(objection);
    }
    Members displaced = recent.displacedBy(file);
    if (displaced.size() > 0) {
      return new ReplicatedLog.Obstacle.Displaced(displaced.nodes());
    }
    if (awaitsWord()) {
      return proof.obstacle(recent);
    }
    boolean lostAreNeeded = recent.tooManyLost() || recent.awaited().size() == 0;
    Members silent = recent.roll().where(node -> !recent.answers().containsKey(node));
    return new ReplicatedLog.Obstacle.Silence((lostAreNeeded ? silent : recent.awaited()).nodes());
  }

  public void tick() {
    int everyTicks = Math.max(CALL_EVERY_TICKS, file.wanted().size() / MOST_ASKED_PER_TICK);
    if (++ticks % everyTicks == 0 || rivals.ownRivalIsDoubtful()) {
      endRoundIfEnoughAnswered();
      callRoll();
    }
  }

  public void answer(int from, RollCall call) {
    if (yields()) {
      return;
    }
    Lineage excerpt = replica.lineage().excerptFor(call.committedIndex());
    peers.send(from, present(call.round(), rivals.hasRival(from, call.run()), excerpt));
    if (!replica.runsAreSynced()) {
      answeredEarly.put(from, call);
    }
  }

  /** Roll calls wait for the runs to be synced, so they hear of that at once. */
  public void synced() {
    forgetLossOnceSynced();
    if (!replica.runsAreSynced()) {
      return;
    }
    answeredEarly.forEach(this::answer);
    answeredEarly.clear();
    if (!proven()) {
      endRoundIfAllAnswered();
    }
  }

  public void hear(int from, Present answer) {
    if (!hasBeenAnswered && answer.hasLeader()) {
      listener.joinedWorkingSite();
    }
    hasBeenAnswered = true;
    forks.hear(from, answer.lineage());
    if (proven()
        || replica.runs().supersedes(from, answer.run())
        || rivals.hasRival(from, answer.run())) {
      return;
    }
    if (answer.hearsRival()) {
      rivals.noteOwnRival();
    }
    if (!heardLately(from)) {
      progressTick = ticks;
    }
    boolean inThisRound = answers.add(from, answer, ticks);
    // A node that starts after a declaration may have the best log, so it must learn of it too.
    lost =
        lost.and(answer.lost()).where(node -> node != peers.self() && !answers.hasAnswered(node));
    if (inThisRound) {
      endRoundIfAllAnswered();
    }
  }

  private void callRoll() {
    if (!proven()) {
      ask(thisRound().roll());
      endRoundIfAllAnswered();
    }
  }

  private void ask(Members roll) {
    peers.sendAll(roll.and(proof.strangers()).nodes(), rollCall());
  }

  private RollCall rollCall() {
    return new RollCall(answers.round(), newTerm, run, replica.runs(), replica.committed().index());
  }

  private void endRoundIfAllAnswered() {
    if (answers.countInRound() + 1 < file.wanted().size()) {
      return; // Working out the roll for each of a large site's answers would take seconds.
    }
    Attendance all = thisRound();
    if (!all.complete()) {
      return;
    }
    if (!mayConclude()) {
      objection = all.objection();
      seekWord(all); // So that the answer is here when the restriction ends.
      answers.nextRound();
      return;
    }
    Members roll = all.roll();
    CrashVector present = answers.runsOf(roll.with(peers.self()));
    if (!roll.nodes().stream().allMatch(answers::sameRunAsEarlier)
        || !replica.runs().covers(present)) {
      learn(present);
      answers.nextRound();
      ask(roll);
    } else if (!roll.nodes().stream().allMatch(node -> answers.knows(node, present))) {
      answers.nextRound();
    } else if (enoughHaveSynced(all)) {
      conclude(all);
      answers.nextRound();
    }
  }

  /** Not all need have, since a full disk must not keep its site from starting. */
  private static boolean enoughHaveSynced(Attendance attendance) {
    Collection<Present> all = attendance.answers().values();
    return all.stream().filter(Present::runsSynced).count()
        >= Math.min(all.size(), attendance.best().members().majority());
  }

  /** A site that has a working leader is left alone, since a new term would depose it. */
  private void endRoundIfEnoughAnswered() {
    boolean mayTry = mayConclude() && ticks - begunTick >= PATIENCE_TICKS;
    if (proven() || !mayTry || !thisRound().suffices()) {
      return;
    }
    Map<Integer, Present> steady = new TreeMap<>(thisRound().answers());
    steady.keySet().removeIf(node -> node != peers.self() && !answers.sameRunAsEarlier(node));
    if (!thisRound().showsAWorkingLeader() && attendance(steady).suffices()) {
      if (newTerm == NO_TERM) {
        newTerm = attendance(steady).highestTerm() + 1;
        enter(newTerm);
      }
      CrashVector present = answers.runsOf(Members.of(steady.keySet()));
      learn(present);
      steady
          .values()
          .removeIf(answer -> answer.syncedTerm() < newTerm || !answer.runs().covers(present));
      if (steady.containsKey(peers.self())
          && attendance(steady).suffices()
          && enoughHaveSynced(attendance(steady))) {
        conclude(attendance(steady));
      }
    }
    answers.nextRound();
  }

  /** Moves to the term that a roll call asks for, if that is later than this node's. */
  public void enter(int term) {
    if (term > replica.term()) {
      listener.enterTerm(term);
    }
  }

  private void conclude(Attendance attendance) {
    objection = attendance.objection();
    if (objection != null || attendance.displacedBy(file).size() > 0) {
      return;
    }
    seekWord(attendance);
    if (proof.verdict() != Vouching.Verdict.CURRENT) {
      return;
    }
    Position best = attendance.best().last();
    if (floor == null) {
      floor = best;
      progressTick = ticks;
      listener.spendVotesThrough(attendance.highestTerm());
      if (attendance.mostAreBereft() && !attendance.showsNoCommit()) {
        listener.acceptedLoss();
      }
    } else if (floor.reaches(best)) {
      floor = best;
    }
  }

  private void seekWord(Attendance attendance) {
    proof.seek(attendance, restriction == Restriction.ONLY_IF_VOUCHED);
  }

  private boolean mayConclude() {
    return !yields()
        && (restriction == Restriction.NONE || restriction == Restriction.ONLY_IF_VOUCHED);
  }

  private Attendance thisRound() {
    return attendance(answers.ofRound(peers.self(), ownAnswer()));
  }

  /** Silent strangers are not on the roll, since another site's word would do without them. */
  private Attendance attendance(Map<Integer, Present> given) {
    return new Attendance(
        given, file.wanted().and(proof.strangers().where(this::heardLately)), founders, lost);
  }

  private boolean heardLately(int node) {
    return answers.heardLately(node, ticks);
  }

  private Map<Integer, Present> recentAnswers() {
    return answers.recent(peers.self(), ownAnswer(), ticks);
  }

  private Present ownAnswer() {
    return present(answers.round(), false, replica.lineage());
  }

  private Present present(long inRound, boolean hearsRival, Lineage lineage) {
    return new Present(
        inRound,
        run,
        replica.runs(),
        replica.runsAreSynced(),
        hearsRival,
        replica.term(),
        replica.syncedTerm(),
        replica.last(),
        lineage,
        replica.members(),
        replica.committedMembers(),
        replica.membership().goal(),
        replica.committedMembership().goal(),
        replica.membership().listed(),
        replica.membership().returns(),
        proven() ? Members.NONE : lost,
        proven(),
        listener.hasLeader(),
        listener.stalled(),
        proven ? Loss.NONE : loss.get(),
        checkpoints.anyWasBegun(),
        mark.position());
  }
}
