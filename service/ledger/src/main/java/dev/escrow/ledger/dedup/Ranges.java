package dev.escrow.ledger.dedup;

import static dev.escrow.base.Invariants.check;
import static dev.escrow.ledger.model.ChargeRecord.ALL_RANGES;
import static dev.escrow.ledger.model.ChargeRecord.RANGES;

import dev.escrow.base.Decoder;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import java.util.stream.IntStream;

/** Sets of the IDs' {@linkplain ChargeRecord#RANGES hash ranges}, which have a bit for each. */
public final class Ranges {
  private Ranges() {}

  /** The ranges of one of so many equal slices. */
  public static int ofSlice(int number, int count) {
    check(RANGES % count == 0, "a slice consists of whole ranges");
    int width = RANGES / count;
    return ((1 << width) - 1) << (number * width);
  }

  public static boolean contain(int ranges, Key id) {
    return (ranges >> ChargeRecord.rangeOf(id) & 1) != 0;
  }

  public static boolean include(int ranges, int others) {
    return (others & ~ranges) == 0;
  }

  public static IntStream stream(int ranges) {
    return IntStream.range(0, RANGES).filter(range -> (ranges >> range & 1) != 0);
  }

  public static int decode(Decoder in) {
    return in.below(ALL_RANGES + 1);
  }
}
