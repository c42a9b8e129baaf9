package dev.escrow.raft.recovery;

import dev.escrow.raft.model.Listing;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.ReplicatedLog.Obstacle;
import dev.escrow.raft.wire.Message.Present;

/**
 * The sign that a site has had no later members than a roll call's best log names.
 *
 * <p>A roll call asks only the nodes that its logs and its cluster file name, and those may all be
 * old images or retired machines. So it also needs enough {@linkplain Mark marks}, {@linkplain
 * Vouching another site's word}, or an operator's word that the cluster file is current. A site
 * that has no entries may be empty images, so only an operator's word founds it. Only that word
 * starts a site most of whose disks are seen to be gone, since the rest may be behind.
 */
final class MembersProof {
  private final Vouching vouching;
  private Listing file = Listing.NONE;
  private boolean mayFound;

  /**
   * The nodes that an operator has last said that the site is meant to have, until it is proven.
   */
  private Members confirmed = Members.NONE;

  /**
   * Nodes that the confirmed file retires, though a roll call's best log had not heard of their
   * addition or return. They may still be the site's members, so the operator's word counts only
   * with their answers.
   */
  private Members strangers = Members.NONE;

  /** What the latest roll call that was otherwise enough had heard from other sites. */
  private Vouching.Verdict verdict = Vouching.Verdict.CURRENT;

  MembersProof(Vouching vouching) {
    this.vouching = vouching;
  }

  void want(Listing listing) {
    file = listing;
  }

  void allowFounding() {
    mayFound = true;
  }

  void confirm(Members members) {
    confirmed = members;
    vouching.noteConfirmed();
  }

  void forgetConfirmation() {
    confirmed = Members.NONE;
  }

  void beginRun() {
    strangers = Members.NONE;
    verdict = Vouching.Verdict.CURRENT;
  }

  Members strangers() {
    return strangers;
  }

  Vouching.Verdict verdict() {
    return verdict;
  }

  /**
   * Judges a roll call that is otherwise enough, and asks the other sites if need be.
   *
   * @param onlyOtherSites whether nothing but another site's word will do
   */
  void seek(Attendance attendance, boolean onlyOtherSites) {
    // No other site can tell that this one has never served, since it may have in a cut.
    boolean needsOperator = attendance.best().blank() || lacksMostDisks(attendance);
    if (vouching.knowsToBeACopy(attendance)) {
      verdict = Vouching.Verdict.COPIED;
    } else if (!onlyOtherSites && isShownHere(attendance, needsOperator)) {
      verdict = Vouching.Verdict.CURRENT;
    } else {
      verdict = needsOperator ? Vouching.Verdict.NONE : vouching.verdictOn(attendance);
    }
  }

  private boolean isShownHere(Attendance attendance, boolean needsOperator) {
    return (mayFound && attendance.best().blank())
        || (!needsOperator && attendance.marksShowNoLaterMembers())
        || takesOperatorsWord(attendance);
  }

  /** Whether the roll call lacks only this sign. */
  boolean isAllThatIsLacking(Attendance recent) {
    boolean needsAll = recent.best().blank() || lacksMostDisks(recent);
    return needsAll ? recent.complete() : recent.suffices();
  }

  /** What an operator is told then. */
  Obstacle obstacle(Attendance recent) {
    if (recent.best().blank()) {
      return new Obstacle.Unfounded();
    }
    if (unheardStrangers(recent).size() > 0) {
      return new Obstacle.Silence(unheardStrangers(recent).nodes());
    }
    if (lacksMostDisks(recent)) {
      return new Obstacle.Emptied(recent.bereft().nodes());
    }
    return switch (verdict) {
      case OUTDATED -> new Obstacle.Outdated();
      case COPIED -> new Obstacle.Copied();
      case NONE, CURRENT -> new Obstacle.Unconfirmed();
    };
  }

  /** A founding that was interrupted before its first commit leaves most disks empty too. */
  private boolean lacksMostDisks(Attendance attendance) {
    return attendance.mostAreBereft() && !(mayFound && attendance.showsNoCommit());
  }

  private boolean takesOperatorsWord(Attendance attendance) {
    if (confirmed.size() == 0 || !confirmed.equals(file.wanted()) || !vouching.wasJustConfirmed()) {
      return false;
    }
    strangers =
        strangers.and(unknownTo(attendance.best()).where(node -> !file.wanted().contains(node)));
    return unheardStrangers(attendance).size() == 0;
  }

  private Members unheardStrangers(Attendance attendance) {
    return strangers
        .where(unknownTo(attendance.best())::contains)
        .where(
            node -> !attendance.answers().containsKey(node) && !attendance.lost().contains(node));
  }

  private Members unknownTo(Present answer) {
    return file.unknownTo(answer.listed(), answer.returns());
  }
}
