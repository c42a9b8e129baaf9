package dev.escrow.server.grpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;

/**
 * Drops the flushes that follow no write. HTTP/2 makes one after each read, and TLS would answer it
 * by wrapping nothing and writing that, which is a twelfth of what a small batch costs.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The writer keeps its promise.
final class EmptyFlushes extends ChannelOutboundHandlerAdapter {
  /** Something may have been written before this handler came. */
  private boolean hasWritten = true;

  private EmptyFlushes() {}

  /** On the connection's thread, after its handshake. */
  static void dropOn(Channel socket) {
    ChannelHandlerContext tls = socket.pipeline().context(SslHandler.class);
    if (tls != null) {
      socket.pipeline().addAfter(tls.name(), null, new EmptyFlushes());
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    hasWritten = true;
    context.write(message, promise);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (hasWritten) {
      hasWritten = false;
      context.flush();
    }
  }
}
