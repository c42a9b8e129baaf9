package dev.escrow.raft.recovery;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.host.BootMemory;
import dev.escrow.raft.model.CrashVector;
import dev.escrow.raft.model.Membership;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.model.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What this machine remembers, apart from its disk, of the changes of members that it has
 * acknowledged: a position that any log reaches only if it holds all those that were committed.
 *
 * <p>A machine has no mark from when it starts until its node is proven. From then on the mark
 * moves before any acknowledgement of a new membership or in a new term, through every restart of
 * the process. So a site whose processes were all killed can tell that it has not gone back to an
 * earlier list of nodes, though a site that lost power cannot.
 *
 * <p>A machine that has been replaced misses what its replacement acknowledges, so it drops its
 * mark when it hears of that run. The marks hold the {@link CrashVector} too, so that among enough
 * marked machines one always tells it, whatever has happened to their disks.
 */
public final class Mark {
  /** A mark outlasts a migration of the data folder, so its format has its own version. */
  private static final int VERSION = 4;

  private final BootMemory memory;
  private final Replica replica;
  private final int self;
  private @Nullable Position position;
  private @Nullable Membership marked;
  private CrashVector runs = CrashVector.NONE;

  /** The runs begun on this machine, which may come to supersede the node's among those. */
  private final List<Long> begun = new ArrayList<>();

  public Mark(BootMemory memory, Replica replica, int self) {
    this.self = self;
    this.memory = memory;
    this.replica = replica;
    Decoder in = new Decoder(memory.read());
    if (in.hasMore() && in.tag() == VERSION) {
      position = Position.read(in);
      runs = CrashVector.read(in);
      begun.addAll(in.all(in::word));
    }
  }

  Optional<Position> position() {
    return Optional.ofNullable(position);
  }

  /** The node has just been proven, so its log holds all that it has ever acknowledged. */
  void set() {
    position = replica.last();
    marked = replica.membership();
    keepRuns();
    save();
  }

  /** Call it after each sync, before anybody hears of that. */
  public void synced() {
    keepRuns();
    Position last = replica.syncedLast();
    if (position != null
        && last.reaches(position)
        && (last.term() != position.term() || !replica.syncedMembership().equals(marked))) {
      position = last;
      marked = replica.syncedMembership();
      save();
    }
  }

  /** The runs that this machine has known of, though its disk may have forgotten them. */
  CrashVector runs() {
    return runs;
  }

  void beginRun(long run) {
    begun.add(run);
    save();
  }

  /** A machine that has run as this node since may have acknowledged more than this one has. */
  void checkOwnRun() {
    long known = replica.runs().of(self);
    if (position != null && known > runs.of(self) && !begun.contains(known)) {
      position = null;
      save();
    }
  }

  private void keepRuns() {
    checkOwnRun();
    if (position != null && !runs.covers(replica.runs())) {
      runs = runs.and(replica.runs());
      save();
    }
  }

  private void save() {
    begun.removeIf(run -> run <= runs.of(self));
    Encoder out = new Encoder();
    if (position != null) {
      position.write(out.tag(VERSION));
      runs.write(out);
      out.all(begun, run -> out.word(run));
    }
    memory.write(out.take());
  }
}
