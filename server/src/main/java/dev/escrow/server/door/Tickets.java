package dev.escrow.server.door;

import dev.escrow.api.Call;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * What a session remembers of its open calls. A ticket is a position in some arrays, and is issued
 * again once it is handed in, so a call costs no object and no search.
 */
final class Tickets {
  private static final Call.Kind[] KINDS = Call.Kind.values();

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

  /** Returns the caller's tag. */
  long handIn(int ticket) {
    free.push(ticket);
    return tags[ticket];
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
