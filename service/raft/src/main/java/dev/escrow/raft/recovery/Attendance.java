package dev.escrow.raft.recovery;

import static java.util.Objects.requireNonNull;

import dev.escrow.raft.model.Lineage;
import dev.escrow.raft.model.Listing;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.wire.Message.Loss;
import dev.escrow.raft.wire.Message.Present;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a set of answers to a roll call shows. The answers suffice if every majority that may have
 * committed an entry or elected a leader includes a node that answers with its data intact.
 *
 * <p>Any minority of the disks may be bad, so an odd site needs every answer. A majority of an even
 * site is two nodes larger than its largest minority, so it can spare one answer. A node that is
 * declared lost needs none, because it is counted among the bad disks.
 *
 * @param answers by node; the caller's own is always among them
 * @param wanted the members according to the caller's cluster file
 * @param founders every node in that file, retired or not
 * @param lost the nodes that an operator has declared lost
 */
record Attendance(Map<Integer, Present> answers, Members wanted, Members founders, Members lost) {
  private static final Comparator<Present> BY_LOG =
      Comparator.comparing(Present::last).thenComparingInt(answer -> -answer.named().size());

  Present best() {
    return answers.values().stream().max(BY_LOG).orElseThrow();
  }

  int highestTerm() {
    return answers.values().stream().mapToInt(Present::term).max().orElseThrow();
  }

  boolean showsAWorkingLeader() {
    return answers.values().stream().anyMatch(Present::hasLeader)
        && answers.values().stream().noneMatch(Present::stalled);
  }

  /**
   * The nodes to ask. If no answer shows a log, the site is new or has moved to other nodes. Only
   * then are all retired nodes asked, which may be gone for good. A log tells which of them had
   * left before its end, and {@link MembersProof} sees to the rest.
   */
  Members roll() {
    Present best = best();
    Members coming = wanted.and(best.goal()).and(best.committedGoal());
    return best.named().and(coming).and(best.blank() ? founders : Members.NONE);
  }

  /** Whether every node on the roll has answered. */
  boolean complete() {
    return answers.keySet().containsAll(roll().nodes());
  }

  /** The nodes on the roll that have neither answered nor been declared lost. */
  Members awaited() {
    return roll().where(node -> !answers.containsKey(node) && !lost.contains(node));
  }

  /** Whether the nodes that have not answered can be done without. */
  boolean suffices() {
    Present best = best();
    Members roll = roll();
    if (tooManyLost() || count(best.members(), _ -> true) < best.members().majority()) {
      return false;
    }
    // While the members change, any list between these two may have made the last decision.
    Members core =
        best.members()
            .where(best.committedMembers()::contains)
            .where(best.goal()::contains)
            .where(best.committedGoal()::contains)
            .where(wanted::contains);
    return awaited().size() == 0
        || (roll.size() - core.size() <= 1
            && meetsEveryMajorityOf(roll)
            && meetsEveryMajorityOf(core));
  }

  /**
   * Whether the {@linkplain Mark marks} show that no change of members came after the best log. The
   * next would have been committed by a majority of its members, or while they are changing, by a
   * majority of one more or one fewer.
   */
  boolean marksShowNoLaterMembers() {
    Present best = best();
    boolean changing =
        !Stream.of(best.committedMembers(), best.goal(), best.committedGoal())
            .allMatch(best.members()::equals);
    Predicate<Present> marked = answer -> answer.mark().filter(best.last()::reaches).isPresent();
    return Stream.of(best.members(), best.committedMembers())
        .allMatch(
            members ->
                count(members, marked)
                    >= (changing ? members.majority() : members.largestMinority() + 1));
  }

  /** Whether the lost members visibly exceed what the site tolerates. Newcomers hold nothing. */
  boolean tooManyLost() {
    Members named = best().named();
    return knownBad(named) >= named.majority();
  }

  /** The members that say that their disks were empty or damaged. Newcomers held nothing. */
  Members bereft() {
    return best()
        .named()
        .where(node -> answers.containsKey(node) && answers.get(node).loss() != Loss.NONE);
  }

