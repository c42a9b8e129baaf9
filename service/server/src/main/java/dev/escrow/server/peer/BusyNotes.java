package dev.escrow.server.peer;

import dev.escrow.host.Network.Channel;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * How a {@link Pulse} speaks where UDP is blocked. The node's connections belong to its busy loop,
 * so each note has one of its own, to the peers' port. It holds a mark, a length and one message
 * under a {@linkplain Seals seal}, so it needs no handshake.
 *
 * <p>An instance reads the first byte of a connection, and steps aside unless that is the mark.
 */
final class BusyNotes extends ByteToMessageDecoder {
  /** Neither TLS nor a {@link Hello} begins with this. */
  private static final byte MARK = 1;

  private static final int HEAD_BYTES = 2;

  /** Time for a lost packet to be sent again. */
  private static final int CONNECT_MILLIS = 2_000;

  private final Seals seals;
  private final Consumer<Seals.Opened> receiver;
  private boolean taken;

  BusyNotes(Seals seals, Consumer<Seals.Opened> receiver) {
    this.seals = seals;
    this.receiver = receiver;
  }

  /** Returns at once. The sealed message must be shorter than 256 bytes. */
  static void send(Seals seals, Pulse.Target to, byte[] message) {
    Thread.startVirtualThread(
        () -> {
          try (var socket = new Socket()) {
            socket.connect(to.address(), CONNECT_MILLIS);
            byte[] sealed = seals.seal(to.node(), Channel.BUSY, message);
            if (sealed != null) {
              var note = ByteBuffer.allocate(HEAD_BYTES + sealed.length);
              note.put(MARK).put((byte) sealed.length).put(sealed);
              socket.getOutputStream().write(note.array());
            }
          } catch (IOException _) {
            // The node may be down, and others are told too.
          }
        });
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (taken) {
      in.skipBytes(in.readableBytes());
    } else if (in.getByte(in.readerIndex()) != MARK) {
      context.pipeline().remove(this);
    } else if (in.readableBytes() >= HEAD_BYTES
        && in.readableBytes() >= HEAD_BYTES + in.getUnsignedByte(in.readerIndex() + 1)) {
      byte[] sealed = new byte[in.skipBytes(1).readUnsignedByte()];
      in.readBytes(sealed);
      taken = true;
      context.close();
      Seals.Opened note = seals.open(sealed);
      if (note != null && note.channel() == Channel.BUSY) {
        receiver.accept(note);
      }
    }
  }
}
