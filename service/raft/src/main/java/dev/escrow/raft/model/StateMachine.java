package dev.escrow.raft.model;

import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the log drives. All calls are on the loop. */
public interface StateMachine {
  /** Applies the next entry, which a true majority of the site's nodes has synced. */
  void apply(byte[] entry);

  /**
   * The same, with what a machine may want to know of an entry that has been put off.
   *
   * @param committedNanos this node has known since then that the entry is committed
   * @param hasMore whether the next follows at once
   */
  default void apply(byte[] entry, long committedNanos, boolean hasMore) {
    apply(entry);
  }

  /**
   * Whether anything may be waiting for this follower to apply an entry. If not, it may fall a few
   * dozen milliseconds behind, and apply its entries in bursts.
   */
  default boolean isAwaited() {
    return true;
  }

  /**
   * Saves the state as it is now into files under {@code folder}, which never change afterwards. It
   * works in the background while entries go on being applied, and calls {@code done} once the
   * files and their names are durable. One runs at a time.
   *
   * @param inFull whether all that the machine has in memory must be written afresh. Otherwise it
   *     may write only what has changed, and share the rest with earlier checkpoints
   */
  void checkpoint(String folder, boolean inFull, Runnable done);

  /** The names of the files that it has saved in the folder. This is called off the loop. */
  Set<String> namesIn(String folder);

  /**
   * Reads every byte of a checkpoint's chosen files in the background, which a restore need not,
   * and tells whether they are sound. If they are not, the next restore refuses any checkpoint that
   * shares the damage. Nothing is saved or restored meanwhile.
   */
  void verify(String folder, Predicate<String> chosenNames, Consumer<Boolean> sound);

  /**
   * Whether every file of this name has the same bytes, in any checkpoint on any node. A copy from
   * a peer skips such files if it has them already.
   */
  boolean isNamedUniquely(String name);

  /**
   * A few bytes that this node's leader should know of its machine. They go with each of a
   * follower's reports, and the leader reads them in {@link ReplicatedLog#summaries}.
   */
  byte[] summary();

  /**
   * Whether the log carries the records of several leaders. Its leader then only orders them, and
   * sending its many bytes is what fills a machine.
   */
  default boolean isShared() {
    return false;
  }

  /** Whether a shared log passes two levels of relays, so that none sends over four copies. */
  default boolean isBranched() {
    return false;
  }

  /** How much else a shared log's leader knows that node to do. Those with least should relay. */
  default int dutiesOf(int node) {
    return 0;
  }

  /** Whether this node has heavy work besides the log, so that others should lead and relay. */
  default boolean hasOtherDuty() {
    return false;
  }

  /**
   * Whether the {@linkplain ReplicatedLog#stayingMembers others} have all that this member keeps
   * outside the log. Only a leader asks, again and again, before it removes that member.
   */
  default boolean mayLeave(int member) {
    return true;
  }

  /** The same before it adds that node. */
  default boolean mayJoin(int newcomer) {
    return true;
  }

  /**
   * A leader gets each report of its term, unless a later run of that node has rejoined.
   *
   * @param backs whether the node counts towards a majority, and has caught up since it started
   */
  default void heardFollower(
      int node, boolean backs, byte[] summary, MachineReport machine, DiskSpace space) {}

  /**
   * Where in the log the state lies that {@link #checkpoint} would save, if that is not the present
   * one. The log then saves each such state as soon as it is named.
   *
   * @param saved where the latest checkpoint lies, or the start of the log
   */
  default Optional<Manifest> earlierStateToSave(Manifest saved) {
    return Optional.empty();
  }

  /** Whether the machine has all that the last leader's will tell it for this term as leader. */
  default boolean isBriefedFor(long term) {
    return true;
  }

  /**
   * Whether this leader has put a caller's request in its log. After an outage it first lets other
   * sites object.
   */
  default boolean hasTakenCalls() {
    return true;
  }

  /** Whether the machine is still loading what it needs to work at full speed. */
  default boolean isCold() {
    return false;
  }

  /**
   * Takes bytes, perhaps none, for the log to carry with a message that goes through a relay. It
   * asks a leader about each follower, and a follower about its leader. The bytes may be lost.
   */
  default byte[] takePiggyback(int to) {
    return new byte[0];
  }

  /**
   * A leader that {@linkplain ReplicatedLog#takesTurns takes turns} has just sent that follower
   * entries. Whatever it is sent now shares their packet.
   */
  default void sentEntriesTo(int follower) {}

  /** Receives what {@link #takePiggyback} gave on that node. */
  default void receivePiggyback(int from, byte[] bytes) {}

  /** About how much a checkpoint in full would have to write, however little had changed. */
  long imageBytes();

  /** The size of the machine's working files, other than those that have one of these names. */
  long workingBytesExcept(Set<String> names);

  /** The room on the disk that work under way will still take, even if no entry is applied. */
  long promisedBytes();

  /**
   * Whether too much of what has been applied still waits in memory to be written. The node takes
   * no more entries meanwhile, so that a slow disk cannot exhaust its memory.
   */
  boolean congested();

  /**
   * Whether it has work that must go through the log however full the disks are. A node that is
   * nearly out of space then keeps its log as short as it can.
   */
  boolean cannotWaitForSpace();

  /**
   * Replaces the state with a checkpoint, this node's or a copy of another's, or with the empty
   * state if there is no folder. It is called before the first entry, and never while a checkpoint
   * is being saved. It must work on a full disk. The folder stays until a later checkpoint has been
   * saved or restored.
   *
   * @throws dev.escrow.base.MalformedException if the files are damaged
   */
  void restore(@Nullable String folder);

  /**
   * The log's {@link ReplicatedLog#leader} or {@link ReplicatedLog#term} has changed, or whether it
   * {@link ReplicatedLog#leads}. A deposed leader hears this before any entry not its own is
   * applied.
   */
  void leadershipChanged();

  /**
   * The leader of that term has sent entries or a heartbeat, when its monotonic clock showed so
   * much. Such messages can come late, and out of order.
   */
  void heardLeader(long term, long leaderNanos);
}
