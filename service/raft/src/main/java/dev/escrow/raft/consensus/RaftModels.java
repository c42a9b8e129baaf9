package dev.escrow.raft.consensus;

import dev.escrow.raft.model.Content;
import dev.escrow.raft.model.Entry;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.wire.Message;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Translates between our vocabulary and MicroRaft's. */
final class RaftModels {
  static final String GROUP = "site";

  private static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

  private RaftModels() {}

  record Node(int number) implements RaftEndpoint {
    @Override
    public Object getId() {
      return number;
    }
  }

  /**
   * MicroRaft uses the endpoint and mode only to shut down a node that sees itself removed. Ours
   * may have been added again since, so the change names nobody.
   */
  private record ChangeOperation(Content.Change change) implements UpdateRaftGroupMembersOp {
    @Override
    public Collection<RaftEndpoint> getMembers() {
      return endpoints(change.members());
    }

    @Override
    public Collection<RaftEndpoint> getVotingMembers() {
      return getMembers();
    }

    @Override
    public RaftEndpoint getEndpoint() {
      return new Node(ReplicatedLog.NOBODY);
    }

    @Override
    public MembershipChangeMode getMode() {
      return MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
    }
  }

  static int number(RaftEndpoint endpoint) {
    return ((Node) endpoint).number();
  }

  static Object operation(Content content) {
    return content instanceof Content.Change change ? new ChangeOperation(change) : content;
  }

  static Entry entry(LogEntry entry) {
    Object operation = entry.getOperation();
    Content content = operation instanceof ChangeOperation op ? op.change() : (Content) operation;
    return new Entry(entry.getTerm(), entry.getIndex(), content);
  }

  static EntryBatch batch(AppendEntriesRequest request) {
    List<Entry> entries = new ArrayList<>(request.getLogEntries().size());
    for (LogEntry entry : request.getLogEntries()) {
      entries.add(entry(entry));
    }
    Position previous = new Position(request.getPreviousLogTerm(), request.getPreviousLogIndex());
    return new EntryBatch(previous, entries);
  }

  static RaftMessage request(int from, Message.Append append) {
    return FACTORY
        .createAppendEntriesRequestBuilder()
        .setGroupId(GROUP)
        .setSender(new Node(from))
        .setTerm(append.term())
        .setCommitIndex(append.commitIndex())
        .setPreviousLogTerm(append.batch().previous().term())
        .setPreviousLogIndex(append.batch().previous().index())
        .setLogEntries(logEntries(append.batch().entries()))
        .build();
  }

  static RaftMessage request(int from, Message.RequestVote voteRequest) {
    if (voteRequest.poll() == Message.Poll.PRE_VOTE) {
      return FACTORY
          .createPreVoteRequestBuilder()
          .setGroupId(GROUP)
          .setSender(new Node(from))
          .setTerm(voteRequest.term())
          .setLastLogTerm(voteRequest.last().term())
          .setLastLogIndex(voteRequest.last().index())
          .build();
    }
    return FACTORY
        .createVoteRequestBuilder()
        .setGroupId(GROUP)
        .setSender(new Node(from))
        .setTerm(voteRequest.term())
        .setLastLogTerm(voteRequest.last().term())
        .setLastLogIndex(voteRequest.last().index())
        .setSticky(voteRequest.poll() == Message.Poll.ELECTION)
        .build();
  }

  static RaftMessage request(int from, Message.TimeoutNow takeOver) {
    return FACTORY
        .createTriggerLeaderElectionRequestBuilder()
        .setGroupId(GROUP)
        .setSender(new Node(from))
        .setTerm(takeOver.term())
        .setLastLogTerm(takeOver.last().term())
        .setLastLogIndex(takeOver.last().index())
        .build();
  }

  static RaftMessage response(int from, Message.Vote vote) {
    if (vote.poll() == Message.Poll.PRE_VOTE) {
      return FACTORY
          .createPreVoteResponseBuilder()
          .setGroupId(GROUP)
          .setSender(new Node(from))
          .setTerm(vote.term())
          .setGranted(vote.granted())
          .build();
    }
    return FACTORY
        .createVoteResponseBuilder()
        .setGroupId(GROUP)
        .setSender(new Node(from))
        .setTerm(vote.term())
        .setGranted(vote.granted())
        .build();
  }

  /** A snapshot with nothing in it, which only marks where MicroRaft's log begins. */
  static SnapshotEntry marker(Position position, Members members) {
    return FACTORY
        .createSnapshotEntryBuilder()
        .setTerm(position.term())
        .setIndex(position.index())
        .setSnapshotChunks(List.of())
        .setGroupMembersView(view(position.index(), members))
        .build();
  }

  static RestoredRaftState restoredState(int self, Replica replica) {
    Members members = replica.committedMembers();
    int votedFor = replica.hardState().votedFor();
    var hardState = FACTORY.createRaftTermPersistentStateBuilder().setTerm(replica.term());
    if (votedFor != ReplicatedLog.NOBODY) {
      hardState.setVotedFor(new Node(votedFor));
    }
    return new RestoredRaftState(
        FACTORY
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new Node(self))
            .setVoting(members.contains(self))
            .build(),
        view(0, members),
        hardState.build(),
        marker(replica.committed(), members),
        logEntries(replica.tail()));
  }

  private static List<LogEntry> logEntries(List<Entry> entries) {
    List<LogEntry> converted = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      converted.add(
          FACTORY
              .createLogEntryBuilder()
              .setTerm(entry.term())
              .setIndex(entry.index())
              .setOperation(operation(entry.content()))
              .build());
    }
    return converted;
  }

  private static RaftGroupMembersView view(long index, Members members) {
    return FACTORY
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(index)
        .setMembers(endpoints(members))
        .setVotingMembers(endpoints(members))
        .build();
  }

  private static List<RaftEndpoint> endpoints(Members members) {
    return members.nodes().stream().<RaftEndpoint>map(Node::new).toList();
  }
}
