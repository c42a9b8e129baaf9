package dev.escrow.server.peer;

import dev.escrow.host.Network;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.server.config.Address;
import dev.escrow.server.machine.NettyLoop;
import dev.escrow.server.machine.Sockets;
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
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The channels that are UDP, on the peers' port. Each datagram ends with a CRC32C. Only {@link
 * Channel#EXPRESS} is sealed: a forged beacon or pulse can sway a verdict on who is in reach, but
 * moves no rights. Where UDP is blocked the node does without.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A datagram that cannot be sent is just lost.
final class Datagrams extends SimpleChannelInboundHandler<DatagramPacket> {
  private static final byte VERSION = 4;
  private static final int CLUSTER_BYTES = 6;

  /** The version and the cluster, then the sender's site and number, and the channel. */
  private static final int HEAD_BYTES = 1 + CLUSTER_BYTES + 3;

  private static final Channel[] CHANNELS = Channel.values();

  private final NettyLoop loop;
  private final Seals seals;
  private final Receiver receiver;
  private final DatagramChannel socket = Sockets.datagrams();
  private final byte[] preamble;
  private final NodeId self;
  private final Pulse pulse;
  private final AddressBook addresses;

  interface Receiver {
    void receive(NodeId from, Channel channel, byte[] message);
  }

  Datagrams(String cluster, NodeId self, NettyLoop loop, Seals seals, Receiver receiver) {
    this.seals = seals;
    this.self = self;
    this.loop = loop;
    this.receiver = receiver;
    addresses = new AddressBook(loop, Address::resolve);
    preamble =
        ByteBuffer.allocate(1 + CLUSTER_BYTES)
            .put(VERSION)
            .put(HexFormat.of().parseHex(cluster), 0, CLUSTER_BYTES)
            .array();
    pulse = new Pulse(datagram(Channel.PULSE, new byte[0]));
  }

  void open(Address own) {
    socket.pipeline().addLast(this);
    loop.thread().register(socket);
    socket.bind(own.resolve());
    socket.closeFuture().addListener(_ -> pulse.close());
  }

  void learn(List<Address> peers) {
    addresses.list(peers);
  }

  void send(NodeId to, Address at, Channel channel, byte[] message) {
    InetSocketAddress address = addresses.find(at);
    boolean fits = message.length <= Network.MAX_DATAGRAM_BYTES;
    if (fits && address != null && socket.isActive() && socket.isWritable()) {
      byte[] body = channel == Channel.EXPRESS ? seals.seal(to, message) : message;
      socket.writeAndFlush(
          new DatagramPacket(Unpooled.wrappedBuffer(datagram(channel, body)), address));
    }
  }

  void pulseWhileBusy(Stream<Address> peers) {
    if (socket.isActive()) {
      pulse.renew(peers.map(addresses::find).filter(Objects::nonNull).toList());
    }
  }

  private byte[] datagram(Channel channel, byte[] body) {
    var bytes = ByteBuffer.allocate(HEAD_BYTES + body.length + Integer.BYTES).put(preamble);
    bytes.put((byte) self.site()).put((byte) self.number()).put((byte) channel.ordinal()).put(body);
    return bytes.putInt(checksum(bytes.array(), bytes.position())).array();
  }

  private static int checksum(byte[] bytes, int length) {
    var crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
    byte[] bytes = ByteBufUtil.getBytes(packet.content());
    int end = preamble.length;
    int bodyEnd = bytes.length - Integer.BYTES;
    if (bodyEnd < HEAD_BYTES
        || !Arrays.equals(bytes, 0, end, preamble, 0, end)
        || ByteBuffer.wrap(bytes).getInt(bodyEnd) != checksum(bytes, bodyEnd)) {
      return;
    }
    var from = new NodeId(bytes[end], bytes[end + 1]);
    int type = Byte.toUnsignedInt(bytes[end + 2]);
    if (type < CHANNELS.length && CHANNELS[type].isDatagram()) {
      Channel channel = CHANNELS[type];
      byte[] body = Arrays.copyOfRange(bytes, HEAD_BYTES, bodyEnd);
      byte[] message = channel == Channel.EXPRESS ? seals.open(from, body) : body;
      if (message != null) {
        loop.runNow(() -> receiver.receive(from, channel, message));
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable unreachablePeer) {}
}
