package dev.escrow.raft.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Some of a site's nodes, in order of their numbers. */
public record Members(List<Integer> nodes) {
  public static final Members NONE = new Members(List.of());

  public Members {
    nodes = ascends(nodes) ? List.copyOf(nodes) : nodes.stream().distinct().sorted().toList();
  }

  private static boolean ascends(List<Integer> nodes) {
    for (int i = 1; i < nodes.size(); i++) {
      if (nodes.get(i - 1) >= nodes.get(i)) {
        return false;
      }
    }
    return true;
  }

  public static Members of(Collection<Integer> nodes) {
    return new Members(List.copyOf(nodes));
  }

  public static Members ofBits(long bits) {
    List<Integer> nodes = new ArrayList<>();
    for (long rest = bits; rest != 0; rest &= rest - 1) {
      nodes.add(Long.numberOfTrailingZeros(rest));
    }
    return new Members(nodes);
  }

  /** One bit for each node. */
  public long bits() {
    long bits = 0;
    for (int node : nodes) {
      bits |= 1L << node;
    }
    return bits;
  }

  public int size() {
    return nodes.size();
  }

  /** More than half: 11 of 20. */
  public int majority() {
    return size() / 2 + 1;
  }

  /** Fewer than half: 9 of 20. */
  public int largestMinority() {
    return (size() - 1) / 2;
  }

  public boolean contains(int node) {
    return nodes.contains(node);
  }

  public Members and(Members others) {
    if (nodes.equals(others.nodes) || nodes.containsAll(others.nodes)) {
      return this;
    }
    return new Members(Stream.concat(nodes.stream(), others.nodes.stream()).toList());
  }

  public Members with(int node) {
    return and(new Members(List.of(node)));
  }

  public Members without(int node) {
    return where(other -> other != node);
  }

  public Members where(Predicate<Integer> test) {
    List<Integer> kept = new ArrayList<>();
    for (Integer node : nodes) {
      if (test.test(node)) {
        kept.add(node);
      }
    }
    return kept.size() == nodes.size() ? this : new Members(kept);
  }

  public void write(Encoder out) {
    out.all(nodes, node -> out.count(node));
  }

  public static Members read(Decoder in) {
    return new Members(in.all(() -> readNode(in)));
  }

  public static int readNode(Decoder in) {
    return in.below(Short.MAX_VALUE);
  }
}
