package dev.escrow.bench.wan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.host.NodeId;
import dev.escrow.server.config.Address;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class InjectorTest {
  private static final NodeId EAST = new NodeId(0, 0);
  private static final NodeId WEST = new NodeId(1, 0);

  private final Injector injector = new Injector(new int[][] {{0, 40}, {40, 0}});
  private final ServerSocket listener = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
  private final Address route =
      injector.route(EAST, WEST, Address.loopback(listener.getLocalPort()));
  private final Socket east = new Socket(route.host(), route.port());
  private final Socket west = listener.accept();

  InjectorTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    east.close();
    west.close();
    listener.close();
    injector.close();
  }

  @Test
  void eachWayTakesHalfTheRoundTripAndIsCounted() throws IOException {
    assertThat(passByte(east, west)).isGreaterThanOrEqualTo(Duration.ofMillis(20));
    assertThat(passByte(west, east)).isGreaterThanOrEqualTo(Duration.ofMillis(20));
    assertThat(injector.wanBytes()).isEqualTo(2);
  }

  @Test
  void aOneWayCutHoldsOneDirectionUntilItHeals() throws IOException {
    passByte(east, west);
    injector.add(Impairment.cut(Set.of(0), Set.of(1), /* oneWay= */ true));
    passByte(west, east);
    east.getOutputStream().write(7);
    assertSilent(west);

    injector.heal();
    assertThat(west.getInputStream().read()).isEqualTo(7);
  }

  @Test
  void datagramsTakeTheSameWayAndACutDropsThem() throws IOException {
    try (var sender = new DatagramSocket();
        var receiver = new DatagramSocket(listener.getLocalSocketAddress())) {
      receiver.setSoTimeout(500);
      var got = new DatagramPacket(new byte[1], 1);
      injector.add(Impairment.cut(Set.of(0), Set.of(1), /* oneWay= */ true));
      sender.send(new DatagramPacket(new byte[] {1}, 1, route.resolve()));
      assertThatThrownBy(() -> receiver.receive(got)).isInstanceOf(SocketTimeoutException.class);

      injector.heal();
      receiver.setSoTimeout(0);
      sender.send(new DatagramPacket(new byte[] {2}, 1, route.resolve()));
      receiver.receive(got);
      assertThat(got.getData()).containsExactly(2);
    }
  }

  @Test
  void anUnpluggedNodeIsNotSeenToClose() throws IOException {
    passByte(east, west);
    injector.add(Impairment.unplug(Set.of(EAST)));
    east.close();
    assertSilent(west);

    injector.heal();
    assertThat(west.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void aCutStopsAFloodingSenderAndLosesNoByte() throws IOException, InterruptedException {
    byte[] flood = new byte[48 << 20];
    new Random(1).nextBytes(flood);
    injector.add(Impairment.cut(Set.of(0), Set.of(1), /* oneWay= */ false));
    var sender = Thread.ofPlatform().start(() -> send(flood));
    assertThat(sender.join(Duration.ofMillis(500))).isFalse();

    injector.heal();
    assertThat(Arrays.mismatch(west.getInputStream().readNBytes(flood.length), flood))
        .isEqualTo(-1);
  }

  @Test
  void lossStallsForARoundTripAtLeast() {
    var link = new Link(10, 0.1);
    var random = new Random(1);
    long[] travels = random.ints(10_000).mapToLong(_ -> link.travelNanos(100, random)).toArray();
    assertThat(Arrays.stream(travels).filter(nanos -> nanos >= 30).count()).isBetween(900L, 1100L);
  }

  private void send(byte[] bytes) {
    try {
      east.getOutputStream().write(bytes);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static Duration passByte(Socket from, Socket to) throws IOException {
    long startNanos = System.nanoTime();
    from.getOutputStream().write(1);
    assertThat(to.getInputStream().read()).isEqualTo(1);
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(200);
    assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(0);
  }
}
