package dev.escrow.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.function.Consumer;

/** Waits a little for one small frame from a peer that is refused, and closes the connection. */
@SuppressWarnings("FutureReturnValueIgnored")
final class LastFrameReader extends ByteToMessageDecoder {
  private final int roundTripMillis;
  private final Consumer<Frames.Frame> hearer;

  LastFrameReader(int roundTripMillis, Consumer<Frames.Frame> hearer) {
    this.roundTripMillis = roundTripMillis;
    this.hearer = hearer;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Runnable close = context.channel()::close;
    context.executor().schedule(close, roundTripMillis + Dialer.CONNECT_MILLIS, MILLISECONDS);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    Frames.Frame frame = Frames.read(in, Hello.MOST_BYTES);
    if (frame != null) {
      in.skipBytes(in.readableBytes());
      hearer.accept(frame);
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
