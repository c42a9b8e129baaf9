package dev.escrow.bench.wan;

import dev.escrow.host.NodeId;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Trouble for the packets on some links.
 *
 * @param affects whether it acts on what the first node sends to the second
 * @param loss the chance that a packet is dropped, so 1 for a cut
 */
public record Impairment(BiPredicate<NodeId, NodeId> affects, long delayNanos, double loss) {

  /** Drops every packet from the sites in {@code a} to those in {@code b}, and perhaps back. */
  public static Impairment cut(Set<Integer> a, Set<Integer> b, boolean oneWay) {
    return degrade(a, b, oneWay, 0, 1);
  }

  public static Impairment degrade(
      Set<Integer> a, Set<Integer> b, boolean oneWay, long delayNanos, double loss) {
    BiPredicate<NodeId, NodeId> forth =
        (from, to) -> from.site() != to.site() && a.contains(from.site()) && b.contains(to.site());
    return new Impairment(
        (from, to) -> forth.test(from, to) || (!oneWay && forth.test(to, from)), delayNanos, loss);
  }

  /** Drops every packet between these nodes and all the others. */
  public static Impairment unplug(Set<NodeId> nodes) {
    return new Impairment((from, to) -> nodes.contains(from) != nodes.contains(to), 0, 1);
  }
}
