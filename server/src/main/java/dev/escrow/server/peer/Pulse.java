package dev.escrow.server.peer;

import static dev.escrow.host.Network.PULSE_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** Speaks for a loop that is too busy to, from a thread and a socket of its own. */
final class Pulse implements AutoCloseable {
  private record Order(List<InetSocketAddress> targets, long givenNanos) {}

  private final byte[] datagram;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("pulse").daemon().factory());
  private volatile Order order = new Order(List.of(), 0);
  private @Nullable Future<?> beating;

  Pulse(byte[] datagram) {
    this.datagram = datagram;
  }

  /** On the loop. With no targets, the thread sleeps. */
  void renew(List<InetSocketAddress> targets) {
    order = new Order(targets, System.nanoTime());
    if (beating == null && !targets.isEmpty()) {
      beating = thread.scheduleWithFixedDelay(this::beat, PULSE_NANOS, PULSE_NANOS, NANOSECONDS);
    } else if (beating != null && targets.isEmpty()) {
      beating.cancel(false);
      beating = null;
    }
  }

  private void beat() {
    Order last = order;
    if (System.nanoTime() - last.givenNanos < PULSE_NANOS) {
      return;
    }
    try (var socket = DatagramChannel.open()) {
      for (InetSocketAddress target : last.targets) {
        socket.send(ByteBuffer.wrap(datagram), target);
      }
    } catch (IOException _) {
      // At worst the site holds an election that it could have done without.
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
