package dev.escrow.server.peer;

import dev.escrow.host.Network;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Messages on a connection between nodes. Each follows eight bytes: the version (4 bits), its type
 * (4 bits), its length (24 bits), and a CRC32C of those and the message.
 */
final class Frames {
  static final int HEADER_BYTES = 8;

  /** The type of the first frame. A message's type is the ordinal of its channel. */
  static final int HELLO = 15;

  /** A {@link SiteSizes.Report} that replaces the one in the first frame. */
  static final int SIZES = 14;

  /** The names of all nodes in the order of the sender's file. It is sent from version 14. */
  static final int POSITIONS = 13;

  private static final int VERSION = 6;

  private Frames() {}

  record Frame(int type, byte[] message) {}

  static void write(ByteBuf out, int type, byte[] message) {
    int header = VERSION << 28 | type << 24 | message.length;
    out.ensureWritable(HEADER_BYTES + message.length);
    out.writeInt(header).writeInt(checksum(header, message)).writeBytes(message);
  }

  /** Takes the next frame, or nothing if it has not all arrived. */
  static @Nullable Frame read(ByteBuf in, int maxBytes) {
    if (in.readableBytes() < HEADER_BYTES) {
      return null;
    }
    int header = in.getInt(in.readerIndex());
    int length = header & 0xff_ffff;
    if (header >>> 28 != VERSION) {
      throw new CorruptedFrameException("it speaks another protocol, or TLS where we do not");
    }
    if (length > Math.min(maxBytes, Network.MAX_MESSAGE_BYTES)) {
      throw new CorruptedFrameException("a frame of " + length + " bytes is too long");
    }
    if (in.readableBytes() < HEADER_BYTES + length) {
      return null;
    }
    int expected = in.skipBytes(Integer.BYTES).readInt();
    byte[] message = new byte[length];
    in.readBytes(message);
    if (checksum(header, message) != expected) {
      throw new CorruptedFrameException("a frame was damaged on the way");
    }
    return new Frame(header >>> 24 & 0xf, message);
  }

  private static int checksum(int header, byte[] message) {
    var crc = new CRC32C();
    for (int shift = 24; shift >= 0; shift -= 8) {
      crc.update(header >>> shift);
    }
    crc.update(message);
    return (int) crc.getValue();
  }
}
