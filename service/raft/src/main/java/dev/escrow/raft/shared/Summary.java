package dev.escrow.raft.shared;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.raft.vault.Stock;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells the sequencer of its parts, in each of Raft's reports.
 *
 * @param version the newest that its release knows, or 0 if it has not said
 * @param speedNanos see {@link Loop#referenceNanos}. It is 0 if unknown or of no concern
 * @param headroom see {@link Headroom}. A node states none before version 14, and then has the most
 */
record Summary(int version, int speedNanos, int headroom, Stock stock, List<Holding> holdings) {
  static final Summary NONE = new Summary(0, 0, Headroom.MOST, Stock.NONE, List.of());

  /** In place of a holding's part. */
  private static final int HEADROOM_FOLLOWS = Long.SIZE;

  /**
   * @param volunteers whether this run could lead the part at once
   * @param savedIndex where its checkpoint lies, once its own log has confirmed that
   */
  record Holding(int part, long run, boolean volunteers, boolean hasOtherDuty, long savedIndex) {}

  @Nullable Holding of(int part) {
    for (Holding holding : holdings) {
      if (holding.part == part) {
        return holding;
      }
    }
    return null;
  }

  byte[] encode() {
    Encoder out = new Encoder().count(version).count(speedNanos);
    stock.write(out);
    for (Holding it : holdings) {
      out.count(it.part).word(it.run).flag(it.volunteers).flag(it.hasOtherDuty);
      out.count(it.savedIndex);
    }
    if (headroom < Headroom.MOST) {
      out.count(HEADROOM_FOLLOWS).count(headroom);
    }
    return out.take();
  }

  static Summary decode(byte[] bytes, int parts) {
    Decoder in = new Decoder(bytes);
    int version = in.below(Integer.MAX_VALUE);
    int speedNanos = in.below(Integer.MAX_VALUE);
    Stock stock = Stock.read(in, parts);
    List<Holding> holdings = new ArrayList<>();
    int headroom = Headroom.MOST;
    while (in.hasMore()) {
      int part = in.below(HEADROOM_FOLLOWS + 1);
      if (part < parts) {
        holdings.add(new Holding(part, in.word(), in.flag(), in.flag(), in.count()));
      } else if (part == HEADROOM_FOLLOWS) {
        headroom = in.below(Headroom.MOST);
      } else {
        throw new MalformedException("a holding of a part that the site does not have");
      }
    }
    return new Summary(version, speedNanos, headroom, stock, holdings);
  }
}
