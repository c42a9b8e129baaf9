package dev.escrow.raft.model;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * One site's log, or one part's share of it, as one node sees it. Nodes are named by their number
 * in the site.
 */
public interface ReplicatedLog {
  int NOBODY = -1;

  /** Restores the machine from this node's disk, and joins the others. Call it on the loop. */
  void start();

  /**
   * Whether this node leads and has applied every entry of earlier terms. While that holds, the
   * entries applied are exactly those that it appends, in order.
   */
  boolean leads();

  /** Proposes an entry, only while this node {@link #leads} and is not {@link #paused}. */
  void append(byte[] entry);

  /**
   * The same, but a follower that the commit does not need may get the entry together with the
   * next, and so hear that much later of what has been committed.
   */
  default void appendInTurns(byte[] entry) {
    append(entry);
  }

  /** Whether this leader does so just now: see {@link StateMachine#sentEntriesTo}. */
  default boolean takesTurns() {
    return false;
  }

  /**
   * Whether the leader takes no entries for now, because it is handing over, is short of disk or
   * has no majority.
   */
  boolean paused();

  /** When this leader should append, if it shares the log with others. */
  default Optional<Cadence> cadence() {
    return Optional.empty();
  }

  /**
   * The best level of free space that a majority of the members has, since no entry is committed
   * without one. Only a leader knows it; the others say {@link DiskSpace#AMPLE}.
   */
  DiskSpace majoritySpace();

  /** The distance between two levels of {@link DiskSpace} on this node's disk. */
  long marginBytes();

  /**
   * How much more this node's disk can take before it is {@link DiskSpace#LOW}. It may be negative.
   */
  long bytesUntilLow();

  /** How long a sync of this node's log takes now. */
  long syncNanos();

  /**
   * Whether this node keeps its log {@linkplain StateMachine#cannotWaitForSpace short}, and no
   * checkpoint is due or under way. Entries that are made only then never pile up on the disk.
   */
  boolean isTrimmed();

  /**
   * For each member, the latest {@link StateMachine#summary} heard in this term, or no bytes if
   * there is none. Only a node that {@link #leads} may ask, and it has heard from a majority.
   */
  List<byte[]> summaries();

  /** The same, less the members that a log which can do without most of them is doing without. */
  default List<byte[]> summariesAtWork() {
    return summaries();
  }

  /**
   * Where some of the site's nodes are not among the {@link #members}: the settings of each of the
   * site's nodes, or no bytes if it has not told them. The list is empty at first. Only a node that
   * {@link #leads} may ask, and only once version 14 is active, since asking sends a message.
   */
  default Optional<List<byte[]>> settingsOfSite() {
    return Optional.empty();
  }

  /**
   * The newest version that all of the site's nodes know, where some are not among the {@link
   * #members}. It is 0 until each has said so. Only a node that {@link #leads} may ask.
   */
  default int versionKnownToSite() {
    return Integer.MAX_VALUE;
  }

  /** The node believed to lead, or {@link #NOBODY}. */
  int leader();

  /** The node to which this one handed over when it last led, or {@link #NOBODY}. */
  int successor();

  long term();

  /** Whether a large site's leader is so busy that only relays and fronts should send to it. */
  boolean leaderIsBusy();

  /** How long a follower has heard nothing from a leader; a healthy one speaks every 25 ms. */
  long leaderSilenceNanos();

  /**
   * How long this node has heard nothing from a backed leader of the log that its part shares with
   * others. A log that is not shared says {@link Long#MAX_VALUE}.
   */
  long siteSilenceNanos();

  /**
   * Whether this node leads, and a majority that is {@link #ready} has answered its last few
   * heartbeats.
   */
  boolean backed();

  /** For how long a leader that is {@link #backed} has waited in vain for a majority's answers. */
  long majorityOverdueNanos();

  /**
   * Whether this node has caught up since it started and can reach any leader that it hears, and so
   * may answer.
   */
  boolean ready();

  /** Whether the site already had a leader when this process first heard from it. */
  boolean joinedWorkingSite();

  /** Whether this node takes no entries for lack of space, and so counts for no commit. */
  boolean shortOfDisk();

  /** Gives up the lead if this node has it, and calls {@code done} when it no longer does. */
  void handOver(Runnable done);

  /**
   * Asks whether this node, whose disk is damaged, may stop. It calls {@code granted} only if the
   * leader has a majority of nodes that have not asked the same, and must otherwise be repeated.
   */
  void askLeave(Runnable granted);

  /** How far a node must hold back, because the list of nodes that it was given may be stale. */
  enum Restriction {
    NONE,
    /**
     * A roll call needs another site's word, which shows that the site has had no later members.
     */
    ONLY_IF_VOUCHED,
    /** Only a leader can admit it, since a roll call might leave out most of the site. */
    NO_ROLL_CALL,
    /** It gives up its vote and any lead, and is not ready, since its leader may be a false one. */
    SUSPENDED
  }

