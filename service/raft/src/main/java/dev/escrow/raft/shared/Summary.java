package dev.escrow.raft.shared;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.raft.vault.Stock;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells the sequencer of its parts, in each of Raft's reports.
 *
 * @param version the newest that its release knows, or 0 if it has not said
 * @param speedNanos see {@link Loop#referenceNanos}. It is 0 if unknown or of no concern
 */
record Summary(int version, int speedNanos, Stock stock, List<Holding> holdings) {
  static final Summary NONE = new Summary(0, 0, Stock.NONE, List.of());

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
    return out.take();
  }

  static Summary decode(byte[] bytes, int parts) {
    Decoder in = new Decoder(bytes);
    int version = in.below(Integer.MAX_VALUE);
    int speedNanos = in.below(Integer.MAX_VALUE);
    Stock stock = Stock.read(in, parts);
    List<Holding> holdings = new ArrayList<>();
    while (in.hasMore()) {
      holdings.add(new Holding(in.below(parts), in.word(), in.flag(), in.flag(), in.count()));
    }
    return new Summary(version, speedNanos, stock, holdings);
  }
}
