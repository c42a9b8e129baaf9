package dev.escrow.log;

import dev.escrow.log.Message.Present;
import dev.escrow.log.Message.RollCall;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a started node may take part in decisions. It cannot tell whether its disk is
 * current, so it may have forgotten votes and acknowledgements that others rely on. Until it is
 * <em>proven</em> it follows the log, but counts for nothing. There are two ways out.
 *
 * <ol>
 *   <li>It applies a {@link Content.Rejoin} that names this run. A majority committed that without
 *       it and after its restart, so it now holds whatever it promised before.
 *   <li>When too few are proven for that, every member answers two roll calls in a row without
 *       restarting. At some instant between the two, all the answering runs were alive together,
 *       and one of them held each committed entry and each term that still matters. The node spends
 *       its vote in the highest term heard, and takes the best log heard as its <em>floor</em>. It
 *       then counts, votes only for logs that reach the floor, and is proven when its own does. It
 *       goes on calling the roll until then, in case the owner of the floor loses its disk too.
 * </ol>
 *
 * <p>This is safe while fewer than a majority of disks are old, empty or damaged at one time. It is
 * checked in {@code models/rejoin.pml}.
 */
final class Admission {
  private static final int CALL_EVERY_TICKS = 3;
  private static final Comparator<Present> BY_LOG =
      Comparator.comparing(Present::last).thenComparingInt(answer -> -answer.members().size());

  interface Listener {
    /** The node may have voted in any term up to this one, and must not do so again. */
    void spendVotesThrough(int term);
  }

  private final Peers peers;
  private final Replica replica;
  private final Members founders;
  private final Checkpoints checkpoints;
  private final RandomGenerator random;
  private final Listener listener;
  private Members wanted = Members.NONE;
  private long run;
  private boolean proven;
  private boolean caughtUp;
  private boolean damaged;
  private @Nullable String objection;
  private @Nullable Position floor;
  private long round;
  private Map<Integer, Present> answers = new TreeMap<>();
  private Map<Integer, Present> earlierAnswers = new TreeMap<>();
  private int ticks;

  Admission(
      Peers peers,
      Replica replica,
      Members founders,
      Checkpoints checkpoints,
      RandomGenerator random,
      Listener listener) {
    this.peers = peers;
    this.replica = replica;
    this.founders = founders;
    this.checkpoints = checkpoints;
    this.random = random;
    this.listener = listener;
  }

  /** Begins a run, on a log that has just been read from disk. */
  void begin(boolean knownDamaged, boolean trusted) {
    run = random.nextLong();
    proven = trusted;
    caughtUp = false;
    damaged = knownDamaged;
    floor = null;
    answers.clear();
    nextRound();
    callRoll();
  }

  /** An old disk may name only some of today's members, so the roll includes these too. */
  void want(Members members) {
    wanted = members;
  }

  long run() {
    return run;
  }

  boolean proven() {
    if (!proven && floor != null && replica.last().reaches(floor)) {
      proven = true;
    }
    return proven;
  }

  /** Whether this node's acknowledgements may count towards a majority. */
  boolean counts() {
    return proven || floor != null;
  }

  /** Whether this run has once had all that its leader had, and so may answer callers. */
  boolean caughtUp() {
    return caughtUp;
  }

  void noteCaughtUp() {
    caughtUp = true;
  }

  boolean mayVoteFor(Position candidatesLast) {
    return proven() || (floor != null && candidatesLast.reaches(floor));
  }

  void applied(Content.Rejoin rejoin) {
    proven |= rejoin.run() == run;
  }

  /** Why the roll call has not succeeded, for operators. */
  String obstacle() {
    return objection != null
        ? objection
        : "there is no leader, and no answer from nodes " + absent();
  }

  private List<Integer> absent() {
    return roll().nodes().stream().filter(node -> !answers.containsKey(node)).toList();
  }

  void tick() {
    if (++ticks % CALL_EVERY_TICKS == 0) {
      callRoll();
    }
  }

  void answer(int from, RollCall call) {
    peers.send(from, present(call.round()));
  }

  void hear(int from, Present answer) {
    if (!proven() && answer.round() == round) {
      answers.put(from, answer);
      concludeIfAllPresent();
    }
  }

  private void callRoll() {
    if (!proven()) {
      peers.sendAll(roll().nodes(), new RollCall(round));
      concludeIfAllPresent();
    }
  }

  private void concludeIfAllPresent() {
    answers.put(peers.self(), present(round));
    if (!absent().isEmpty()) {
      return;
    }
    Members roll = roll();
    boolean steady = roll.nodes().stream().allMatch(this::sameRunAsEarlier);
    if (steady) {
      conclude(answers.values());
    }
    nextRound();
    if (!steady) {
      peers.sendAll(roll.nodes(), new RollCall(round));
    }
  }

  private boolean sameRunAsEarlier(int node) {
    Present earlier = earlierAnswers.get(node);
    Present now = answers.get(node);
    return earlier != null && now != null && earlier.run() == now.run();
  }

  private void conclude(Collection<Present> all) {
    Present best = best();
    objection = objectionTo(best, all);
    if (objection != null) {
      return;
    }
    if (floor == null) {
      floor = best.last();
      listener.spendVotesThrough(all.stream().mapToInt(Present::term).max().orElseThrow());
    } else if (floor.reaches(best.last())) {
      floor = best.last();
    }
  }

  /** What only an operator can put right. */
  private static @Nullable String objectionTo(Present best, Collection<Present> all) {
    if (all.stream().filter(Present::damaged).count() >= best.members().majority()) {
      return "a majority of the site's disks are damaged, so entries may be lost for good";
    }
    // A blank log names newcomers too, so the damaged may be all the members that the site had.
    if (isBlank(best) && all.stream().anyMatch(Present::founded)) {
      return "the only copies of the site's data are damaged; it must not be founded again";
    }
    // A majority of each list could elect a leader of its own.
    if (isBlank(best) && !all.stream().map(Present::members).allMatch(best.members()::equals)) {
      return "this new site's nodes were started with different lists of nodes; restart them";
    }
    return null;
  }

  private static boolean isBlank(Present answer) {
    return answer.last().equals(Position.ORIGIN);
  }

  private void nextRound() {
    round = random.nextLong();
    earlierAnswers = answers;
    answers = new TreeMap<>();
  }

  /**
   * If most of the members that the best log names have nothing, the site is new or has moved to
   * other nodes. Only then are retired nodes awaited, which may be gone for good.
   */
  private Members roll() {
    Members named = best().members();
    long blanks =
        named.nodes().stream()
            .map(answers::get)
            .filter(Objects::nonNull)
            .filter(Admission::isBlank)
            .count();
    return named.and(wanted).and(blanks >= named.majority() ? founders : Members.NONE);
  }

  private Present best() {
    return answers.values().stream().max(BY_LOG).orElseGet(() -> present(round));
  }

  private Present present(long inRound) {
    Members members = replica.members().and(replica.committedMembers());
    return new Present(
        inRound,
        run,
        replica.term(),
        replica.last(),
        members,
        damaged && !proven(),
        checkpoints.anyWasBegun());
  }
}
