package dev.escrow.server.http;

import dev.escrow.server.config.Address;
import dev.escrow.server.ingress.Ingress;
import dev.escrow.server.machine.Arrivals;
import dev.escrow.server.machine.DescriptorBudget;
import dev.escrow.server.machine.Sockets;
import dev.escrow.server.security.Tls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP port. Its connections close with its threads. */
public final class HttpListener {
  private static final Logger LOG = LoggerFactory.getLogger(HttpListener.class);

  private HttpListener() {}

  /** Returns the listening socket. */
  public static Channel open(
      Address address, Ingress ingress, @Nullable Tls tls, EventLoopGroup threads) {
    var limit =
        DescriptorBudget.ofThisProcess(ingress.view().file())
            .limitFor(DescriptorBudget.Port.HTTP, HttpConnection::objectBytes);
    return Sockets.listen(
        address,
        threads,
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel port) {
            // Connections inherit it, even those that fill up before they are accepted.
            port.config().setOption(ChannelOption.SO_RCVBUF, HttpConnection.SOCKET_BYTES);
            port.pipeline().addFirst(Arrivals.before(limit));
          }
        },
        socket -> {
          socket.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
          if (tls != null) {
            socket
                .pipeline()
                .addLast(new PlainTextRefusal(), tls.http().newHandler(socket.alloc()));
          }
          HttpConnection.serve(socket, ingress, limit);
        });
  }

  /** A caller that hangs up or sends nonsense is no news. Anything else is our bug. */
  static void report(Throwable failure) {
    if (!(failure instanceof IOException || failure instanceof DecoderException)) {
      LOG.error("Dropped an HTTP connection because of a bug; please report it", failure);
    }
  }
}
