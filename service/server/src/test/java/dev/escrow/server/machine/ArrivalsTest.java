package dev.escrow.server.machine;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.escrow.server.config.Address;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

public class ArrivalsTest {
  /** Netty's own limit for one trip is 4,096, and that of the JDK's selectors is lower. */
  private static final int SOCKETS = 4_200;

  @ChannelHandler.Sharable
  private static final class Counter extends SimpleChannelInboundHandler<Object> {
    int reads;

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
      reads++;
    }
  }

  public static boolean hasFilesEnough() {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return system.getMaxFileDescriptorCount() > 2 * SOCKETS;
  }

  /** Each trip finds a new connection, which is made as the one before it ends. */
  @Test
  public void connectionsThatKeepComingAreNotDatedFromBeforeTheFirst() throws Exception {
    EventLoopGroup threads = Sockets.threads("door", 1);
    var lateness = new CompletableFuture<Long>();
    var caller =
        new ChannelInboundHandlerAdapter() {
          long firstNanos;
          long datedNanos;
          int accepted;

          @Override
          public void channelRead(ChannelHandlerContext context, Object connection) {
            firstNanos = accepted++ == 0 ? System.nanoTime() : firstNanos;
            datedNanos = Arrivals.openedNanos((Channel) connection);
            ((Channel) connection).unsafe().closeForcibly();
          }

          @Override
          public void channelReadComplete(ChannelHandlerContext context) throws Exception {
            if (datedNanos - firstNanos > 0 || accepted == 500) {
              lateness.complete(datedNanos - firstNanos);
            } else {
              Thread.sleep(5);
              connectTo(context.channel());
            }
          }
        };
    try {
      connectTo(Sockets.listen(Address.loopback(0), threads, Arrivals.before(caller), _ -> {}));

      assertThat(lateness.get(60, SECONDS)).isPositive();
    } finally {
      threads.shutdownGracefully(0, 0, SECONDS).sync();
    }
  }

  private static void connectTo(Channel port) throws IOException {
    try (var socket = new Socket()) {
      socket.connect(port.localAddress());
    }
  }

  /** Or after a pause, some calls would be dated too late, and some hang-ups would be missed. */
  @Test
  public void aSweepReadsEverySocketThoughThousandsAreReady() throws Exception {
    assumeTrue(hasFilesEnough());
    EventLoopGroup threads = Sockets.threads("door", 1);
    var resumed = new CompletableFuture<Boolean>();
    try (var sender = new DatagramSocket()) {
      var counter = new Counter();
      Bootstrap sockets =
          new Bootstrap()
              .group(threads)
              .channelFactory((ChannelFactory<Channel>) Sockets::datagrams)
              .handler(Arrivals.before(counter));
      List<SocketAddress> addresses = new ArrayList<>();
      for (int i = 0; i < SOCKETS; i++) {
        addresses.add(
            sockets.bind(InetAddress.getLoopbackAddress(), 0).sync().channel().localAddress());
      }
      EventLoop thread = threads.next();
      var paused = new CompletableFuture<Boolean>();
      thread.execute(
          () -> {
            paused.complete(true);
            resumed.join();
          });
      paused.join();
      for (SocketAddress address : addresses) {
        sender.send(new DatagramPacket(new byte[1], 1, address));
      }
      var reads = new CompletableFuture<Integer>();
      Arrivals.afterSweep(thread, () -> reads.complete(counter.reads));
      resumed.complete(true);

      assertThat(reads.get(30, SECONDS)).isEqualTo(SOCKETS);
    } finally {
      resumed.complete(true);
      threads.shutdownGracefully(0, 0, SECONDS).sync();
    }
  }
}
