package dev.escrow.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class PulseTest {
  @Test
  void aLoopThatNeverComesBackIsReportedAsHung() throws InterruptedException {
    var self = new NodeId(0, 0);
    var seals = new Seals(self, new PairKeys(self, 0, _ -> null), Instant.now());
    var nowhere = new InetSocketAddress(InetAddress.getLoopbackAddress(), 9);
    var hung = new CountDownLatch(1);
    long everyNanos = 1_000_000;

    try (var pulse = new Pulse(seals, Channel.BEACON, everyNanos, hung::countDown)) {
      long startNanos = System.nanoTime();
      pulse.renew(List.of(new Pulse.Target(new NodeId(1, 0), nowhere)), new byte[0]);

      assertThat(hung.await(60, SECONDS)).isTrue();
      assertThat(System.nanoTime() - startNanos).isGreaterThan(Pulse.BEATS_OF_A_HANG * everyNanos);
    }
  }
}
