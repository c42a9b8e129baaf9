package dev.escrow.ledger.context;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.channel.MessageCodec;
import dev.escrow.ledger.channel.Outbox;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.SaleCopiesState;
import dev.escrow.ledger.proto.SaleCopiesState.KeptCopies;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.ledger.state.Spools;
import java.util.Arrays;

/**
 * Makes a message that has reached one member reach all, even if its origin is lost.
 *
 * <p>This is lazy reliable broadcast (Cachin, Guerraoui and Rodrigues, 2011). The origin numbers
 * its messages, and each says up to which number they have <em>spread</em> to every member. A
 * receiver keeps the later ones, and passes them on if their origin is fenced.
 */
public final class LazyBroadcast implements Component {
  /** What this site keeps for one origin. */
  private static final class Kept {
    final LedgerStorage.Spool spool;

    /** Every message in the spool has at most this number. */
    long highest;

    // The same is true of that number and the records before that end.
    long marked;
    long markedEnd;

    Kept(LedgerStorage.Spool spool) {
      this.spool = spool;
    }
  }

  private final LedgerContext site;

  /** By origin. */
  private final Kept[] kept = new Kept[Topology.MAX_SITES];

  // This site's messages: all of them, those that every member has, and those of the present mark.
  private long sent;
  private long spread;
  private long marked;

  /** How long each lane to each site was at the mark. */
  private final long[] markedEnds = new long[2 * Topology.MAX_SITES];

  public LazyBroadcast(LedgerContext site, LedgerStorage storage, Spools spools) {
    this.site = site;
    Arrays.setAll(kept, origin -> new Kept(spools.on(storage, origin)));
  }

  public long takeNumber() {
    return ++sent;
  }

  /** The last number that was taken. */
  public long sent() {
    return sent;
  }

  /** Every member has this site's messages up to this number. */
  public long spread() {
    return spread;
  }

  /**
   * Follows the sealing of an entry's records.
   *
   * @param allAreQueued whether every numbered message is in the outboxes by now
   */
  public void endEntry(boolean allAreQueued) {
    if (spread < marked && markIsConfirmed()) {
      spread = marked;
      Arrays.fill(markedEnds, 0);
    }
    if (spread == marked && marked < sent && allAreQueued) {
      marked = sent;
      Arrays.setAll(markedEnds, index -> outbox(index).end());
    }
  }

  private boolean markIsConfirmed() {
    for (int index = 0; index < 2 * site.topology.size(); index++) {
      if (!site.streams.isFenced(index / 2) && outbox(index).start() < markedEnds[index]) {
        return false;
      }
    }
    return true;
  }

  private Outbox outbox(int index) {
    return site.streams.outbox(index / 2, Lane.ALL.get(index % 2));
  }

  /** Keeps the message at least until its origin says that this number has spread. */
  public void keep(int origin, Message message, long number) {
    kept[origin].spool.append(MessageCodec.recordOf(message));
    kept[origin].highest = Math.max(kept[origin].highest, number);
  }

  /** A fenced origin's messages are dropped only as they are passed on. */
  public void onSpread(int origin, long number) {
    Kept ofOrigin = kept[origin];
    if (number >= ofOrigin.marked && site.topology.roster().has(origin)) {
      ofOrigin.spool.trim(ofOrigin.markedEnd);
      ofOrigin.marked = ofOrigin.highest;
      ofOrigin.markedEnd = ofOrigin.spool.end();
    }
  }

  /** How many messages from fenced sites some member may lack. */
  public long ofLostSites() {
    long count = 0;
    for (int rest = site.topology.roster().fenced(); rest != 0; rest &= rest - 1) {
      LedgerStorage.Spool spool = kept[Integer.numberOfTrailingZeros(rest)].spool;
      count += spool.end() - spool.start();
    }
    return count;
  }

  /** Sends every member the first of those, and drops it. */
  public void passOnNext() {
    for (int rest = site.topology.roster().fenced(); rest != 0; rest &= rest - 1) {
      LedgerStorage.Spool spool = kept[Integer.numberOfTrailingZeros(rest)].spool;
      if (spool.start() < spool.end()) {
        MessageCodec.skim(spool.read(spool.start()), copy -> site.sendInBulk(site.others(), copy));
        spool.trim(spool.start() + 1);
        return;
      }
    }
  }

  @Override
  public SaleCopiesState save() {
    var state = SaleCopiesState.newBuilder().setSent(sent).setSpread(spread).setMarked(marked);
    Arrays.stream(markedEnds, 0, 2 * site.topology.size()).forEach(state::addMarkedEnds);
    for (Kept each : Arrays.copyOf(kept, site.topology.size())) {
      state.addKept(
          KeptCopies.newBuilder()
              .setHighest(each.highest)
              .setMarked(each.marked)
              .setMarkedEnd(each.markedEnd));
    }
    return state.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    SaleCopiesState state = SaleCopiesState.parseFrom(saved);
    sent = state.getSent();
    spread = state.getSpread();
    marked = state.getMarked();
    for (int index = 0; index < state.getMarkedEndsCount(); index++) {
      markedEnds[index] = state.getMarkedEnds(index);
    }
    for (int origin = 0; origin < state.getKeptCount(); origin++) {
      KeptCopies each = state.getKept(origin);
      kept[origin].highest = each.getHighest();
      kept[origin].marked = each.getMarked();
      kept[origin].markedEnd = each.getMarkedEnd();
    }
  }
}
