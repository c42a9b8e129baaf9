package dev.escrow.world;

import dev.escrow.host.Network;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;

/** One direction between two machines: a TCP connection for each channel, and UDP for datagrams. */
final class Link {
  private static final int MESSAGE_HEADER_BYTES = 10;
  private static final int TLS_RECORD_BYTES = 16_384;
  private static final int TLS_OVERHEAD_BYTES = 22;
  private static final int PACKET_BYTES = 1448;
  private static final int TCP_IP_HEADER_BYTES = 52;

  private static final int DATAGRAM_HEADER_BYTES = 60;

  private static final long MAX_JITTER_NANOS = 500_000;
  private static final long MIN_TIMEOUT_NANOS = 200_000_000;
  private static final long GIVE_UP_NANOS = 300_000_000;
  private static final long SEND_BUFFER_BYTES = 256 << 10;

  private final World world;
  private final SplittableRandom random;
  private final Machine from;
  private final Machine to;
  private final long oneWayNanos;
  private final long[] lastArrivalNanos = new long[Channel.values().length];
  private final long[] givenUpNanos = new long[Channel.values().length];
  private final long[] resentNanos = new long[Channel.values().length];
  private final List<Held> held = new ArrayList<>();
  private final List<Impairment.Bottleneck> bottlenecks = new ArrayList<>();
  private boolean cut;
  private long cutNanos;
  private long addedNanos;
  private double loss;
  private long heldBytes;
  private long bytesSent;

  private record Held(Incarnation receiver, Channel channel, byte[] message) {}

  Link(World world, SplittableRandom random, Machine from, Machine to, long oneWayNanos) {
    this.world = world;
    this.random = random;
    this.from = from;
    this.to = to;
    this.oneWayNanos = oneWayNanos;
  }

  boolean runs(BiPredicate<NodeId, NodeId> directions) {
    return directions.test(from.id(), to.id());
  }

  long bytesSent() {
    return bytesSent;
  }

  void suffer(List<Impairment> impairments) {
    boolean wasLossy = loss > 0;
    if (!cut) cutNanos = world.nanos();
    cut = false;
    addedNanos = 0;
    loss = 0;
    bottlenecks.clear();
    for (Impairment impairment : impairments) {
      if (!runs(impairment.directions())) continue;
      switch (impairment.kind()) {
        case Impairment.Cut() -> cut = true;
        case Impairment.Bottleneck bottleneck -> bottlenecks.add(bottleneck);
        case Impairment.Degraded degraded -> {
          addedNanos += degraded.delayNanos();
          loss = 1 - (1 - loss) * (1 - degraded.loss());
        }
      }
    }
    if (wasLossy && loss == 0) redialIfStalled();
    if (!cut && !held.isEmpty()) release();
  }

  /** A stall was timed by the delays of a fault that is over. A new connection takes two trips. */
  private void redialIfStalled() {
    long redialedNanos = world.nanos() + GIVE_UP_NANOS + 5 * (oneWayNanos + addedNanos);
    Arrays.setAll(lastArrivalNanos, channel -> Math.min(lastArrivalNanos[channel], redialedNanos));
    long latestNanos = world.nanos() + GIVE_UP_NANOS + 2 * (oneWayNanos + addedNanos);
    Arrays.setAll(givenUpNanos, channel -> Math.min(givenUpNanos[channel], latestNanos));
  }

  /** Has the receiver pay for packets as they arrive, and the sender for their acknowledgement. */
  void charge(Channel channel, int packets, int bytes) {
    Incarnation receiver = to.process();
    if (cut || receiver == null || !receiver.processor().charges()) return;
    world.schedule(
        oneWayNanos + addedNanos,
        () -> {
          if (channel.isDatagram()) {
            receiver.processor().pay(packets, bytes);
          } else {
            receiver.processor().receiveSegments(from.id(), packets, bytes, this::acknowledge);
          }
        });
  }

  private void acknowledge() {
    Incarnation sender = from.process();
    if (sender != null) world.schedule(oneWayNanos, () -> sender.processor().pay(1, 0));
  }

  void send(Channel channel, byte[] message) {
    Incarnation receiver = to.process();
    if (receiver == null) return;
    if (channel.isDatagram()) {
      sendDatagram(receiver, channel, message);
    } else if (!cut) {
      transmit(receiver, channel, message, 0);
    } else if (heldBytes < SEND_BUFFER_BYTES) {
      held.add(new Held(receiver, channel, message));
      heldBytes += message.length;
    }
  }

