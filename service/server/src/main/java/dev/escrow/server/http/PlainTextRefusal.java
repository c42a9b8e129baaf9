package dev.escrow.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Tells a caller who sends plain HTTP to a TLS port what is wrong. An HTTP request starts with a
 * capital letter, and a TLS handshake never does.
 */
final class PlainTextRefusal extends ChannelInboundHandlerAdapter {
  private static final String BODY =
      "This port uses TLS. Use https://, and trust the cluster's ca.pem.\n";
  private static final String RESPONSE =
      "HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Type: text/plain\r\n"
          + ("Content-Length: " + BODY.length() + "\r\n\r\n" + BODY);

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var bytes = (ByteBuf) message;
    byte first = bytes.isReadable() ? bytes.getByte(bytes.readerIndex()) : 0;
    if (first >= 'A' && first <= 'Z') {
      bytes.release();
      context
          .writeAndFlush(Unpooled.copiedBuffer(RESPONSE, US_ASCII))
          .addListener(ChannelFutureListener.CLOSE);
    } else {
      context.pipeline().remove(this);
      context.fireChannelRead(bytes);
    }
  }
}
