package dev.escrow.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.escrow.server.config.Address;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.List;

/** A gRPC caller that writes HTTP/2 by hand, ignores flow control, and reads only when told to. */
final class RawGrpc implements AutoCloseable {
  private static final int DATA = 0;
  private static final int HEADERS = 1;
  private static final int RESET = 3;
  private static final int SETTINGS = 4;
  private static final int PING = 6;
  private static final int UNKNOWN = 99;
  private static final int ACK = 1;
  private static final int END_HEADERS = 4;

  private final Socket socket = new Socket();
  private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();
  private int lastStream = -1;

  RawGrpc(Address address) throws IOException {
    socket.setReceiveBufferSize(4_096);
    socket.connect(address.resolve());
    unsent.writeBytes("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
    frame(SETTINGS, 0, 0, new byte[0]);
  }

  /** Returns the call's stream. An empty token sends none. */
  int open(String method, String token) {
    var block = new ByteArrayOutputStream();
    for (List<String> header :
        List.of(
            List.of(":method", "POST"),
            List.of(":scheme", "http"),
            List.of(":path", "/" + method),
            List.of("content-type", "application/grpc"),
            List.of("te", "trailers"),
            List.of("authorization", "Bearer " + token))) {
      block.write(0);
      header.forEach(text -> write(text, block));
    }
    lastStream += 2;
    frame(HEADERS, END_HEADERS, lastStream, block.toByteArray());
    return lastStream;
  }

  /** Sends all but the end of a message. */
  void begin(int stream, int messageBytes) {
    frame(DATA, 0, stream, ByteBuffer.allocate(5).put((byte) 0).putInt(messageBytes + 1).array());
    for (int left = messageBytes; left > 0; left -= 16_384) {
      frame(DATA, 0, stream, new byte[Math.min(left, 16_384)]);
    }
  }

  /** Until then the node gives each stream only a small window. */
  void acknowledgeSettings() {
    frame(SETTINGS, ACK, 0, new byte[0]);
  }

  /** The message must fit in one frame. */
  void send(int stream, byte[] message) {
    var body = ByteBuffer.allocate(5 + message.length).put((byte) 0).putInt(message.length);
    frame(DATA, 0, stream, body.put(message).array());
  }

  /** Sends a whole message of zeros in equal pieces, or all but its last byte. */
  void trickle(int stream, int pieces, int pieceBytes, boolean whole) {
    int length = pieces * pieceBytes + (whole ? 0 : 1);
    frame(DATA, 0, stream, ByteBuffer.allocate(5).put((byte) 0).putInt(length).array());
    for (int piece = 0; piece < pieces; piece++) {
      frame(DATA, 0, stream, new byte[pieceBytes]);
    }
  }

  /** Sends frames that the node reads and ignores. */
  void pad(int bytes) {
    for (int left = bytes; left > 0; left -= 16_384) {
      frame(UNKNOWN, 0, 0, new byte[16_384]);
    }
  }

  void reset(int stream) {
    frame(RESET, 0, stream, ByteBuffer.allocate(4).putInt(8).array());
  }

  /** Reads up to the node's next ping, and acknowledges it. */
  void answerPing() throws IOException {
    socket.setSoTimeout(10_000);
    var in = new DataInputStream(socket.getInputStream());
    while (true) {
      int lengthAndType = in.readInt();
      in.skipNBytes(5);
      byte[] payload = in.readNBytes(lengthAndType >>> 8);
      if ((lengthAndType & 0xFF) == PING) {
        frame(PING, ACK, 0, payload);
        flush();
        return;
      }
    }
  }

  /** Sends what has been written, and tells whether the connection took it. */
  boolean flush() {
    try {
      unsent.writeTo(socket.getOutputStream());
      return true;
    } catch (IOException closed) {
      return false;
    } finally {
      unsent.reset();
    }
  }

  /** Reads all that has come, and tells whether the connection then ends. */
  boolean isClosed() {
    try {
      socket.setSoTimeout(20);
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      return true;
    } catch (IOException e) {
      return !(e instanceof SocketTimeoutException);
    }
  }

  private void frame(int type, int flags, int stream, byte[] payload) {
    var head = ByteBuffer.allocate(9).putInt(payload.length << 8 | type).put((byte) flags);
    unsent.writeBytes(head.putInt(stream).array());
    unsent.writeBytes(payload);
  }

  /** A string of HPACK, with no Huffman code. */
  private static void write(String text, ByteArrayOutputStream out) {
    out.write(Math.min(text.length(), 127));
    int rest = text.length() - 127;
    for (; rest >= 128; rest >>= 7) {
      out.write(rest | 128);
    }
    if (rest >= 0) {
      out.write(rest);
    }
    out.writeBytes(text.getBytes(US_ASCII));
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
