package dev.escrow.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import org.jspecify.annotations.Nullable;

/**
 * Sends the first bytes of the next response before the rest is known, and leaves them out when
 * that is written. HTTP/1.1 has no ping, but these serve as one: a caller's machine acknowledges
 * them if its socket is open, and resets the connection if not. The stream of bytes is unchanged.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class EarlyBytes extends ChannelOutboundHandlerAdapter {
  private static final byte[] START_OF_EVERY_RESPONSE = "HTTP/1.1 ".getBytes(US_ASCII);

  private @Nullable ChannelHandlerContext context;
  private int sent;

  /** Tells whether there was a byte left. A response must be owed, and none half written. */
  boolean sendOne() {
    if (sent == START_OF_EVERY_RESPONSE.length) {
      return false;
    }
    ByteBuf next = Unpooled.copiedBuffer(START_OF_EVERY_RESPONSE, sent++, 1);
    requireNonNull(context).writeAndFlush(next, context.voidPromise());
    return true;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (sent > 0 && message instanceof ByteBuf bytes) {
      int skipped = Math.min(sent, bytes.readableBytes());
      bytes.skipBytes(skipped);
      sent -= skipped;
    }
    context.write(message, promise);
  }
}
