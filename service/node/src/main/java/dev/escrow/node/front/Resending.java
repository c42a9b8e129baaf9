package dev.escrow.node.front;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.node.config.Millis;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * One end of the messages between a follower and its leader, which makes up for those that are lost
 * with a connection. Each is numbered, and is taken once, in any order.
 *
 * <p>A message is sent again only when the other end has had a later one. So no timeout has to
 * guess, and a leader that is only slow gets no copies.
 */
final class Resending {
  /** Word of a gap keeps coming until the copy has filled it. */
  private static final long PAUSE_NANOS = Millis.toNanos(50);

  private static final int MOST_NAMED = 64;

  /**
   * @param oldest the sender keeps no earlier message, so none is worth waiting for
   * @param expected the first of the receiver's messages that the sender lacks
   * @param missing the first few that it lacks although it has a later one
   */
  record Header(long number, long oldest, long expected, List<Long> missing) {
    static Header decode(Decoder in) {
      return new Header(in.count(), in.count(), in.count(), in.all(in::count));
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  private record Kept(long number, byte[] message, long untilNanos) {}

  private final Consumer<byte[]> wire;
  private final ArrayDeque<Kept> kept = new ArrayDeque<>();
  private long next;
  private long resentNanos;
  private long expected;
  private final TreeSet<Long> takenEarly = new TreeSet<>();

  Resending(Consumer<byte[]> wire, long nowNanos) {
    this.wire = wire;
    resentNanos = nowNanos - PAUSE_NANOS;
  }

  /** Writes the {@link Header} of the message that will be sent next. */
  Encoder begin(Encoder out, long nowNanos) {
    while (!kept.isEmpty() && nowNanos - kept.getFirst().untilNanos > 0) {
      kept.removeFirst();
    }
    out.count(next).count(kept.isEmpty() ? next : kept.getFirst().number).count(expected);
    List<Long> missing = new ArrayList<>();
    for (long n = expected; hasGap() && n < takenEarly.last() && missing.size() < MOST_NAMED; n++) {
      if (!takenEarly.contains(n)) {
        missing.add(n);
      }
    }
    return out.all(missing, out::count);
  }

  /**
   * Keeps and returns a message that the caller is about to send.
   *
   * @param untilNanos after then nobody waits for what it says
   */
  byte[] keep(byte[] message, long untilNanos) {
    kept.add(new Kept(next++, message, untilNanos));
    return message;
  }

  /** Sends what the other end has missed, and returns whether its message is new. */
  boolean receive(Header header, long nowNanos) {
    while (!kept.isEmpty() && kept.getFirst().number < header.expected) {
      kept.removeFirst();
    }
    if (!header.missing.isEmpty() && nowNanos - resentNanos >= PAUSE_NANOS) {
      resentNanos = nowNanos;
      kept.stream()
          .takeWhile(sent -> sent.number <= header.missing.getLast())
          .filter(sent -> header.missing.contains(sent.number))
          .forEach(lost -> wire.accept(lost.message));
    }
    boolean isNew = header.number >= expected && takenEarly.add(header.number);
    expected = Math.max(expected, header.oldest);
    while (hasGap() && takenEarly.first() <= expected) {
      expected = Math.max(expected, takenEarly.removeFirst() + 1);
    }
    return isNew;
  }

  boolean hasGap() {
    return !takenEarly.isEmpty();
  }
}
