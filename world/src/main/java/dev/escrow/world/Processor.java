package dev.escrow.world;

import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The core of a small machine, on which each message that is sent or received takes time. Tasks
 * wait their turn while it is busy. Where packets cost nothing, it never is.
 */
final class Processor {
  /** So many bytes cost as much as a packet does. */
  private static final int BYTES_PER_PACKET_COST = 6_500;

  private final World world;
  private final long packetNanos;
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
  private final Direction in = new Direction();
  private final Direction out = new Direction();
  private long freeNanos;

  Processor(World world) {
    this.world = world;
    packetNanos = world.packetNanos();
  }

  boolean canBeBusy() {
    return packetNanos > 0;
  }

  boolean isFree() {
    return waiting.isEmpty() && freeNanos <= world.nanos();
  }

  void receive(NodeId from, Channel channel, byte[] message) {
    if (canBeBusy()) in.charge(from, channel, message);
  }

  /** The message leaves once it, and all before it, have been paid for. */
  void send(NodeId to, Channel channel, byte[] message, Runnable leave) {
    if (canBeBusy()) {
      out.charge(to, channel, message);
      world.schedule(freeNanos - world.nanos(), leave);
    } else {
      leave.run();
    }
  }

  void runInTurn(Runnable task) {
    if (waiting.isEmpty()) world.schedule(freeNanos - world.nanos(), this::workOff);
    waiting.add(task);
  }

  private void workOff() {
    while (!waiting.isEmpty() && freeNanos <= world.nanos()) waiting.remove().run();
    if (!waiting.isEmpty()) world.schedule(freeNanos - world.nanos(), this::workOff);
  }

  /** Messages that follow each other at once on one connection share a packet. */
  private final class Direction {
    private @Nullable NodeId lastPeer;
    private long lastNanos;

    void charge(NodeId peer, Channel channel, byte[] message) {
      long startNanos = Math.max(freeNanos, world.nanos());
      boolean shares =
          !channel.isDatagram()
              && peer.equals(lastPeer)
              && startNanos - lastNanos < 3 * packetNanos;
      lastPeer = channel.isDatagram() ? null : peer;
      lastNanos = startNanos;
      freeNanos =
          startNanos
              + (shares ? 0 : packetNanos)
              + packetNanos * message.length / BYTES_PER_PACKET_COST;
    }
  }
}
