package dev.escrow.log;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Some of a site's nodes, in order of their numbers. */
record Members(List<Integer> nodes) {
  static final Members NONE = new Members(List.of());

  Members {
    nodes = nodes.stream().distinct().sorted().toList();
  }

  static Members of(Collection<Integer> nodes) {
    return new Members(List.copyOf(nodes));
  }

  int size() {
    return nodes.size();
  }

  /** More than half: 11 of 20. */
  int majority() {
    return size() / 2 + 1;
  }

  /** Fewer than half: 9 of 20. */
  int largestMinority() {
    return (size() - 1) / 2;
  }

  boolean contains(int node) {
    return nodes.contains(node);
  }

  Members and(Members others) {
    if (nodes.equals(others.nodes) || nodes.containsAll(others.nodes)) {
      return this;
    }
    return new Members(Stream.concat(nodes.stream(), others.nodes.stream()).toList());
  }

  Members with(int node) {
    return and(new Members(List.of(node)));
  }

  Members without(int node) {
    return where(other -> other != node);
  }

  Members where(Predicate<Integer> test) {
    return new Members(nodes.stream().filter(test).toList());
  }

  void write(Encoder out) {
    out.all(nodes, node -> out.count(node));
  }

  static Members read(Decoder in) {
    return new Members(in.all(() -> readNode(in)));
  }

  static int readNode(Decoder in) {
    return in.below(Short.MAX_VALUE);
  }
}
