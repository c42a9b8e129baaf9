package dev.escrow.server.peer;

import dev.escrow.host.Network;
import dev.escrow.host.NodeId;
import dev.escrow.server.config.Address;
import dev.escrow.server.machine.NettyLoop;
import dev.escrow.server.machine.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The beacon channel, as UDP on the peers' port. It has no TLS: forged beacons can only turn {@code
 * cut_off} into {@code unavailable}, and where UDP is blocked the node does without.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A datagram that cannot be sent is just lost.
final class Beacons extends SimpleChannelInboundHandler<DatagramPacket> {
  private static final byte VERSION = 2;
  private static final int CLUSTER_BYTES = 7;

  private final NettyLoop loop;
  private final Network.Receiver receiver;
  private final DatagramChannel socket = Sockets.datagrams();
  private final byte[] preamble;
  private final NodeId self;
  private final Pulse pulse;
  private final Map<Address, InetSocketAddress> resolved = new ConcurrentHashMap<>();

  Beacons(String cluster, NodeId self, NettyLoop loop, Network.Receiver receiver) {
    this.self = self;
    this.loop = loop;
    this.receiver = receiver;
    preamble =
        ByteBuffer.allocate(1 + CLUSTER_BYTES)
            .put(VERSION)
            .put(HexFormat.of().parseHex(cluster), 0, CLUSTER_BYTES)
            .array();
    pulse = new Pulse(ByteBufUtil.getBytes(head(Unpooled.buffer())));
  }

  void open(Address own) {
    socket.pipeline().addLast(this);
    loop.thread().register(socket);
    socket.bind(own.resolve());
    socket.closeFuture().addListener(_ -> pulse.close());
  }

  /** Looks addresses up off the loop, since that may block. */
  void learn(List<Address> peers) {
    Thread.startVirtualThread(() -> peers.forEach(peer -> resolved.put(peer, peer.resolve())));
  }

  void send(Address to, byte[] message) {
    InetSocketAddress address = find(to);
    if (address != null && socket.isActive() && socket.isWritable()) {
      ByteBuf bytes = head(socket.alloc().ioBuffer()).writeBytes(message);
      socket.writeAndFlush(new DatagramPacket(bytes, address));
    }
  }

  /** A pulse is a beacon with nothing in it. */
  void pulseWhileBusy(Stream<Address> peers) {
    if (socket.isActive()) {
      pulse.renew(peers.map(this::find).filter(Objects::nonNull).toList());
    }
  }

  private @Nullable InetSocketAddress find(Address peer) {
    InetSocketAddress address = resolved.get(peer);
    return address == null || address.isUnresolved() ? null : address;
  }

  private ByteBuf head(ByteBuf bytes) {
    return bytes.writeBytes(preamble).writeByte(self.site()).writeByte(self.number());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
    byte[] bytes = ByteBufUtil.getBytes(packet.content());
    int end = preamble.length;
    if (bytes.length >= end + 2 && Arrays.equals(bytes, 0, end, preamble, 0, end)) {
      var from = new NodeId(bytes[end], bytes[end + 1]);
      loop.runNow(() -> receiver.receive(from, Arrays.copyOfRange(bytes, end + 2, bytes.length)));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable unreachablePeer) {}
}
