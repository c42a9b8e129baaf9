package dev.escrow.server.peer;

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

  @SuppressWarnings("ArrayRecordComponent") // Orders are never compared.
  private record Order(List<Target> targets, byte[] message, long givenNanos) {}

  private final Seals seals;
  private final Channel channel;
  private final long everyNanos;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("pulse").daemon().factory());
  private volatile Order order = new Order(List.of(), new byte[0], 0);
  private @Nullable Future<?> beating;

  Pulse(Seals seals, Channel channel, long everyNanos) {
    this.channel = channel;
    this.everyNanos = everyNanos;
    this.seals = seals;
  }

  /** On the loop. With no targets, the thread sleeps. */
  void renew(List<Target> targets, byte[] message) {
    order = new Order(targets, message, System.nanoTime());
    if (beating == null && !targets.isEmpty()) {
      beating = thread.scheduleWithFixedDelay(this::beat, everyNanos, everyNanos, NANOSECONDS);
    } else if (beating != null && targets.isEmpty()) {
      beating.cancel(false);
      beating = null;
    }
  }

  private void beat() {
    Order last = order;
    if (System.nanoTime() - last.givenNanos < everyNanos) {
      return;
    }
    try (var socket = DatagramChannel.open()) {
      for (Target target : last.targets) {
        byte[] datagram = seals.seal(target.node, channel, last.message);
        if (datagram != null) {
          socket.send(ByteBuffer.wrap(datagram), target.address);
        }
      }
    } catch (IOException _) {
      // It is lost, as any datagram may be.
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
