package dev.escrow.server.machine;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Connections and their bytes, by who holds them. Whoever holds the most gives way when there are
 * too many of either, so a holder within an equal share is never disturbed (max-min fairness).
 * Favoured holders do not give way to others while they hold no more than half of the room.
 */
final class Pool<C> {
  private final class Holder {
    final Object name;

    /** The one that was weighed longest ago comes first. A connection is weighed as it works. */
    final SequencedMap<C, Long> bytesByConnection = new LinkedHashMap<>();

    long bytes;

    Holder(Object name) {
      this.name = name;
    }
  }

  private final Map<Object, Holder> holders = new LinkedHashMap<>();
  private final Map<C, Holder> holderOf = new HashMap<>();
  private final Predicate<Object> favoured;
  private long totalBytes;

  Pool() {
    this(_ -> false);
  }

  Pool(Predicate<Object> favoured) {
    this.favoured = favoured;
  }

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
      Long before = holder.bytesByConnection.putLast(connection, bytes);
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
      surplus.add(
          totalBytes > mostBytes
              ? heaviestOfHeaviest(mostBytes)
              : idlestOfMostNumerous(mostConnections));
      remove(surplus.getLast());
    }
    return surplus;
  }

  private C heaviestOfHeaviest(long mostBytes) {
    Holder holder = greediest(each -> each.bytes, mostBytes);
    return Collections.max(holder.bytesByConnection.entrySet(), Map.Entry.comparingByValue())
        .getKey();
  }

  private C idlestOfMostNumerous(int mostConnections) {
    return greediest(each -> each.bytesByConnection.size(), mostConnections)
        .bytesByConnection
        .firstEntry()
        .getKey();
  }

  private Holder greediest(ToLongFunction<Holder> held, long room) {
    Map<Boolean, List<Holder>> byFavour =
        holders.values().stream().collect(partitioningBy(each -> favoured.test(each.name)));
    boolean spared = requireNonNull(byFavour.get(true)).stream().mapToLong(held).sum() <= room / 2;
    return Collections.max(
        spared ? requireNonNull(byFavour.get(false)) : holders.values(), comparingLong(held));
  }
}
