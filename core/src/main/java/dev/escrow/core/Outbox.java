package dev.escrow.core;

import dev.escrow.core.Message.Dated;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The records of one stream that the other site has not yet confirmed. Each is kept with the
 * checksum of the whole stream up to it, by which both ends tell that they mean the same history.
 * Payments are kept for longer, until they are {@linkplain Message.Settled settled}.
 *
 * <p>A bulk lane <em>withholds</em> the records that join it while its site is cut off. If that is
 * a steward and is then fenced, the log shows that it never had them, whatever the leaders did.
 */
public final class Outbox {
  private static final long NONE = Long.MAX_VALUE;

  private final int self;
  private final Lane lane;
  private final Shelf.Spool spool;
  private int checksum;
  private long confirmed;
  private long settled;

  /** The records from this one on hold no payment. */
  private long paymentsEnd;

  /** The records from this one on hold nothing but dates. */
  private long newsEnd;

  private Dated newestDate = Dated.NEVER;

  /** The records from this one on hold no date. */
  private long datesEnd;

  /** The records from this one on have never been free to leave. */
  private long withheld = NONE;

  /** This site's clock at the last date before those. */
  private long withheldMillis;

  Outbox(int self, Lane lane, Shelf.Spool spool) {
    this.self = self;
    this.lane = lane;
    this.spool = spool;
  }

  /** How many records have been confirmed. */
  public long start() {
    return confirmed;
  }

  long firstUnsettled() {
    return Math.max(settled, spool.start());
  }

  public long end() {
    return spool.end();
  }

  /** The end of the records that may be sent. */
  public long sendableEnd() {
    return Math.min(withheld, end());
  }

  long withheldMillis() {
    return withheldMillis;
  }

  void withhold() {
    withheldMillis = withheld == NONE ? newestDate.millis() : withheldMillis;
    withheld = sendableEnd();
  }

  void release() {
    withheld = NONE;
  }

  /** Of the whole stream. */
  public int checksum() {
    return checksum;
  }

  /** This record, which must be here, and as many of the next as fit in so many bytes. */
  public Frame frame(long first, int maxBytes) {
    return frame(first, end(), maxBytes);
  }

  /** The same among the records that may be sent. */
  public Frame frameToSend(long first, int maxBytes) {
    return frame(first, sendableEnd(), maxBytes);
  }

  private Frame frame(long first, long end, int maxBytes) {
    List<byte[]> records = new ArrayList<>();
    int lastChecksum = 0;
    long bytes = 0;
    do {
      byte[] kept = spool.read(first + records.size());
      int length = kept.length - Integer.BYTES;
      bytes += length;
      if (bytes <= maxBytes || records.isEmpty()) {
        records.add(Arrays.copyOf(kept, length));
        lastChecksum = checksumIn(kept);
      }
    } while (bytes < maxBytes && first + records.size() < end);
    return new Frame(
        self, lane, first, records, lastChecksum, first < datesEnd ? newestDate : null);
  }

  void append(byte[] record) {
    checksum = Frame.extend(checksum, record);
    spool.append(
        ByteBuffer.allocate(record.length + Integer.BYTES).put(record).putInt(checksum).array());
  }

  /** Whether the stream began with so many records. Those before the start were checked already. */
  boolean began(long records, int theirChecksum) {
    return records <= start()
        || (records <= end() && checksumIn(spool.read(records - 1)) == theirChecksum);
  }

  long newsEnd() {
    return newsEnd;
  }

  void nextHoldsNews() {
    newsEnd = end() + 1;
  }

  void nextHolds(Dated date) {
    newestDate = date;
    datesEnd = end() + 1;
  }

  void nextHoldsAPayment() {
    paymentsEnd = end() + 1;
  }

  void confirm(long records) {
    confirmed = Math.max(confirmed, records);
    trim();
  }

  void settle(long records) {
    settled = Math.max(settled, records);
    trim();
  }

  private void trim() {
    long needless = settled < paymentsEnd ? Math.min(settled, confirmed) : confirmed;
    if (needless > spool.start()) {
      spool.trim(needless);
    }
  }

  private static int checksumIn(byte[] kept) {
    return ByteBuffer.wrap(kept).getInt(kept.length - Integer.BYTES);
  }

  void save(Encoder out) {
    out.checksum(checksum).count(confirmed).count(settled).count(paymentsEnd).count(newsEnd);
    out.count(datesEnd).signed(withheld == NONE ? -1 : withheld).count(withheldMillis);
    if (datesEnd > 0) {
      newestDate.encode(out);
    }
  }

  void load(Decoder in) {
    checksum = in.checksum();
    confirmed = in.count();
    settled = in.count();
    paymentsEnd = in.count();
    newsEnd = in.count();
    datesEnd = in.count();
    withheld = in.signed();
    withheld = withheld < 0 ? NONE : withheld;
    withheldMillis = in.count();
    if (datesEnd > 0) {
      newestDate = Dated.decode(in);
    }
  }
}
