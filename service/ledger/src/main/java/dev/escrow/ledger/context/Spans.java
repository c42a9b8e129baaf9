package dev.escrow.ledger.context;

import static java.util.Objects.requireNonNull;

import dev.escrow.ledger.proto.IntervalProto;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of moments in bounded memory. It may come to hold more than was added, but never less. */
public final class Spans {
  private static final int MAX_SPANS = 256;

  /** The last moment of each span, by its first. They do not overlap. */
  private final NavigableMap<Long, Long> lastByFirst = new TreeMap<>();

  public boolean contains(long moment) {
    Map.Entry<Long, Long> span = lastByFirst.floorEntry(moment);
    return span != null && moment <= span.getValue();
  }

  public void add(long first, long last) {
    long from = contains(first) ? requireNonNull(lastByFirst.floorKey(first)) : first;
    Map<Long, Long> overlapped = lastByFirst.subMap(from, true, last, true);
    long to = overlapped.values().stream().reduce(last, Math::max);
    overlapped.clear();
    lastByFirst.put(from, to);
    if (lastByFirst.size() > MAX_SPANS) {
      closeNarrowestGap();
    }
  }

  private void closeNarrowestGap() {
    long gapStart = 0;
    long narrowest = Long.MAX_VALUE;
    for (long last : lastByFirst.values()) {
      Long next = lastByFirst.higherKey(last);
      if (next != null && next - last < narrowest) {
        gapStart = last;
        narrowest = next - last;
      }
    }
    add(gapStart, gapStart + narrowest);
  }

  public List<IntervalProto> save() {
    return lastByFirst.entrySet().stream()
        .map(span -> interval(span.getKey(), span.getValue()))
        .toList();
  }

  public static IntervalProto interval(long first, long last) {
    return IntervalProto.newBuilder().setFirst(first).setLast(last).build();
  }

  public void load(List<IntervalProto> saved) {
    saved.forEach(span -> lastByFirst.put(span.getFirst(), span.getLast()));
  }
}
