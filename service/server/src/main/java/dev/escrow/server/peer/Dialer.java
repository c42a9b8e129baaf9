package dev.escrow.server.peer;

import dev.escrow.host.NodeId;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.machine.NettyLoop;
import dev.escrow.server.machine.Sockets;
import dev.escrow.server.security.Tls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes this node's outgoing connections. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close.
final class Dialer {
  static final int CONNECT_MILLIS = 1_000;
  static final String UNCERTIFIED = "its certificate has run out, or our ca.pem has not signed it";

  /** How long a resent segment may go unanswered, beyond a round trip. */
  private static final int SILENCE_MILLIS = 200;

  /** Within a site, a reset loses entries that must then be sent again, so it waits for longer. */
  private static final int SITE_SILENCE_MILLIS = 700;

  /** A node that is catching up may stop reading for a while. */
  private static final int BULK_SILENCE_MILLIS = 3_000;

  private final NodeId self;
  private final @Nullable Tls tls;
  private final AddressBook addresses;
  private final Seals seals;
  private final SiteSizes sizes;
  private final NettyLoop loop;
  private final Complaints complaints;
  private final BiConsumer<NodeId, SiteSizes.Report> sizesHearer;
  private final FencedPeers fenced;
  private ClusterFile file;
  private long serial;
  private long wanSentBytes;

  Dialer(
      ClusterFile file,
      NodeId self,
      @Nullable Tls tls,
      AddressBook addresses,
      Seals seals,
      SiteSizes sizes,
      NettyLoop loop,
      Complaints complaints,
      BiConsumer<NodeId, SiteSizes.Report> sizesHearer,
      FencedPeers fenced) {
    this.file = file;
    this.self = self;
    this.tls = tls;
    this.addresses = addresses;
    this.seals = seals;
    this.sizes = sizes;
    this.loop = loop;
    this.complaints = complaints;
    this.sizesHearer = sizesHearer;
    this.fenced = fenced;
  }

  void reconfigure(ClusterFile changed) {
    file = changed;
  }

  /** How many nodes may be dialling this peer without cease. Of another site, only leaders do. */
  int diallersOf(NodeId peer) {
    return peer.site() == self.site() ? file.sites().get(self.site()).nodeList().positions() : 1;
  }

  long wanSentBytes() {
    return wanSentBytes;
  }

  /** Starts an attempt. If it fails, the socket closes; if not, it is passed on in a later task. */
  Channel dial(NodeId to, Consumer<Channel> connected) {
    return dial(file.member(to).peer(), connected);
  }

  /** Only says who we are, and so how large the site is, to a position's earlier holder. */
  void knock(NodeId position, Address address) {
    dial(
        address,
        socket -> {
          if (!socket.isActive()) {
            return;
          }
          listen(socket, new LastFrameReader(0, _ -> {}));
          Runnable greet =
              () -> {
                greet(socket, position, /* bulk= */ false, 0);
                socket.flush();
              };
          if (tls == null) {
            greet.run();
            return;
          }
          SslHandler handler = tls.toPeer(socket.alloc());
          socket.pipeline().addFirst(handler);
          handler
              .handshakeFuture()
              .addListener(
                  handshake -> {
                    if (handshake.isSuccess() && tls.isCertified(handler)) {
                      greet.run();
                    }
                  });
        });
  }

  private Channel dial(Address address, Consumer<Channel> connected) {
    Channel socket = Sockets.connecting();
    socket.config().setConnectTimeoutMillis(CONNECT_MILLIS);
    socket.pipeline().addLast(new Deaf());
    loop.thread().register(socket);
    ChannelFutureListener outcome =
        attempt -> {
          if (attempt.isSuccess()) {
            loop.execute(() -> connected.accept(socket));
          } else {
            socket.close();
          }
        };
    addresses.doubt(address);
    InetSocketAddress found = addresses.find(address);
    if (found == null) {
      socket.close();
    } else {
      socket.connect(found).addListener(outcome);
    }
    return socket;
  }

