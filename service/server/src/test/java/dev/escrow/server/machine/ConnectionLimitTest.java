package dev.escrow.server.machine;

import static dev.escrow.server.Clusters.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.escrow.bugs.KnownBug;
import dev.escrow.server.config.Address;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** On a port of eight connections, whose protocol keeps all that it reads and never closes. */
class ConnectionLimitTest {
  private final NettyLoop loop = new NettyLoop(failure -> {});
  private final ConnectionLimit limit = new ConnectionLimit(8);
  private final List<Channel> accepted = new CopyOnWriteArrayList<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final InetSocketAddress port =
      (InetSocketAddress)
          Sockets.listen(Address.loopback(0), loop.thread(), limit, this::serve).localAddress();

  @AfterEach
  void close() throws Exception {
    for (Socket socket : sockets) {
      socket.close();
    }
    loop.close();
  }

  @Test
  void aSurplusConnectionIsClosedWhateverItsProtocolWaitsFor() throws IOException {
    for (int stranger = 0; stranger < 20; stranger++) {
      connect();
    }
    await("eight are left", () -> accepted.stream().filter(Channel::isOpen).count() == 8);
    assertThat(accepted.subList(12, 20)).allMatch(Channel::isOpen);
  }

  @Test
  void aStrangerWhoseBytesPileUpIsClosedAndAnOlderOneIsNot() throws IOException {
    Channel quiet = connect();
    Channel loud = connect();
    Socket sender = sockets.getLast();
    var _ = catchThrowable(() -> sender.getOutputStream().write(new byte[17 << 20]));
    await("it is closed", () -> !loud.isOpen());
    assertThat(quiet.isOpen()).isTrue();
  }

  @Test
  void strangersOnManyAddressesDoNotEvictAKnownCallersHandshakes() throws IOException {
    connectWith("caller");
    List<Channel> handshakes = List.of(connect(), connect());
    floodFromManyAddresses();
    assertThat(handshakes).allMatch(Channel::isOpen);
  }

  @Test
  @ExpectedToFail(
      value =
          "until it has shown a token, it is like the strangers: see journal/bug-strangers-hold-too-much.md",
      withExceptions = KnownBug.class)
  void strangersDoNotEvictTheFirstHandshakeFromANewAddress() throws IOException {
    Channel handshake = connect();
    floodFromManyAddresses();
    KnownBug.showsIf(!handshake.isOpen(), "it was evicted");
  }

  private void floodFromManyAddresses() throws IOException {
    for (int host = 2; host < 30; host++) {
      var from = InetAddress.getByAddress(new byte[] {127, 0, 0, (byte) host});
      assumeTrue(catchThrowable(() -> new DatagramSocket(0, from).close()) == null, "not Linux");
      sockets.add(new Socket(InetAddress.getLoopbackAddress(), port.getPort(), from, 0));
      await("it is in", () -> accepted.size() == sockets.size());
    }
    await("eight are left", () -> accepted.stream().filter(Channel::isOpen).count() == 8);
  }

  @Test
  void aTokenWithTheMostConnectionsMakesRoomForAnother() throws IOException {
    Channel modest = connectWith("modest");
    for (int connection = 0; connection < 20; connection++) {
      connectWith("greedy");
    }
    Channel newcomer = connectWith("new");
    await("four are left", () -> accepted.stream().filter(Channel::isOpen).count() == 4);
    assertThat(List.of(modest, newcomer)).allMatch(Channel::isOpen);
  }

  @Test
  void theHolderWithTheMostBytesGivesWayThoughAnotherHasTheLargestConnection() {
    var pool = new Pool<String>();
    pool.add("large", "modest", 40);
    pool.add("small", "greedy", 30);
    pool.add("medium", "greedy", 35);
    assertThat(pool.shed(3, 100)).containsExactly("medium");
  }

  private Channel connect() throws IOException {
    sockets.add(new Socket(InetAddress.getLoopbackAddress(), port.getPort()));
    await("it is in", () -> accepted.size() == sockets.size());
    return accepted.getLast();
  }

  private Channel connectWith(String token) throws IOException {
    Channel connection = connect();
    return loop.call(
        () -> {
          requireNonNull(limit.placeOf(connection.remoteAddress())).show(token, () -> true);
          return connection;
        });
  }

  private void serve(Channel connection) {
    connection.pipeline().addLast(new Hoarder());
    accepted.add(connection);
  }

  private static final class Hoarder extends ChannelDuplexHandler {
    private final List<ByteBuf> kept = new ArrayList<>();

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      kept.add((ByteBuf) bytes);
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {}

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      kept.forEach(ByteBuf::release);
    }
  }
}
