package dev.escrow.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/** Takes the report of sizes that a peer's first frame holds, and closes the connection. */
@SuppressWarnings("FutureReturnValueIgnored")
final class SizesReader extends ByteToMessageDecoder {
  private final Consumer<SiteSizes.Report> hearer;

  SizesReader(Consumer<SiteSizes.Report> hearer) {
    this.hearer = hearer;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    Frames.Frame frame = Frames.read(in, Hello.BYTES);
    if (frame != null) {
      in.skipBytes(in.readableBytes());
      hearer.accept(
          frame.type() == Frames.SIZES
              ? SiteSizes.Report.read(ByteBuffer.wrap(frame.message()))
              : Hello.decode(frame).sizes());
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
