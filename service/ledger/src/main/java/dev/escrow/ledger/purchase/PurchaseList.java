package dev.escrow.ledger.purchase;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.ids.PurchaseIds;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.Sale;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.PurchaseListState;
import dev.escrow.ledger.proto.PurchaseListState.Mark;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.LedgerStorage;
import java.util.ArrayDeque;

/**
 * The purchases under callers' own IDs that this site remembers, in the order in which it heard of
 * them. A new site must be sent them, and {@link PurchaseIds} can only look one up. A purchase is
 * listed each time that it is heard of, since a check for a repeat would read the disk.
 */
public final class PurchaseList implements Component {
  /** A record outlasts its ID by at most this long. */
  private static final long MARK_SECONDS = 6 * 60 * 60;

  private final LedgerContext site;
  private final PurchaseIds ids;
  private final LedgerStorage.Spool spool;
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();

  public PurchaseList(LedgerContext site, PurchaseIds ids, LedgerStorage.Spool spool) {
    this.site = site;
    this.ids = ids;
    this.spool = spool;
  }

  /** The release before 1.0 kept IDs without their accounts. This key only selects the slot. */
  public static Key standInFor(int slot) {
    return new Key(0, (long) slot << 33);
  }

  /** Whether it was made before a migration. It may then be a note on an ID, such as a block. */
  public boolean isImported(Sale sale) {
    return sale.account().equals(standInFor(site.topology.slotOf(sale.account())));
  }

  public void add(Sale sale) {
    Encoder out = new Encoder();
    sale.account().encode(out);
    sale.id().encode(out);
    spool.append(out.count(sale.units()).count(sale.seller()).take());
    long second = Math.ceilDiv(site.nowSecond(), MARK_SECONDS) * MARK_SECONDS;
    if (!marks.isEmpty() && marks.getLast().getSecond() == second) {
      marks.removeLast();
    }
    marks.add(Mark.newBuilder().setSecond(second).setEnd(spool.end()).build());
  }

  public void dropExpired() {
    while (!marks.isEmpty() && ids.hasEnded(marks.getFirst().getSecond())) {
      spool.trim(marks.removeFirst().getEnd());
    }
  }

  public long start() {
    return spool.start();
  }

  public long end() {
    return spool.end();
  }

  public Sale get(long position) {
    Decoder in = new Decoder(spool.read(position));
    return Sale.ofId(Key.decode(in), Key.decode(in), in.count(), in.below(Topology.MAX_SITES));
  }

  @Override
  public PurchaseListState save() {
    return PurchaseListState.newBuilder().addAllMarks(marks).build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    marks.addAll(PurchaseListState.parseFrom(saved).getMarksList());
  }
}