  /** Whether those and the lost ones may have committed entries that no other node has. */
  boolean mostAreBereft() {
    Members bereft = bereft();
    return Stream.of(best().members(), best().committedMembers())
        .anyMatch(
            members ->
                lostAmong(members) + members.where(bereft::contains).size() >= members.majority());
  }

  /**
   * The positions at which the file's new nodes answer in place of members. They would pass for
   * emptied disks, while those members may be serving on.
   */
  Members displacedBy(Listing file) {
    Present best = best();
    return file.passedOnSince(best.listed())
        .where(position -> !best.blank() && best.members().contains(position))
        .where(position -> answers.containsKey(position) && answers.get(position).blank());
  }

  boolean showsNoCommit() {
    return answers.values().stream()
        .allMatch(answer -> answer.lineage().equals(Lineage.NONE) && !answer.founded());
  }

  /** What only an operator can put right, even when every node has answered. */
  @Nullable String objection() {
    Present best = best();
    List<Present> all = List.copyOf(answers.values());
    int damaged = count(best.named(), Present::damaged);
    if (damaged == best.named().size()) {
      return "all of the site's disks are damaged, so entries may be lost for good; put a sound one"
          + " back, or fence the site";
    }
    // A blank log names newcomers too, so the damaged may be all the members that the site had.
    if (best.blank()
        && (damaged >= best.named().majority() || all.stream().anyMatch(Present::founded))) {
      return "the only copies of the site's data are damaged; it must not be founded again";
    }
    // A majority of each list could elect a leader of its own.
    if (best.blank() && !all.stream().map(Present::named).allMatch(best.named()::equals)) {
      return "this new site's nodes were started with different lists of nodes; restart them";
    }
    return fork();
  }

  /**
   * Either branch may be the true one, whichever has more disks or the higher term. Only the
   * caller's own lineage is sure to overlap each of the others, so every one is tried.
   */
  private @Nullable String fork() {
    return answers.values().stream()
        .map(Present::lineage)
        .sorted(Comparator.comparingLong(Lineage::committedIndex).reversed())
        .map(this::forkFrom)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private @Nullable String forkFrom(Lineage branch) {
    Members all = Members.of(answers.keySet());
    Members apart = all.where(node -> lineageOf(node).forksFrom(branch));
    if (apart.size() == 0) {
      return null;
    }
    Lineage other = lineageOf(apart.nodes().getFirst());
    return ("the disks of nodes %s and those of nodes %s hold different histories, since one group"
            + " has run on from a restored copy; give that group its newest disks or empty ones")
        .formatted(apart.nodes(), all.where(node -> lineageOf(node).forksFrom(other)).nodes());
  }

  private Lineage lineageOf(int node) {
    return requireNonNull(answers.get(node)).lineage();
  }

  /** The awaited nodes and the most disks that can be bad must together be short of a majority. */
  private boolean meetsEveryMajorityOf(Members members) {
    int mayBeBad = lostAmong(members) + count(members, answer -> !answer.proven());
    int bad = Math.max(knownBad(members), Math.min(mayBeBad, members.largestMinority()));
    int awaited = awaited().where(members::contains).size();
    return awaited + bad < members.majority() && meetsEveryRollCall(members, awaited, mayBeBad);
  }

  /**
   * Each half of an even site could admit second machines for some nodes of the other half, and so
   * become a majority. If neither does without more than a quarter, that takes half of the nodes.
   */
  private static boolean meetsEveryRollCall(Members members, int awaited, int mayBeBad) {
    return 2 * (awaited + mayBeBad) < members.size() || awaited <= Math.max(1, members.size() / 4);
  }

  private int knownBad(Members members) {
    return lostAmong(members)
        + count(members, answer -> answer.blank() || answer.loss() != Loss.NONE);
  }

  private int lostAmong(Members members) {
    return members.where(node -> lost.contains(node) && !answers.containsKey(node)).size();
  }

  private int count(Members members, Predicate<Present> test) {
    return members.where(node -> answers.containsKey(node) && test.test(answers.get(node))).size();
  }
}