  /** The members by this node's log, in order. */
  List<Integer> members();

  /** The members less those that are to leave, or all of them while a newcomer has yet to join. */
  List<Integer> stayingMembers();

  /** Whether a member that is to leave this log stays in its site, as a dismissed stand-in does. */
  default boolean staysInSite(int member) {
    return false;
  }

  /** The member that usually leads, and so should get other work last. It is mostly nobody. */
  default int usualLeader() {
    return NOBODY;
  }

  /** The other members that have answered lately, or none unless this node leads. */
  List<Integer> followersInTouch();

  /**
   * The highest number of a member in this node's log, committed or not. Once the site passes
   * positions on, it is the last place in the cluster file's list that the log has taken up.
   */
  int highestMember();

  /** What keeps this node from voting or from its leader, or its site from the wanted members. */
  Optional<Obstacle> obstacle();

  /** Why a node is not ready, or a change of members does not begin. */
  sealed interface Obstacle {
    /** These nodes do not answer. */
    record Silence(List<Integer> nodes) implements Obstacle {}

    /** The answers show something that an operator must put right. */
    record Objection(String reason) implements Obstacle {}

    /**
     * Most of the site's machines have restarted, so they may be old images, and no other site has
     * said that they are not.
     */
    record Unconfirmed() implements Obstacle {}

    /** No node has any entry. The site may be new, or its machines may be empty images. */
    record Unfounded() implements Obstacle {}

    /** These members, a majority, came back with empty or damaged disks. The rest may be behind. */
    record Emptied(List<Integer> nodes) implements Obstacle {}

    /** Another site knows of a change of members that is in none of the answering nodes' logs. */
    record Outdated() implements Obstacle {}

    /** Another site has heard another machine serve as this node, since this run began. */
    record Copied() implements Obstacle {}

    /**
     * With empty disks, their first list of nodes and leave to do so, the founders could found the
     * site again, and they would be a minority of the wanted members. So one of them must be
     * retired.
     */
    record Outgrown(List<Integer> founders) implements Obstacle {}

    /**
     * These wanted nodes have left, and the list does not record their return. If there are none,
     * it lacks a return that the log has taken up.
     */
    record UnrecordedReturns(List<Integer> nodes) implements Obstacle {}

    /** The list would shrink the site too far: see {@link SiteLog#keepAtLeast}. */
    record TooFew() implements Obstacle {}

    /** The list gives these positions to new nodes, though their holders are still members. */
    record Displaced(List<Integer> positions) implements Obstacle {}

    /** The members can change no further until these other sites have heard of the goal. */
    record Unannounced(List<Integer> sites) implements Obstacle {}

    /** Another machine runs as this node, and counts in its place. */
    record Rival() implements Obstacle {}

    /** This node hears its leader, but messages between the two do not pass directly both ways. */
    record BrokenLink() implements Obstacle {}

    /**
     * The site has a leader, but no node that is up can lead this part.
     *
     * @param isAhead whether this node's checkpoint of it lies beyond what the site's log has kept
     */
    record Unled(int part, boolean isAhead) implements Obstacle {}
  }

  /**
   * Whether the node is not wanted and has not been a member for 10 s, so that its messages must be
   * refused. A log that has not caught up since its start cannot tell, and may need that node's
   * data. Nor can one that has not caught up since it last heard no leader for 10 s.
   */
  boolean hasLeft(int node);

  /** The nodes that this log knows of and that cannot lead it, being no members: one bit each. */
  long departed();

  /** The nodes that clients should call, one bit each, or none if no leader has named any. */
  long fronts();

  /**
   * The newest of the machine's entries that this node holds but has not applied, if any. After a
   * loss there is none, since a deposed leader may have written it later than those that are lost.
   */
  Optional<byte[]> newestUnapplied();

  /** Applies what has waited for a burst, since the machine is {@link StateMachine#isAwaited}. */
  default void applyPutOff() {}

  Progress progress();

  /**
   * For operators.
   *
   * @param members the voters, and a removed node for as long as a loss of power could make the
   *     site wait for it
   * @param voters the members by the last committed change
   * @param lagByMember how many entries each member lacks; empty unless this node leads
   * @param majoritySpace see {@link ReplicatedLog#majoritySpace}
   */
  record Progress(
      long appliedIndex,
      Set<Integer> members,
      Set<Integer> voters,
      Map<Integer, Long> lagByMember,
      DiskSpace ownSpace,
      DiskSpace majoritySpace) {
    /** A log that has applied nothing takes every listed node for a member. */
    public boolean isBlank() {
      return appliedIndex == Position.ORIGIN.index();
    }
  }
}
