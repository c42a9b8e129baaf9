package dev.escrow.core;

import dev.escrow.core.Message.Dated;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.core.bytes.MalformedException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records of one stream, on their way from a site. A repeat does no harm.
 *
 * @param checksum of the whole stream, up to the frame's end
 * @param newestDate the stream's last as the frame left, unless that came before these records. It
 *     shows how long they have waited: see {@link Clocks}
 */
public record Frame(
    int from,
    Lane lane,
    long first,
    List<byte[]> records,
    int checksum,
    @Nullable Dated newestDate) {
  Frame(int from, Lane lane, long first, List<byte[]> records, int checksum) {
    this(from, lane, first, records, checksum, null);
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
    return bytes() + 2 * records.size() + 16 + (newestDate == null ? 0 : Dated.MAX_BYTES);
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
          new Frame(from, lane, first + start, records.subList(start, end), running, newestDate));
    }
    return pieces;
  }

  static int extend(int checksum, byte[] record) {
    var crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Integer.BYTES).putInt(checksum).array());
    crc.update(record);
    return (int) crc.getValue();
  }

  public void encode(Encoder out) {
    out.count(from).count(2L * lane.ordinal() + (newestDate == null ? 0 : 1));
    out.count(first).all(records, out::blob).checksum(checksum);
    if (newestDate != null) {
      newestDate.encode(out);
    }
  }

  public static Frame decode(Decoder in) {
    int from = in.below(Topology.MAX_SITES);
    int kind = in.below(2 * Lane.ALL.size());
    return new Frame(
        from,
        Lane.ALL.get(kind / 2),
        in.count(),
        in.all(in::blob),
        in.checksum(),
        kind % 2 == 0 ? null : Dated.decode(in));
  }

  /** Whether it holds a marker of a census. */
  public boolean holdsAMarker() {
    boolean[] found = {false};
    records.forEach(
        record -> MessageCodec.skim(record, m -> found[0] |= m instanceof Message.Step));
    return found[0];
  }

  /**
   * Whether a caller may be waiting for any of it. It throws a {@link MalformedException} now, so
   * that a bad record never reaches the receiver's log.
   */
  public boolean isHurried(int receiver) {
    boolean[] hurried = {false};
    for (byte[] record : records) {
      MessageCodec.skim(
          record,
          message -> {
            if (message instanceof Message.Step step && step.roster().isFenced(receiver)) {
              throw new MalformedException("a roster in which its receiver is fenced");
            }
            hurried[0] |= !(message instanceof Message.Leisurely);
          });
    }
    return hurried[0];
  }
}