  /** The close follows the sender's last message, and the refused redial takes a round trip. */
  void close() {
    Incarnation receiver = to.process();
    if (receiver == null || cut) return;
    long tripNanos = oneWayNanos + addedNanos;
    long lastMessageNanos = lastArrivalNanos[Channel.LOG.ordinal()] - world.nanos();
    receiver.noticeExit(Math.max(tripNanos, lastMessageNanos) + 2 * tripNanos, from.id());
  }

  private void sendDatagram(Incarnation receiver, Channel channel, byte[] message) {
    if (message.length > Network.MAX_DATAGRAM_BYTES) return;
    int bytes = message.length + DATAGRAM_HEADER_BYTES;
    bytesSent += bytes;
    if (cut || (loss > 0 && random.nextDouble() < loss) || isFull()) return;
    receiver.deliver(
        oneWayNanos + addedNanos + queueNanos(bytes), from.id(), channel, message, () -> false);
  }

  private boolean isFull() {
    for (int i = 0; i < bottlenecks.size(); i++) {
      if (bottlenecks.get(i).isFull(world.nanos())) return true;
    }
    return false;
  }

  private long queueNanos(int bytes) {
    long nanos = 0;
    for (int i = 0; i < bottlenecks.size(); i++) {
      nanos += bottlenecks.get(i).pass(world.nanos(), bytes);
    }
    return nanos;
  }

  /**
   * After a cut, either the old connection resumes at its next retransmission, or a new one takes
   * over. Then the old one's messages are lost, or straggle in behind newer ones.
   */
  private void release() {
    boolean resumes = random.nextBoolean();
    if (resumes || random.nextBoolean()) {
      long waitNanos = random.nextLong(MIN_TIMEOUT_NANOS);
      for (Held late : held) transmit(late.receiver(), late.channel(), late.message(), waitNanos);
    }
    if (!resumes) {
      Arrays.fill(lastArrivalNanos, 0);
      Arrays.fill(resentNanos, 0);
    }
    held.clear();
    heldBytes = 0;
  }

  private void transmit(Incarnation receiver, Channel channel, byte[] message, long waitNanos) {
    int bytes = message.length + MESSAGE_HEADER_BYTES;
    bytes += Math.ceilDiv(bytes, TLS_RECORD_BYTES) * TLS_OVERHEAD_BYTES;
    int packets = Math.ceilDiv(bytes, PACKET_BYTES);
    bytes += packets * TCP_IP_HEADER_BYTES;

    long now = world.nanos();
    if (isFull()) return;
    long delayNanos = waitNanos + oneWayNanos + addedNanos + jitterNanos() + queueNanos(bytes);
    int losses = loss > 0 ? mostLosses(packets) : 0;
    long roundTripNanos = 2 * (oneWayNanos + addedNanos);
    if (losses == 1) delayNanos += roundTripNanos * 5 / 4;
    if (losses == 2) delayNanos += 3 * roundTripNanos + GIVE_UP_NANOS;

    bytesSent += bytes;
    if (now < givenUpNanos[channel.ordinal()]) return;
    long arrivalNanos = Math.max(now + delayNanos, lastArrivalNanos[channel.ordinal()]);
    lastArrivalNanos[channel.ordinal()] = arrivalNanos;
    if (losses == 2) {
      givenUpNanos[channel.ordinal()] = now + roundTripNanos + GIVE_UP_NANOS;
      return;
    }
    world.addToTrace(Arrays.hashCode(message));
    // A packet that is sent again into a cut is lost, with all that waits behind it.
    if (losses == 1) {
      resentNanos[channel.ordinal()] =
          Math.max(resentNanos[channel.ordinal()], now + waitNanos + roundTripNanos * 5 / 4);
    }
    long lastSentNanos = resentNanos[channel.ordinal()];
    receiver.deliver(
        arrivalNanos - now, from.id(), channel, message, () -> cut && cutNanos < lastSentNanos);
  }

  private long jitterNanos() {
    return random.nextLong(Math.min(oneWayNanos / 10, MAX_JITTER_NANOS) + 1);
  }

  /**
   * How often the unluckiest packet is lost. A first loss is noticed in about a round trip. After a
   * second, the sender gives the connection up, with all that it has written to it by then, and
   * takes two round trips to open another.
   */
  private int mostLosses(int packets) {
    int most = 0;
    for (int packet = 0; packet < packets; packet++) {
      if (random.nextDouble() < loss) most = Math.max(most, random.nextDouble() < loss ? 2 : 1);
    }
    return most;
  }
}
