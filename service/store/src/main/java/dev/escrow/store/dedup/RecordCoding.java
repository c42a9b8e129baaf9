package dev.escrow.store.dedup;

import dev.escrow.base.MalformedException;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.Topology;
import dev.escrow.store.file.FrameFile;
import dev.escrow.store.ids.Cursor;
import dev.escrow.store.lsm.Page;
import java.util.Arrays;
import java.util.List;

/**
 * How a {@link RecordRun}'s records lie in its {@linkplain Page pages}. After its key, a record has
 * the rest of its ID, its payer, its sequence number, its tick less the run's first, its kind, its
 * units and its account.
 *
 * <p>The account is the largest field, and one account can have most of a slot's charges. So a page
 * remembers one account for each value of an account's lowest bits, and names a remembered account
 * by those bits alone.
 */
record RecordCoding(RecordBounds bounds, int sequenceBits, int tickBits) {
  private static final int UNITS_ORDER = 1;
  private static final int NICKNAME_BITS = 5;
  private static final int NICKNAMES = 1 << NICKNAME_BITS;

  /**
   * Two codes of 127 bits, 64 of ID, 5 of payer, 36 and 63 of order, 16 of kind, 129 of account.
   */
  private static final int MAX_ROW_BYTES = 71;

  static RecordCoding of(RecordBounds bounds) {
    long sequences = bounds.last().toList().stream().mapToLong(Position::sequence).max().orElse(0);
    return new RecordCoding(
        bounds, Page.widthOf(sequences), Page.widthOf(bounds.lastTick() - bounds.firstTick()));
  }

  Page.Writer<RecordCursor> writer() {
    return new Writer(this);
  }

  RecordCursor reader(FrameFile file, List<Page.Range> ranges) {
    return new Reader(this, new Page.Reader(file, bounds.rows(), ranges));
  }

  private static int nicknameOf(long accountLow) {
    return (int) accountLow & (NICKNAMES - 1);
  }

  private static final class Writer extends Page.Writer<RecordCursor> {
    private final RecordCoding coding;
    private final long[] accounts = new long[2 * NICKNAMES];

    Writer(RecordCoding coding) {
      super(coding.bounds.rows(), MAX_ROW_BYTES);
      this.coding = coding;
    }

    @Override
    public void putValue(RecordCursor record, boolean startsPage) {
      if (startsPage) {
        Arrays.fill(accounts, 0);
      }
      putBits(Integer.toUnsignedLong(record.middle), Integer.SIZE);
      putBits(record.payer, Cursor.SITE_BITS);
      putBits(Position.sequence(record.position), coding.sequenceBits);
      putBits(record.tick - coding.bounds.firstTick(), coding.tickBits);
      putCode(record.kind, 0);
      putCode(record.units, UNITS_ORDER);
      int alias = nicknameOf(record.accountLow);
      if (accounts[2 * alias] == record.accountHigh
          && accounts[2 * alias + 1] == record.accountLow) {
        putBits(1 | (long) alias << 1, 1 + NICKNAME_BITS);
      } else {
        putBits(0, 1);
        putBits(record.accountHigh, Long.SIZE);
        putBits(record.accountLow, Long.SIZE);
        accounts[2 * alias] = record.accountHigh;
        accounts[2 * alias + 1] = record.accountLow;
      }
    }
  }

  private static final class Reader extends RecordCursor {
    private final RecordCoding coding;
    private final Page.Reader in;
    private final long[] accounts = new long[2 * NICKNAMES];

    Reader(RecordCoding coding, Page.Reader in) {
      this.coding = coding;
      this.in = in;
    }

    @Override
    public boolean advance() {
      if (!in.beginRow(this)) {
        return false;
      }
      if (in.startsPage()) {
        Arrays.fill(accounts, 0);
      }
      middle = (int) in.bits(Integer.SIZE);
      payer = (int) in.bits(Cursor.SITE_BITS);
      position = Position.of(coding.bounds.generation(), in.bits(coding.sequenceBits));
      tick = coding.bounds.firstTick() + in.bits(coding.tickBits);
      kind = (int) in.code(0);
      units = in.code(UNITS_ORDER);
      readAccount();
      in.endRow();
      if (payer >= Topology.MAX_SITES || kind < 0 || kind >= ChargeRecord.Kind.ALL.size()) {
        throw new MalformedException("a record of the index has an unknown payer or kind");
      }
      return true;
    }

    private void readAccount() {
      if (in.bits(1) == 1) {
        int alias = (int) in.bits(NICKNAME_BITS);
        accountHigh = accounts[2 * alias];
        accountLow = accounts[2 * alias + 1];
      } else {
        accountHigh = in.bits(Long.SIZE);
        accountLow = in.bits(Long.SIZE);
        accounts[2 * nicknameOf(accountLow)] = accountHigh;
        accounts[2 * nicknameOf(accountLow) + 1] = accountLow;
      }
    }
  }
}
