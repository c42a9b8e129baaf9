package dev.escrow.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.core.dedup.Position;
import dev.escrow.core.proto.UncopiedSpendingState;
import dev.escrow.core.proto.UncopiedSpendingState.Mark;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;

/**
 * The spending that other sites have told this one of ahead of its own IDs.
 *
 * <p>Totals overtake the stream of charges: by a moment, or by minutes after a cut. If their payer
 * is lost meanwhile, no index can find the duplicates among those charges, and a retry is charged
 * again. So that spending is written off, as if its report had never come.
 *
 * <p>A steward drops a note once its watermark has passed it. An heir logs no watermarks, so it
 * keeps the notes of its steward's spending until a whole generation has followed theirs.
 */
final class UncopiedSpending implements Component {
  /** Notes are dropped unread in blocks of at most so many, and one entry reads at most a block. */
  private static final int BLOCK = 4096;

  /**
   * The notes of one payer in one slot: for each rise of its totals, the position and the units.
   */
  private record Rises(int slot, int payer, Shelf.Spool spool, ArrayDeque<Mark> blocks) {
    void dropFirstBlock() {
      spool.trim(blocks.removeFirst().getEnd());
    }
  }

  private final Site site;
  private final Shelf shelf;

  /** Only those that have notes, by the number of their spool. */
  private final Map<Integer, Rises> byStream = new TreeMap<>();

  UncopiedSpending(Site site, Shelf shelf) {
    this.site = site;
    this.shelf = shelf;
  }

  /** Takes totals that have come from their payer, before the book learns them. */
  void note(Book book, int payer, Totals news) {
    int slot = site.topology.slotOf(book.account);
    if (payer == site.self || news.position() <= site.comparisons.watermark(slot, payer)) {
      return;
    }
    Totals known = book.totals(payer);
    if (news.position() <= known.position()) {
      return;
    }
    Rises rises = risesOf(slot, payer);
    long highest = news.position();
    if (!rises.blocks.isEmpty() && rises.spool.end() % BLOCK != 0) {
      highest = Math.max(highest, rises.blocks.removeLast().getHighest());
    }
    Encoder out = new Encoder();
    book.account.encode(out.count(news.position()).count(news.spent() - known.spent()));
    rises.spool.append(out.take());
    rises.blocks.add(Mark.newBuilder().setHighest(highest).setEnd(rises.spool.end()).build());
  }

  private Rises risesOf(int slot, int payer) {
    return byStream.computeIfAbsent(
        slot * Topology.MAX_SITES + payer,
        number ->
            new Rises(slot, payer, Spools.UNCOPIED_SPENDING.on(shelf, number), new ArrayDeque<>()));
  }

  void dropCopied() {
    for (var each = byStream.values().iterator(); each.hasNext(); ) {
      Rises rises = each.next();
      while (!rises.blocks.isEmpty() && isCopied(rises, rises.blocks.getFirst().getHighest())) {
        rises.dropFirstBlock();
      }
      if (rises.blocks.isEmpty()) {
        each.remove();
      }
    }
  }

  private boolean isCopied(Rises rises, long position) {
    return site.topology.stewardOfSlot(rises.slot) == site.self
        ? position <= site.comparisons.watermark(rises.slot, rises.payer)
        : Position.generation(position) < site.generations.current() - 1;
  }

  /** Whether notes of fenced payers are left in the slot. */
  boolean hasOfFenced(int slot) {
    return byStream.values().stream().anyMatch(rises -> isOfFenced(rises, slot));
  }

  private boolean isOfFenced(Rises rises, int slot) {
    return rises.slot == slot
        && site.topology.roster().isFenced(rises.payer)
        && !rises.blocks.isEmpty();
  }

  /**
   * Hands on the next block of a fenced payer's spending whose charges never came. The slot's index
   * must have been recovered.
   */
  void takeLost(int slot, int payer, ObjLongConsumer<Key> taker) {
    Rises rises = byStream.get(slot * Topology.MAX_SITES + payer);
    if (rises == null || rises.blocks.isEmpty()) {
      return;
    }
    for (long next = rises.spool.start(); next < rises.blocks.getFirst().getEnd(); next++) {
      Decoder in = new Decoder(rises.spool.read(next));
      if (!isCopied(rises, in.count())) {
        long units = in.count();
        taker.accept(Key.decode(in), units);
      }
    }
    rises.dropFirstBlock();
  }

  @Override
  public UncopiedSpendingState save() {
    var state = UncopiedSpendingState.newBuilder();
    for (Rises rises : byStream.values()) {
      state
          .addStreamsBuilder()
          .setSlot(rises.slot)
          .setPayer(rises.payer)
          .addAllBlocks(rises.blocks);
    }
    return state.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    for (var each : UncopiedSpendingState.parseFrom(saved).getStreamsList()) {
      risesOf(each.getSlot(), each.getPayer()).blocks.addAll(each.getBlocksList());
    }
  }
}
