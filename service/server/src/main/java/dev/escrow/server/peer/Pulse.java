package dev.escrow.server.peer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.escrow.host.Network;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.server.machine.FileDisk;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Speaks for a loop that is too busy to, from a thread and a socket of its own. Others wait for a
 * busy node however long it takes, so one whose loop hangs must stop. One that only waits for its
 * storage falls silent instead, and goes on when the storage does.
 */
final class Pulse implements AutoCloseable {
  /** Beats are counted and not timed, so that a process which was frozen does not seem to hang. */
  static final int BEATS_OF_A_HANG = 300;

  record Target(NodeId node, InetSocketAddress address) {}

  @SuppressWarnings("ArrayRecordComponent") // Orders are never compared.
  private record Order(List<List<Target>> groups, byte[] message, long givenNanos, Thread loop) {}

  private final Seals seals;
  private final Channel channel;
  private final long everyNanos;
  private final Runnable onHang;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("pulse").daemon().factory());
  private volatile Order order = new Order(List.of(), new byte[0], 0, Thread.currentThread());
  private @Nullable Future<?> beating;

  // On the thread.
  private long busySinceNanos;
  private int beats;

  /** Those of the beats at which the loop was not waiting for storage. */
  private int beatsAtWork;

  Pulse(Seals seals, Channel channel, long everyNanos, Runnable onHang) {
    this.onHang = onHang;
    this.channel = channel;
    this.everyNanos = everyNanos;
    this.seals = seals;
  }

  /** On the loop. Each beat goes to the next group. With none, the thread sleeps. */
  void renew(List<List<Target>> groups, byte[] message) {
    order = new Order(groups, message, System.nanoTime(), Thread.currentThread());
    if (beating == null && !groups.isEmpty()) {
      beating = thread.scheduleWithFixedDelay(this::beat, everyNanos, everyNanos, NANOSECONDS);
    } else if (beating != null && groups.isEmpty()) {
      beating.cancel(false);
      beating = null;
    }
  }

  private void beat() {
    Order last = order;
    if (last.groups.isEmpty() || System.nanoTime() - last.givenNanos < everyNanos) {
      return;
    }
    if (last.givenNanos != busySinceNanos) {
      busySinceNanos = last.givenNanos;
      beats = beatsAtWork = 0;
    }
    beats++;
    if (channel == Channel.BEACON) {
      if (!FileDisk.occupies(last.loop) && ++beatsAtWork == BEATS_OF_A_HANG) {
        onHang.run();
      }
      if (beats > BEATS_OF_A_HANG) {
        return;
      }
    }
    List<Target> group = last.groups.get((beats - 1) % last.groups.size());
    if (channel == Channel.BEACON && beats % Network.BUSY_BEACONS_PER_NOTE == 0) {
      group.forEach(target -> BusyNotes.send(seals, target, last.message));
    }
    try (var socket = DatagramChannel.open()) {
      for (Target target : group) {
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
