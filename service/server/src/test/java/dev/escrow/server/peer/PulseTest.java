package dev.escrow.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.server.machine.FileDisk;
import dev.escrow.server.machine.NettyLoop;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("alone")
class PulseTest {
  @Test
  void theGroupsTakeTurns() throws IOException {
    var self = new NodeId(0, 0);
    var keys = new PairKeys(self, _ -> new SecretKeySpec(new byte[32], "Generic"));
    var seals = new Seals(self, keys, Instant.now());

    try (var first = new DatagramSocket(0, InetAddress.getLoopbackAddress());
        var second = new DatagramSocket(0, InetAddress.getLoopbackAddress());
        var pulse = new Pulse(seals, Channel.BEACON, 10_000_000, () -> {})) {
      pulse.renew(List.of(groupAt(first), groupAt(second)), new byte[0]);

      for (DatagramSocket socket : List.of(first, second, first, second)) {
        socket.setSoTimeout(60_000);
        assertThatNoException()
            .isThrownBy(() -> socket.receive(new DatagramPacket(new byte[1], 1)));
      }
    }
  }

  private static List<Pulse.Target> groupAt(DatagramSocket socket) {
    var address = (InetSocketAddress) socket.getLocalSocketAddress();
    return List.of(new Pulse.Target(new NodeId(1, 0), address));
  }

  @Test
  void aLoopThatWaitsForItsStorageFallsSilentAndGoesOnWithIt(@TempDir Path folder)
      throws Exception {
    var self = new NodeId(0, 0);
    var keys = new PairKeys(self, _ -> new SecretKeySpec(new byte[32], "Generic"));
    var seals = new Seals(self, keys, Instant.now());
    var hung = new CountDownLatch(1);
    var loop = new NettyLoop(_ -> {});
    var disk = new FileDisk(folder, loop);

    try (var peer = new DatagramSocket(0, InetAddress.getLoopbackAddress());
        var pulse = new Pulse(seals, Channel.BEACON, 1_000_000, hung::countDown)) {
      var packet = new DatagramPacket(new byte[1], 1);
      Runnable renew = () -> pulse.renew(List.of(groupAt(peer)), new byte[0]);
      synchronized (disk) { // No file can be created meanwhile.
        loop.execute(
            () -> {
              renew.run();
              disk.open("log").close();
              renew.run();
            });
        peer.setSoTimeout(60_000);
        peer.receive(packet);
        peer.setSoTimeout(1_000);
        assertThatThrownBy(
                () -> {
                  for (int beat = 0; beat < 2 * Pulse.BEATS_OF_A_HANG; beat++) {
                    peer.receive(packet);
                  }
                })
            .isInstanceOf(SocketTimeoutException.class);
        assertThat(hung.getCount()).isOne();
      }
      peer.setSoTimeout(60_000);
      peer.receive(packet);
    } finally {
      loop.close();
    }
  }

  @Test
  void aLoopThatNeverComesBackIsReportedAsHung() throws InterruptedException {
    var self = new NodeId(0, 0);
    var seals = new Seals(self, new PairKeys(self, _ -> null), Instant.now());
    var nowhere = new InetSocketAddress(InetAddress.getLoopbackAddress(), 9);
    var hung = new CountDownLatch(1);
    long everyNanos = 1_000_000;

    try (var pulse = new Pulse(seals, Channel.BEACON, everyNanos, hung::countDown)) {
      long startNanos = System.nanoTime();
      pulse.renew(List.of(List.of(new Pulse.Target(new NodeId(1, 0), nowhere))), new byte[0]);

      assertThat(hung.await(60, SECONDS)).isTrue();
      assertThat(System.nanoTime() - startNanos).isGreaterThan(Pulse.BEATS_OF_A_HANG * everyNanos);
    }
  }
}
