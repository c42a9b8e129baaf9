package dev.escrow.log;

import static dev.escrow.core.Invariants.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * This node's copy of the log as it stands in memory: a ballot, a committed position, and the tail
 * of entries after it. An entry is applied once it is known to be committed.
 *
 * <p>It outlives each {@link Consensus}, which is built from it and reports its changes to it.
 */
final class Replica {
  private final Consumer<Entry> applier;
  private final List<Entry> tail = new ArrayList<>();
  private Ballot ballot = Ballot.blank(0);
  private Runs runs = Runs.NONE;
  private Position committed = Position.ORIGIN;
  private Lineage lineage = Lineage.NONE;
  private Membership committedMembership;
  private Membership membership;

  // What has changed since the last frame.
  private List<Entry> unwritten = new ArrayList<>();
  private Position written = Position.ORIGIN;
  private long unwrittenBytes;
  private boolean changed;

  private long syncingIndex;
  private long syncedIndex;
  private int syncingTerm;
  private int syncedTerm;
  private Runs syncingRuns = Runs.NONE;
  private Runs syncedRuns = Runs.NONE;
  private Position syncingLast = Position.ORIGIN;
  private Position syncedLast = Position.ORIGIN;
  private Membership syncingMembership;
  private Membership syncedMembership;

  Replica(Members founders, Consumer<Entry> applier) {
    this.applier = applier;
    committedMembership = Membership.foundedBy(founders);
    membership = committedMembership;
    syncingMembership = membership;
    syncedMembership = membership;
  }

  /** Starts again from a checkpoint. */
  void reset(Position position, Membership membershipThen, Lineage lineageThen) {
    tail.clear();
    committed = position;
    lineage = lineageThen;
    committedMembership = membershipThen;
    membership = membershipThen;
    assumeWritten();
  }

  Ballot ballot() {
    return ballot;
  }

  int term() {
    return ballot.term();
  }

  Runs runs() {
    return runs;
  }

  void learn(Runs news) {
    if (!runs.covers(news)) {
      runs = runs.and(news);
      changed = true;
    }
  }

  Position committed() {
    return committed;
  }

  Lineage lineage() {
    return lineage;
  }

  Position last() {
    return tail.isEmpty() ? committed : tail.getLast().position();
  }

  long lastIndex() {
    return committed.index() + tail.size();
  }

  List<Entry> tail() {
    return Collections.unmodifiableList(tail);
  }

  /** Who votes: a change counts from when it is appended. */
  Members members() {
    return membership.members();
  }

  Members committedMembers() {
    return committedMembership.members();
  }

  Membership membership() {
    return membership;
  }

  Membership committedMembership() {
    return committedMembership;
  }

  /** Whether the position is the committed one or in the tail. */
  boolean holds(Position position) {
    long depth = position.index() - committed.index();
    return (depth > 0 && depth <= tail.size())
        ? tail.get((int) depth - 1).term() == position.term()
        : position.equals(committed);
  }

  void cast(Ballot newBallot) {
    check(newBallot.term() >= term(), "terms never go back");
    ballot = newBallot;
    changed = true;
  }

  void append(Entry entry) {
    check(entry.index() == lastIndex() + 1, "the log has no gaps");
    if (entry.term() > term()) {
      cast(Ballot.blank(entry.term()));
    }
    if (entry.content() instanceof Content.Rejoin rejoin) {
      learn(rejoin.runs());
    } else if (entry.content() instanceof Content.Opening opening
        && lastIndex() == Position.ORIGIN.index()) {
      committedMembership = Membership.foundedBy(opening.members());
      membership = committedMembership;
    }
    membership = membership.after(entry.content());
    tail.add(entry);
    unwritten.add(entry);
    unwrittenBytes += entry.bytes();
    changed = true;
  }

  void truncateFrom(long index) {
    check(index > committed.index(), "committed entries stay");
    tail.removeIf(entry -> entry.index() >= index);
    unwritten.removeIf(entry -> entry.index() >= index);
    if (written.index() >= index) {
      written = last();
    }
    syncingIndex = Math.min(syncingIndex, index - 1);
    syncedIndex = Math.min(syncedIndex, index - 1);
    membership = committedMembership;
    tail.forEach(entry -> membership = membership.after(entry.content()));
  }

  /**
   * Adds entries from this node's own disk, or committed ones from another's, in place of any that
   * they conflict with. It does nothing unless they follow on from what is here.
   *
   * @return the entries that were new
   */
  Stretch merge(Stretch stretch) {
    Stretch rest = stretch.after(committed.index());
    if (!holds(rest.previous())) {
      return Stretch.emptyAfter(last());
    }
    while (!rest.isEmpty() && holds(rest.entries().getFirst().position())) {
      rest = rest.after(rest.previous().index() + 1);
    }
    if (!rest.isEmpty() && rest.previous().index() < lastIndex()) {
      truncateFrom(rest.previous().index() + 1);
    }
    rest.entries().forEach(this::append);
    return rest;
  }

  /** Applies the tail up to the index. Applying an entry may append another. */
  void commitThrough(long index) {
    while (committed.index() < index) {
      Entry entry = tail.removeFirst();
      committed = entry.position();
      lineage = lineage.after(entry);
      committedMembership = committedMembership.after(entry.content());
      if (entry.content() instanceof Content.Change || entry.content() instanceof Content.Goal) {
        changed = true; // So that a roll call after a restart does not wait for a removed node.
      }
      applier.accept(entry);
    }
  }

  /** Whether there is anything for {@link #nextFrame} to save. */
  boolean changed() {
    return changed;
  }

  long unwrittenBytes() {
    return unwrittenBytes;
  }

  Frame nextFrame() {
    return new Frame(ballot, runs, committed, new Stretch(written, unwritten));
  }

  /** The frame last made is written, and its sync has begun. */
  void frameWritten() {
    unwritten = new ArrayList<>();
    unwrittenBytes = 0;
    written = last();
    syncingIndex = written.index();
    syncingTerm = term();
    syncingRuns = runs;
    syncingLast = written;
    syncingMembership = membership;
    changed = false;
  }

  void frameSynced() {
    syncedIndex = syncingIndex;
    syncedTerm = syncingTerm;
    syncedRuns = syncingRuns;
    syncedLast = syncingLast;
    syncedMembership = syncingMembership;
  }

  /** Everything here was read from the disk. The ballot is saved again, for a new file to hold. */
  void assumeWritten() {
    frameWritten();
    frameSynced();
    changed = true;
  }

  /** The log is durable, as it now stands, up to here. */
  long syncedIndex() {
    return syncedIndex;
  }

  /** Where the log on the disk ends, although that entry may have been replaced here since. */
  Position syncedLast() {
    return syncedLast;
  }

  Membership syncedMembership() {
    return syncedMembership;
  }

  int syncedTerm() {
    return syncedTerm;
  }

  boolean runsAreSynced() {
    return syncedRuns.covers(runs);
  }
}
