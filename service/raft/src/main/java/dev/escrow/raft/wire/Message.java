package dev.escrow.raft.wire;

import dev.escrow.raft.model.CrashVector;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.Lineage;
import dev.escrow.raft.model.MachineReport;
import dev.escrow.raft.model.Manifest;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Membership;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.recovery.Mark;
import dev.escrow.raft.recovery.Recovery;
import java.util.List;
import java.util.Optional;

/** What a site's nodes say to each other about their log. {@link Wire} encodes it. */
public sealed interface Message {
  /**
   * Raft's AppendEntries. Without entries it is a heartbeat.
   *
   * @param leaderNanos see {@link StateMachine#heardLeader}
   */
  record Append(int term, long commitIndex, long leaderNanos, EntryBatch batch)
      implements Message {}

  /**
   * A follower's report to its leader.
   *
   * @param run tells this run of the follower from its others
   * @param runs the runs that it knows, or none if the leader has said that it knows them too
   * @param counts whether it may count towards a majority
   * @param caughtUp whether it has caught up since it started
   * @param syncedIndex how far its disk is known to match the leader's log
   * @param summary see {@link StateMachine#summary}
   */
  record AppendResponse(
      int term,
      long run,
      CrashVector runs,
      boolean counts,
      boolean caughtUp,
      Footing footing,
      long syncedIndex,
      long commitIndex,
      DiskSpace space,
      byte[] summary,
      MachineReport machine)
      implements Message {}

  /**
   * Asks the leader for a {@link Known}, never by way of a relay, to test the way there and back.
   * From the leader, it asks a follower that has fallen silent to do so.
   */
  record Probe() implements Message {}

  /** The runs that the leader of a term knows, which its followers need no longer tell it. */
  record Known(int term, CrashVector runs) implements Message {}

  /**
   * The leader's entries by way of a relay. The relay's own copy names the group to pass it on to.
   *
   * @param fronts the nodes that clients should call
   * @param leaderIsBusy see {@link dev.escrow.raft.model.ReplicatedLog#leaderIsBusy}
   */
  record Relayed(
      int leader,
      Members group,
      Members fronts,
      boolean leaderIsBusy,
      List<Piggyback> piggybacks,
      Append append)
      implements Message {}

  /**
   * For a relay that serves its group by way of further relays. Only a divided site's leader sends
   * it, so no release before version 13 gets one.
   */
  record Forked(List<Branch> branches, Relayed relayed) implements Message {}

  /** Some of a group, with the one of them that passes entries on to the others. */
  record Branch(int relay, Members nodes) {}

  /** What a relay has gathered from its group. */
  record Reports(List<Report> gathered, List<Piggyback> piggybacks) implements Message {}

  record Report(int node, AppendResponse response) {}

  /** Bytes between the leader and that follower. See {@link StateMachine#takePiggyback}. */
  record Piggyback(int follower, byte[] bytes) {}

  /** A {@link Piggyback} from a relay to its follower. It shares the packet of the entries. */
  record FromLeader(int leader, byte[] piggyback) implements Message {}

  /** A report for the relay that brought the entries to pass back. */
  record ForRelay(AppendResponse response, byte[] piggyback) implements Message {}

  enum Footing {
    FOLLOWING,
    /** The last message did not follow on from its log. */
    ADRIFT,
    /** It is catching up, or its disk is full or slow, and wants only heartbeats. */
    BUSY
  }

  /** Raft's RequestVote. The answer echoes the run, lest a later run of the candidate count it. */
  record RequestVote(Poll poll, int term, long run, Position last) implements Message {}

  /**
   * @param run the candidate's
   * @param runs the runs that the voter knows
   */
  record Vote(Poll poll, int term, long run, boolean granted, long votersRun, CrashVector runs)
      implements Message {}

  enum Poll {
    /** A pre-vote, which changes nothing. */
    PRE_VOTE,
    ELECTION,
    /** An election that the leader asked for, and so is not held back by loyalty to it. */
    SUCCESSION,
    /** Asks a voter whether it still remembers its vote. See {@code VoteCount}. */
    RECOUNT
  }

