package dev.escrow.server.machine;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the connections to one port. When it is full, the oldest that has shown no credentials
 * makes room, so strangers who hold sockets open cannot lock anyone out.
 */
@ChannelHandler.Sharable
@SuppressWarnings("FutureReturnValueIgnored")
public final class ConnectionLimit extends ChannelInboundHandlerAdapter {
  private final int limit;
  private final SequencedMap<SocketAddress, Channel> strangers = new LinkedHashMap<>();
  private final Map<SocketAddress, Channel> open = new HashMap<>();

  public ConnectionLimit(int limit) {
    this.limit = limit;
  }

  /** The connection from this address has shown its right to be here. */
  public synchronized void trust(@Nullable SocketAddress remote) {
    strangers.remove(remote);
  }

  /** Closes the socket itself, since the protocol's own farewell would wait to be read. */
  public synchronized void hangUp(@Nullable SocketAddress remote) {
    Channel connection = open.get(remote);
    if (connection != null) {
      connection.eventLoop().execute(() -> connection.pipeline().firstContext().close());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    var connection = (Channel) accepted;
    SocketAddress remote = connection.remoteAddress();
    Channel surplus = admit(remote, connection);
    connection.closeFuture().addListener(closed -> forget(remote, connection));
    context.fireChannelRead(connection);
    if (surplus != null) {
      surplus.eventLoop().execute(surplus::close);
    }
  }

  private synchronized @Nullable Channel admit(SocketAddress remote, Channel connection) {
    strangers.put(remote, connection);
    open.put(remote, connection);
    return open.size() > limit ? strangers.pollFirstEntry().getValue() : null;
  }

  private synchronized void forget(SocketAddress remote, Channel connection) {
    strangers.remove(remote, connection);
    open.remove(remote, connection);
  }
}
