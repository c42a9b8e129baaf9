package dev.escrow.server.machine;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.escrow.server.config.Address;
import dev.escrow.server.config.SetupException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.DefaultSelectStrategyFactory;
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
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.function.Consumer;

/** Netty on epoll where there is one, and on the JDK's selectors elsewhere. */
public final class Sockets {
  private static final boolean EPOLL = Epoll.isAvailable();

  /**
   * How many ready sockets a thread surely reaches on one trip; the rest come first on the next.
   * With epoll that is more than the ports admit. The JDK's selectors have limits of their own.
   */
  static final int SOCKETS_PER_TRIP = EPOLL ? 32_768 : 256;

  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;

  private Sockets() {}

  public static EventLoopGroup threads(String name, int count) {
    return new MultiThreadIoEventLoopGroup(
        count,
        new DefaultThreadFactory(name, /* daemon= */ true),
        EPOLL
            ? StayingRegistered.around(
                EpollIoHandler.newFactory(SOCKETS_PER_TRIP, DefaultSelectStrategyFactory.INSTANCE))
            : NioIoHandler.newFactory());
  }

  public static SocketChannel connecting() {
    return EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
  }

  public static DatagramChannel datagrams() {
    return EPOLL ? new EpollDatagramChannel() : new NioDatagramChannel();
  }

  public static ServerSocketChannel listening(ChannelHandler gate) {
    ServerSocketChannel port =
        EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    port.config().setReuseAddress(true);
    port.pipeline().addFirst(gate);
    return port;
  }

  /** Opens a port, and has {@code setUp} prepare each connection to it. Blocks until it is open. */
  public static Channel listen(
      Address address, EventLoopGroup threads, ChannelHandler gate, Consumer<Channel> setUp) {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(threads)
            .channelFactory((ChannelFactory<ServerChannel>) () -> listening(gate))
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

  /**
   * Has the connection keep to a congestion control that never holds back of its own accord, where
   * it can. BBR, which many systems default to, allows only four packets in flight for a while
   * every ten seconds. A far link has a dozen heartbeats on their way, and would fall silent.
   */
  public static void neverPause(Channel connection) {
    // Without privileges, a process may choose only Reno and the default.
    if (EPOLL && !chooseCongestionControl(connection, "cubic")) {
      chooseCongestionControl(connection, "reno");
    }
  }

  private static boolean chooseCongestionControl(Channel connection, String name) {
    var option = new RawUnixChannelOption(name, IPPROTO_TCP, TCP_CONGESTION, name.length());
    try {
      return connection.config().setOption(option, US_ASCII.encode(name));
    } catch (ChannelException refused) {
      return false;
    }
  }

  /** Has the kernel end a connection whose bytes go unacknowledged for so long, where it can. */
  public static void giveUpAfter(Channel connection, int millis) {
    if (EPOLL) {
      connection.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, millis);
    }
  }
}