  /** Makes sure of who answered, says who we are, and then runs {@code ready}. */
  void introduce(Channel socket, NodeId to, boolean bulk, int roundTripMillis, Runnable ready) {
    if (!socket.isActive()) {
      return;
    }
    prepareToSend(socket, to, bulk, roundTripMillis);
    Runnable greet =
        () -> {
          greet(socket, to, bulk, roundTripMillis);
          ready.run();
        };
    if (tls == null) {
      greet.run();
      return;
    }
    SslHandler handler = tls.toPeer(socket.alloc());
    socket.pipeline().addBefore(socket.pipeline().context(Deaf.class).name(), null, handler);
    handler
        .handshakeFuture()
        .addListener(
            handshake -> {
              if (!handshake.isSuccess()) {
                complaints.about("to " + file.member(to).name(), handshake.cause());
              } else if (tls.proves(handler, file, to)) {
                loop.execute(greet);
              } else {
                refuse(socket, tls, handler, to, bulk, roundTripMillis);
              }
            });
  }

  /** Either end may be fenced, or restored from an image, and the other's last words tell it so. */
  private void refuse(
      Channel socket, Tls tls, SslHandler handler, NodeId to, boolean bulk, int roundTripMillis) {
    boolean certified = tls.isCertified(handler);
    boolean listed = tls.holdsListedKey(handler, file, to);
    complaints.about(
        "to " + file.member(to).name(),
        certified ? "another node answered, or its certificate is revoked" : UNCERTIFIED);
    if (certified || listed || fenced.contains(to)) {
      greet(socket, to, bulk, roundTripMillis);
      fenced.tellIfFenced(to, socket);
      socket.flush();
    }
    if (listed) {
      listen(socket, fenced.noticeReader(to, roundTripMillis));
    } else if (!bulk
        && (tls.provesNewerKey(handler, file, to)
            || tls.provesUnlisted(handler, file, to.site()))) {
      listen(
          socket,
          new LastFrameReader(roundTripMillis, frame -> sizesHearer.accept(to, sizesIn(frame))));
    } else {
      socket.close();
    }
  }

  private static SiteSizes.Report sizesIn(Frames.Frame frame) {
    return frame.type() == Frames.SIZES
        ? SiteSizes.Report.read(ByteBuffer.wrap(frame.message()))
        : Hello.decode(frame).sizes();
  }

  void greet(Channel socket, NodeId to, boolean bulk, int roundTripMillis) {
    String cluster = file.identityUpTo(Math.max(self.site(), to.site()));
    var hello =
        new Hello(
            cluster,
            self,
            to,
            bulk,
            seals.run(),
            ++serial,
            roundTripMillis,
            sizes.reportFor(to, file),
            seals.nextNumber(),
            Dialect.ofThisRelease(seals.version()));
    ByteBuf bytes = socket.alloc().ioBuffer();
    Frames.write(bytes, Frames.HELLO, hello.encode());
    socket.write(bytes);
  }

  /** Limits what may wait in a connection, and for how long. */
  void prepareToSend(Channel socket, NodeId to, boolean bulk, int roundTripMillis) {
    int silenceMillis = to.site() == self.site() ? SITE_SILENCE_MILLIS : SILENCE_MILLIS;
    Sockets.neverPause(socket);
    Sockets.giveUpAfter(socket, roundTripMillis + (bulk ? BULK_SILENCE_MILLIS : silenceMillis));
    socket
        .config()
        .setWriteBufferWaterMark(
            new WriteBufferWaterMark(PeerConnection.BACKLOG_BYTES, PeerConnection.BACKLOG_BYTES));
    if (to.site() != self.site()) {
      socket.pipeline().addFirst(new WanMeter());
    }
  }

  /** Has the reader take what comes back on a connection that has been introduced. */
  static void listen(Channel socket, ChannelHandler reader) {
    if (socket.isActive()) {
      socket.pipeline().replace(Deaf.class, null, reader);
    }
  }

  /** Next to the socket, so that it counts our framing and TLS's too. */
  private final class WanMeter extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
      wanSentBytes += ((ByteBuf) bytes).readableBytes();
      context.write(bytes, promise);
    }
  }

  /** Reads only so as to learn at once that the peer has closed the connection. */
  private static final class Deaf extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf ignored) {}

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
