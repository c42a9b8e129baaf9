package dev.escrow.server.peer;

import static java.util.Comparator.comparingInt;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;

import dev.escrow.host.NodeId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** The peers that are running, but whose releases cannot work with this node's. */
public final class IncompatiblePeers {
  /** A refused peer dials again every second, so one that is silent for this long has stopped. */
  private static final long MEMORY_NANOS = SECONDS.toNanos(10);

  private record Refusal(String name, String explanation, long nanos) {}

  private final LongSupplier clock;
  private final Map<NodeId, Refusal> refusals =
      new TreeMap<>(comparingInt(NodeId::site).thenComparingInt(NodeId::number));

  IncompatiblePeers(LongSupplier clock) {
    this.clock = clock;
  }

  void add(NodeId peer, String name, String explanation) {
    refusals.put(peer, new Refusal(name, explanation, clock.getAsLong()));
  }

  void remove(NodeId peer) {
    refusals.remove(peer);
  }

  public boolean contains(NodeId peer) {
    return recent().containsKey(peer);
  }

  /** One alarm for each release that such peers run. */
  public List<String> alarms() {
    Map<String, String> namesByExplanation =
        recent().values().stream()
            .collect(
                groupingBy(
                    Refusal::explanation, TreeMap::new, mapping(Refusal::name, joining(", "))));
    return namesByExplanation.entrySet().stream()
        .map(
            group ->
                "this node's release cannot work with that of %s, because %s"
                    .formatted(group.getValue(), group.getKey()))
        .toList();
  }

  private Map<NodeId, Refusal> recent() {
    refusals.values().removeIf(refusal -> clock.getAsLong() - refusal.nanos > MEMORY_NANOS);
    return refusals;
  }
}
