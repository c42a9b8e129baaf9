package dev.escrow.raft.consensus;

import dev.escrow.raft.election.Elections;
import dev.escrow.raft.model.Content;
import dev.escrow.raft.model.HardState;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.recovery.Recovery;
import io.microraft.RaftEndpoint;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Everything that MicroRaft plugs into. It logs and swallows what its callbacks throw, so these
 * only take notes; sending, syncing and applying happen after it has returned.
 */
final class RaftPorts
    implements RaftNodeExecutor, Transport, RaftStore, io.microraft.statemachine.StateMachine {
  record Outgoing(RaftEndpoint to, RaftMessage message) {}

  final List<Outgoing> outbox = new ArrayList<>();

  private final int self;
  private final Replica replica;
  private long droppedIndex;
  private @Nullable Throwable failure;

  RaftPorts(int self, Replica replica) {
    this.self = self;
    this.replica = replica;
    droppedIndex = replica.committed().index();
  }

  /** MicroRaft's log holds only entries after this one. */
  long droppedIndex() {
    return droppedIndex;
  }

  void rethrowFailure() {
    if (failure != null) {
      throw new IllegalStateException("MicroRaft failed", failure);
    }
  }

  @Override
  public void execute(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      failure = e;
    }
  }

  /** Only flushes come this way, and would have the leader count itself before its sync. */
  @Override
  public void submit(Runnable task) {}

  /** Its timers are too coarse, and blind to {@link Recovery}; {@link Elections} keeps time. */
  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {}

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    outbox.add(new Outgoing(target, message));
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    RaftEndpoint choice = state.getVotedFor();
    int votedFor = choice == null ? ReplicatedLog.NOBODY : RaftModels.number(choice);
    replica.cast(new HardState(state.getTerm(), votedFor));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      replica.append(RaftModels.entry(entry));
    }
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    replica.truncateFrom(index);
  }

  @Override
  public void truncateLogEntriesUntil(long index) {
    droppedIndex = Math.max(droppedIndex, index);
  }

  @Override
  public Object getNewTermOperation() {
    return new Content.Opening(replica.members(), replica.runs().of(self));
  }

  @Override
  public Object runOperation(long index, Object operation) {
    return operation;
  }

  // The rest is either derived from the replica or done by our own checkpoints.

  @Override
  public void flush() {}

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void deleteSnapshotChunks(long index, int count) {}

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {}

  @Override
  public void installSnapshot(long index, List<Object> chunks) {}
}
