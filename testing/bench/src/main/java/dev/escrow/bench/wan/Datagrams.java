package dev.escrow.bench.wan;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.escrow.host.NodeId;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;

/** Passes on one node's datagrams to another, as late as their link is slow, or drops them. */
@SuppressWarnings("FutureReturnValueIgnored") // A datagram that cannot be sent is just lost.
final class Datagrams extends ChannelInboundHandlerAdapter {
  private final Injector injector;
  private final NodeId from;
  private final NodeId to;
  private final InetSocketAddress target;

  Datagrams(Injector injector, NodeId from, NodeId to, InetSocketAddress target) {
    this.injector = injector;
    this.from = from;
    this.to = to;
    this.target = target;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var datagram = new DatagramPacket(((DatagramPacket) message).content(), target);
    Link link = injector.link(from, to);
    if (link.loss() > 0 && injector.losses().nextDouble() < link.loss()) {
      datagram.release();
    } else {
      injector.count(from, to, datagram.content().readableBytes());
      context
          .executor()
          .schedule(() -> context.writeAndFlush(datagram), link.delayNanos(), NANOSECONDS);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable stoppedNode) {}
}
