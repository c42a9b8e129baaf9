package dev.escrow.log;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.host.BootMemory;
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
 */
final class Mark {
  private final BootMemory memory;
  private final Replica replica;
  private @Nullable Position position;
  private @Nullable Membership marked;

  /** The highest number of any run on this machine before the present one. */
  private long earlierRun;

  private long run;

  Mark(BootMemory memory, Replica replica) {
    this.memory = memory;
    this.replica = replica;
    Decoder in = new Decoder(memory.read());
    if (in.hasMore() && in.tag() == Seal.VERSION) {
      position = Position.read(in);
      earlierRun = in.word();
    }
  }

  Optional<Position> position() {
    return Optional.ofNullable(position);
  }

  /** The node has just been proven, so its log holds all that it has ever acknowledged. */
  void set() {
    position = replica.last();
    marked = replica.membership();
    save();
  }

  /** Call it after each sync, before anybody hears of that. */
  void synced() {
    Position last = replica.syncedLast();
    if (position != null
        && last.reaches(position)
        && (last.term() != position.term() || !replica.syncedMembership().equals(marked))) {
      position = last;
      marked = replica.syncedMembership();
      save();
    }
  }

  void beginRun(long next) {
    earlierRun = Math.max(earlierRun, run);
    run = next;
    save();
  }

  /** A machine that has run as this node since may have acknowledged more than this one has. */
  void hearOfOwnRun(long known) {
    if (position != null && known > earlierRun && known != run) {
      position = null;
      save();
    }
  }

  private void save() {
    Encoder out = new Encoder();
    if (position != null) {
      position.write(out.tag(Seal.VERSION));
      out.word(Math.max(earlierRun, run));
    }
    memory.write(out.take());
  }
}
