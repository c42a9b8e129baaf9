package dev.escrow.ledger.channel;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.LaneHeader;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Topology;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Consecutive records of one stream, on their way from a site. A repeat does no harm.
 *
 * @param checksum of the whole stream, up to the frame's end
 */
public record Frame(
    int from, Lane lane, long first, List<byte[]> records, int checksum, LaneHeader header) {
  /** The same without its records. */
  public Frame headerOnly() {
    return new Frame(from, lane, 0, List.of(), 0, header);
  }

  public long end() {
    return first + records.size();
  }

  public int bytes() {
    int bytes = 0;
    for (byte[] record : records) {
      bytes += record.length;
    }
    return bytes;
  }

  /** A little more than it takes when encoded. */
  public int wireBytes() {
    return bytes() + 2 * records.size() + 16 + header.wireBytes();
  }

  /**
   * Whether it holds the next record of a stream that has got so far. It does not if its sender has
   * gone back in time, and has written other records under the same numbers.
   */
  public boolean continues(long cursor, int checksumSoFar) {
    if (cursor < first || cursor >= end()) {
      return false;
    }
    int running = checksumSoFar;
    for (byte[] record : records.subList((int) (cursor - first), records.size())) {
      running = extend(running, record);
    }
    return running == checksum;
  }

  /** Its records from the cursor on, which it must {@link #continues continue}, in small frames. */
  public List<Frame> split(long cursor, int checksumSoFar, int pieceBytes) {
    List<Frame> pieces = new ArrayList<>();
    int running = checksumSoFar;
    for (int start = (int) (cursor - first), end = start; start < records.size(); start = end) {
      for (int bytes = 0; bytes < pieceBytes && end < records.size(); end++) {
        bytes += records.get(end).length;
        running = extend(running, records.get(end));
      }
      pieces.add(
          new Frame(from, lane, first + start, records.subList(start, end), running, header));
    }
    return pieces;
  }

  public static int extend(int checksum, byte[] record) {
    var crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Integer.BYTES).putInt(checksum).array());
    crc.update(record);
    return (int) crc.getValue();
  }

  public void encode(Encoder out) {
    out.count(from).count(lane.ordinal()).count(first);
    header.encode(out.all(records, out::blob).checksum(checksum));
  }

  public static Frame decode(Decoder in) {
    return new Frame(
        in.below(Topology.MAX_SITES),
        Lane.decode(in),
        in.count(),
        in.all(in::blob),
        in.checksum(),
        LaneHeader.decode(in));
  }

  /**
   * Whether a caller may be waiting for any of it. It throws a {@link MalformedException} now, so
   * that a bad record never reaches the receiver's log.
   */
  public boolean isHurried(int receiver) {
    Configuration configuration = header.configuration();
    if (configuration != null && configuration.roster().isFenced(receiver)) {
      throw new MalformedException("a roster in which its receiver is fenced");
    }
    boolean[] hurried = {false};
    for (byte[] record : records) {
      MessageCodec.skim(record, message -> hurried[0] |= !(message instanceof Message.Leisurely));
    }
    return hurried[0];
  }
}
