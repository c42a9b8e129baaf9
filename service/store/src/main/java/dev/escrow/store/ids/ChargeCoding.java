package dev.escrow.store.ids;

import dev.escrow.ledger.model.Position;
import dev.escrow.store.file.FrameFile;
import dev.escrow.store.lsm.Page;
import java.util.List;

/**
 * How a {@link SSTable}'s charges lie in its {@linkplain Page pages}. After its key, a charge has
 * its stamp less the run's earliest, and its units in an Exp-Golomb code. A larger run has smaller
 * gaps between keys but more seconds, so a charge takes between 11 and 12 bytes in a run of any
 * size.
 *
 * <p>One more bit says whether a position follows, which takes up to 5 bytes at any real rate. It
 * is the change of generation since the page's last position, the width of the sequence number, and
 * that number.
 */
record ChargeCoding(long rows, long baseStamp, int stampBits) {
  private static final int UNITS_ORDER = 1;
  private static final int WIDTH_BITS = 6;

  /** Two codes of 127 bits, 32 bits of key, 37 of stamp and 102 of position. */
  private static final int MAX_ROW_BYTES = 54;

  static ChargeCoding of(Extent run) {
    long stamps = Cursor.stamp(run.lastSecond() - run.firstSecond() + 1, 0);
    return new ChargeCoding(
        run.puts(), Cursor.stamp(run.firstSecond(), 0), Page.widthOf(stamps - 1));
  }

  Page.Writer<Cursor> writer() {
    return new Writer(this);
  }

  Cursor reader(FrameFile file, List<Page.Range> ranges) {
    return new Reader(this, new Page.Reader(file, rows, ranges));
  }

  private static final class Writer extends Page.Writer<Cursor> {
    private final ChargeCoding coding;
    private long lastGeneration;

    Writer(ChargeCoding coding) {
      super(coding.rows, MAX_ROW_BYTES);
      this.coding = coding;
    }

    @Override
    public void putValue(Cursor charge, boolean startsPage) {
      lastGeneration = startsPage ? 0 : lastGeneration;
      putBits(charge.stamp - coding.baseStamp, coding.stampBits);
      putCode(charge.units, UNITS_ORDER);
      putBits(charge.position == Position.START ? 0 : 1, 1);
      if (charge.position != Position.START) {
        putPosition(charge.position);
      }
    }

    private void putPosition(long position) {
      long change = Position.generation(position) - lastGeneration;
      putCode((change << 1) ^ (change >> 63), 0);
      lastGeneration += change;
      long sequence = Position.sequence(position);
      int width = Page.widthOf(sequence);
      putBits(width, WIDTH_BITS);
      putBits(sequence, width);
    }
  }

  private static final class Reader extends Cursor {
    private final ChargeCoding coding;
    private final Page.Reader in;
    private long generation;

    Reader(ChargeCoding coding, Page.Reader in) {
      this.coding = coding;
      this.in = in;
    }

    @Override
    public boolean advance() {
      if (!in.beginRow(this)) {
        return false;
      }
      generation = in.startsPage() ? 0 : generation;
      stamp = coding.baseStamp + in.bits(coding.stampBits);
      units = in.code(UNITS_ORDER);
      position = in.bits(1) == 0 ? Position.START : nextPosition();
      in.endRow();
      return true;
    }

    private long nextPosition() {
      long folded = in.code(0);
      generation += (folded >>> 1) ^ -(folded & 1);
      return Position.of(generation, in.bits((int) in.bits(WIDTH_BITS)));
    }
  }
}
