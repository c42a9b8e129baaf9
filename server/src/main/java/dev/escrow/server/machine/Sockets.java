package dev.escrow.server.machine;

import dev.escrow.server.config.Address;
import dev.escrow.server.config.SetupException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.function.Consumer;

/** Netty on epoll where there is one, and on the JDK's selectors elsewhere. */
public final class Sockets {
  private static final boolean EPOLL = Epoll.isAvailable();

  private Sockets() {}

  public static EventLoopGroup threads(String name, int count) {
    return new MultiThreadIoEventLoopGroup(
        count,
        new DefaultThreadFactory(name, /* daemon= */ true),
        EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  public static SocketChannel connecting() {
    return EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
  }

  public static DatagramChannel datagrams() {
    return EPOLL ? new EpollDatagramChannel() : new NioDatagramChannel();
  }

  public static ServerSocketChannel listening(ConnectionLimit limit) {
    ServerSocketChannel port =
        EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    port.config().setReuseAddress(true);
    port.pipeline().addFirst(limit);
    return port;
  }

  /** Opens a port, and has {@code setUp} prepare each connection to it. Blocks until it is open. */
  public static Channel listen(
      Address address, EventLoopGroup threads, ConnectionLimit limit, Consumer<Channel> setUp) {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(threads)
            .channelFactory((ChannelFactory<ServerChannel>) () -> listening(limit))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel connection) {
                    setUp.accept(connection);
                  }
                })
            .bind(address.resolve())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new SetupException("cannot listen on " + address, bound.cause());
    }
    return bound.channel();
  }

  /** Fails as {@link #listen} would, but leaves the port closed. */
  public static void checkFree(Address address) {
    try (var probe = new ServerSocket()) {
      probe.setReuseAddress(true);
      probe.bind(address.resolve());
    } catch (IOException e) {
      throw new SetupException("cannot listen on " + address, e);
    }
  }

  /** Has the kernel end a connection whose bytes go unacknowledged for so long, where it can. */
  public static void giveUpAfter(Channel connection, int millis) {
    if (EPOLL) {
      connection.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, millis);
    }
  }
}