  /** The leader asks a follower that has its whole log to stand for election. */
  record TimeoutNow(int term, Position last) implements Message {}

  /** From a leader that was replaced while it was running and in reach. */
  record Deposed() implements Message {}

  /** From a follower that has found damage on its disk, and would like to stop and mend it. */
  record WantLeave() implements Message {}

  /** The leader has a sound majority without that follower. */
  record Leave() implements Message {}

  /** The leader no longer has in memory what the follower lacks, and names a node to copy from. */
  record Behind(int source) implements Message {}

  /**
   * @param newTerm a node in an earlier term must move to this one. See {@link Recovery}
   * @param runs the runs that the caller knows, which each node learns before it answers
   * @param committedIndex the caller's, for which it is told a {@linkplain Lineage#excerptFor
   *     lineage}
   */
  record RollCall(long round, int newTerm, long run, CrashVector runs, long committedIndex)
      implements Message {}

  /**
   * The answer to a roll call.
   *
   * @param runsSynced whether the runs that it knows are safely on its disk
   * @param hearsRival whether it has lately heard the caller's current run, which is another
   * @param syncedTerm the latest term that is safely on its disk
   * @param members who votes, by this node's log
   * @param committedMembers the same, less any change that it does not know to be committed
   * @param goal the nodes that the members are to become, by this node's log
   * @param committedGoal the latest goal that it knows to be committed
   * @param listed see {@link Membership#listed}
   * @param returns see {@link Membership#returns}
   * @param lost the nodes that an operator has declared lost, while this node is not proven
   * @param proven whether it is known to hold all that it ever promised
   * @param hasLeader whether it leads, or has lately heard a leader
   * @param stalled whether it leads, but has for a while been unable to commit
   * @param loss what it knows that its disk has lost, while it is not proven
   * @param founded whether its disk shows that the site once had committed entries
   * @param mark see {@link Mark}
   */
  record Present(
      long round,
      long run,
      CrashVector runs,
      boolean runsSynced,
      boolean hearsRival,
      int term,
      int syncedTerm,
      Position last,
      Lineage lineage,
      Members members,
      Members committedMembers,
      Members goal,
      Members committedGoal,
      int listed,
      int returns,
      Members lost,
      boolean proven,
      boolean hasLeader,
      boolean stalled,
      Loss loss,
      boolean founded,
      Optional<Position> mark)
      implements Message {
    /** Every node that may be voting. */
    public Members named() {
      return members.and(committedMembers);
    }

    public boolean blank() {
      return last.equals(Position.ORIGIN);
    }

    public boolean damaged() {
      return loss == Loss.DAMAGE;
    }
  }

  /** Why a disk may lack what its node has promised. An old disk shows no such sign. */
  enum Loss {
    NONE,
    DAMAGE,
    /** The node found the disk empty, whatever it has copied since. */
    EVERYTHING
  }

  /** A request made to catch up. Its answer carries the same ticket. */
  sealed interface Request extends Message {}

  /** Should the answer be an {@link Offer}, it leaves out the files before {@code firstPart}. */
  record WantEntries(long ticket, long afterIndex, int firstPart) implements Request {}

  record WantChunk(long ticket, long checkpoint, int part, long offset) implements Request {}

  /** The copy of this checkpoint turned out to be damaged. It has no answer. */
  record Complaint(long checkpoint) implements Request {}

  sealed interface Answer extends Message {
    long ticket();
  }

  /** Committed entries. */
  record Entries(long ticket, EntryBatch batch, boolean more) implements Answer {}

  /**
   * The entries asked for are gone, and this checkpoint and these runs stand for them.
   *
   * @param more whether the checkpoint has further files, which did not fit in this message
   */
  record Offer(long ticket, long checkpoint, Manifest manifest, CrashVector runs, boolean more)
      implements Answer {}

  record Chunk(long ticket, byte[] bytes) implements Answer {}

  record Nothing(long ticket) implements Answer {}
}
