package dev.escrow.server.machine;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Connections and their bytes, by who holds them. Whoever holds the most gives way when there are
 * too many of either, so a holder within an equal share is never disturbed (max-min fairness).
 */
final class Pool<C> {
  private final class Holder {
    final Object name;

    /** Oldest first. */
    final SequencedMap<C, Long> bytesByConnection = new LinkedHashMap<>();

    long bytes;

    Holder(Object name) {
      this.name = name;
    }
  }

  private final Map<Object, Holder> holders = new LinkedHashMap<>();
  private final Map<C, Holder> holderOf = new HashMap<>();
  private long totalBytes;

  int size() {
    return holderOf.size();
  }

  void add(C connection, Object holder, long bytes) {
    holderOf.put(connection, holders.computeIfAbsent(holder, Holder::new));
    weigh(connection, bytes);
  }

  void weigh(C connection, long bytes) {
    Holder holder = holderOf.get(connection);
    if (holder != null) {
      Long before = holder.bytesByConnection.put(connection, bytes);
      long more = before == null ? bytes : bytes - before;
      holder.bytes += more;
      totalBytes += more;
    }
  }

  void remove(C connection) {
    weigh(connection, 0);
    Holder holder = holderOf.remove(connection);
    if (holder != null) {
      holder.bytesByConnection.remove(connection);
      if (holder.bytesByConnection.isEmpty()) {
        holders.remove(holder.name);
      }
    }
  }

  /** Removes and returns the connections that must go for the rest to be within these bounds. */
  List<C> shed(int mostConnections, long mostBytes) {
    List<C> surplus = new ArrayList<>();
    while (totalBytes > mostBytes || size() > mostConnections) {
      surplus.add(totalBytes > mostBytes ? heaviestOfHeaviest() : oldestOfMostNumerous());
      remove(surplus.getLast());
    }
    return surplus;
  }

  private C heaviestOfHeaviest() {
    Holder holder = Collections.max(holders.values(), comparingLong(each -> each.bytes));
    return Collections.max(holder.bytesByConnection.entrySet(), Map.Entry.comparingByValue())
        .getKey();
  }

  private C oldestOfMostNumerous() {
    return Collections.max(holders.values(), comparingLong(each -> each.bytesByConnection.size()))
        .bytesByConnection
        .firstEntry()
        .getKey();
  }
}
