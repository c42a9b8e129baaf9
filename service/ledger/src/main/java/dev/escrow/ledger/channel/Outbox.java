package dev.escrow.ledger.channel;

import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.LaneHeader;
import dev.escrow.ledger.proto.StreamsProto;
import dev.escrow.ledger.state.LedgerStorage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * The records of one stream that the other site has not yet confirmed. Each is kept with the
 * checksum of the whole stream up to it, by which both ends tell that they mean the same history.
 */
public final class Outbox {
  private final int self;
  private final Lane lane;
  private final LedgerStorage.Spool spool;
  private final Supplier<LaneHeader> header;
  private int checksum;

  Outbox(int self, Lane lane, LedgerStorage.Spool spool, Supplier<LaneHeader> header) {
    this.self = self;
    this.lane = lane;
    this.spool = spool;
    this.header = header;
  }

  /** How many records have been confirmed. */
  public long start() {
    return spool.start();
  }

  public long end() {
    return spool.end();
  }

  /** Of the whole stream. */
  public int checksum() {
    return checksum;
  }

  /** This record, which must be here, and as many of the next as fit in so many bytes. */
  public Frame frame(long first, int maxBytes) {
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
    } while (bytes < maxBytes && first + records.size() < end());
    return new Frame(self, lane, first, records, lastChecksum, header.get());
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

  void confirm(long records) {
    if (records > start()) {
      spool.trim(records);
    }
  }

  private static int checksumIn(byte[] kept) {
    return ByteBuffer.wrap(kept).getInt(kept.length - Integer.BYTES);
  }

  void save(StreamsProto.LanePair.Builder saved) {
    saved.setSentChecksum(checksum);
  }

  void load(StreamsProto.LanePair saved) {
    checksum = saved.getSentChecksum();
  }
}
