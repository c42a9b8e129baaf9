package dev.escrow.server.ingress;

import dev.escrow.api.Call;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What a session remembers of its open calls. A ticket is a position in some arrays, and is issued
 * again once it is handed in, so a call costs no object and no search.
 */
final class Tickets {
  private static final Call.Kind[] KINDS = Call.Kind.values();

  /** A ticket's place in each array, and its reply's in the session's lists. */
  private static final int BYTES_PER_TICKET = 40;

  /**
   * Arrays that a burst has made longer than this are given up once they are empty. What is kept
   * counts against its caller, and thousands of idle streams must not use up a token's room.
   */
  static final int KEPT_TICKETS = 63;

  private final IntArrayList free = new IntArrayList();
  private long[] tags = {};
  private long[] arrivedNanos = {};

  private byte[] kinds = {};

  int issue(long tag, Call.Kind kind, long nowNanos) {
    if (free.isEmpty()) {
      grow();
    }
    int ticket = free.popInt();
    tags[ticket] = tag;
    arrivedNanos[ticket] = nowNanos;
    kinds[ticket] = (byte) kind.ordinal();
    return ticket;
  }

  Call.Kind kind(int ticket) {
    return KINDS[kinds[ticket]];
  }

  long arrivedNanos(int ticket) {
    return arrivedNanos[ticket];
  }

  long tag(int ticket) {
    return tags[ticket];
  }

  /** Returns the caller's tag. */
  long handIn(int ticket) {
    long tag = tags[ticket];
    free.push(ticket);
    if (tags.length > KEPT_TICKETS && open() == 0) {
      free.clear();
      free.trim();
      tags = new long[0];
      arrivedNanos = new long[0];
      kinds = new byte[0];
    }
    return tag;
  }

  /** The callers' tags of the tickets that have not been handed in. */
  LongStream openTags() {
    var handedIn = new BitSet(tags.length);
    free.intStream().forEach(handedIn::set);
    return IntStream.range(0, tags.length)
        .filter(ticket -> !handedIn.get(ticket))
        .mapToLong(ticket -> tags[ticket]);
  }

  long heldBytes() {
    return (long) tags.length * BYTES_PER_TICKET;
  }

  int open() {
    return tags.length - free.size();
  }

  private void grow() {
    int size = 2 * tags.length + 1;
    for (int ticket = size - 1; ticket >= tags.length; ticket--) {
      free.push(ticket);
    }
    tags = Arrays.copyOf(tags, size);
    arrivedNanos = Arrays.copyOf(arrivedNanos, size);
    kinds = Arrays.copyOf(kinds, size);
  }
}
