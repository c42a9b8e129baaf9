package dev.escrow.server.grpc;

import dev.escrow.server.door.Probes;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListener;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.util.AttributeKey;

/**
 * Probes a gRPC caller with HTTP/2's PING. The acknowledgement comes behind every cancellation that
 * the caller had sent by then.
 */
final class Pings implements Probes.Echo {
  private static final AttributeKey<Probes> PROBES = AttributeKey.valueOf(Pings.class, "probes");

  /** It differs from the payloads of gRPC's own pings. */
  private static final long PAYLOAD = 0xE5C0;

  private final Channel socket;
  private boolean listening;
  private boolean acknowledged;

  private Pings(Channel socket) {
    this.socket = socket;
  }

  /** All of a connection's calls share them. For use on its thread. */
  static Probes of(Channel socket) {
    if (socket.attr(PROBES).get() == null) {
      socket.attr(PROBES).set(new Probes(socket.eventLoop(), new Pings(socket)));
    }
    return socket.attr(PROBES).get();
  }

  @Override
  public boolean request() {
    ChannelHandlerContext context = socket.pipeline().context(Http2ConnectionHandler.class);
    if (context == null) {
      return false;
    }
    var http2 = (Http2ConnectionHandler) context.handler();
    if (!listening) {
      listening = true;
      http2.decoder().frameListener(new Acknowledgements(http2.decoder().frameListener()));
    }
    acknowledged = false;
    var _ = http2.encoder().writePing(context, /* ack= */ false, PAYLOAD, context.newPromise());
    context.flush();
    return true;
  }

  @Override
  public boolean hasCome() {
    return acknowledged;
  }

  private final class Acknowledgements extends Http2FrameListenerDecorator {
    Acknowledgements(Http2FrameListener grpc) {
      super(grpc);
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext context, long payload) throws Http2Exception {
      if (payload == PAYLOAD) {
        acknowledged = true;
      } else {
        super.onPingAckRead(context, payload);
      }
    }
  }
}
