package dev.escrow.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.core.Message.Sale;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.core.proto.PurchaseListState;
import dev.escrow.core.proto.PurchaseListState.Mark;
import java.util.ArrayDeque;

/**
 * The purchases under callers' own IDs that this site remembers, in the order in which it heard of
 * them. A new site must be sent them, and {@link PurchaseIds} can only look one up. A purchase is
 * listed each time that it is heard of, since a check for a repeat would read the disk.
 */
final class PurchaseList implements Component {
  /** A record outlasts its ID by at most this long. */
  private static final long MARK_SECONDS = 6 * 60 * 60;

  private final Site site;
  private final PurchaseIds ids;
  private final Shelf.Spool spool;
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();

  PurchaseList(Site site, PurchaseIds ids, Shelf.Spool spool) {
    this.site = site;
    this.ids = ids;
    this.spool = spool;
  }

  void add(Sale sale) {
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

  void dropExpired() {
    while (!marks.isEmpty() && ids.hasEnded(marks.getFirst().getSecond())) {
      spool.trim(marks.removeFirst().getEnd());
    }
  }

  long start() {
    return spool.start();
  }

  long end() {
    return spool.end();
  }

  Sale get(long position) {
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
