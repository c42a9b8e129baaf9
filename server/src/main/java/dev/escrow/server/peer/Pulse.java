package dev.escrow.server.peer;

import static dev.escrow.host.Network.PULSE_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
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
  record Target(NodeId node, InetSocketAddress address) {}

  private record Order(List<Target> targets, long givenNanos) {}

  private final Seals seals;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("pulse").daemon().factory());
  private volatile Order order = new Order(List.of(), 0);
  private @Nullable Future<?> beating;

  Pulse(Seals seals) {
    this.seals = seals;
  }

  /** On the loop. With no targets, the thread sleeps. */
  void renew(List<Target> targets) {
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
      for (Target target : last.targets) {
        byte[] datagram = seals.seal(target.node, Channel.PULSE, new byte[0]);
        if (datagram != null) {
          socket.send(ByteBuffer.wrap(datagram), target.address);
        }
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
