package dev.escrow.log;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The current run of each of a site's nodes, as far as one node knows: a crash vector (Michael et
 * al., "Recovering shared objects without stable storage", 2017).
 *
 * <p>A run is one stretch of a process's life, and is known by a number. Its upper bits count the
 * node's runs and the rest are random, so two machines that run as one node never share a number.
 * The higher supersedes the lower, and knowledge of that only grows. See {@link Admission}.
 */
record Runs(List<Long> byNode) {
  static final Runs NONE = new Runs(List.of());

  private static final int RANDOM_BITS = 35;

  static Runs from(Members nodes, IntToLongFunction runOf) {
    return new Runs(
        IntStream.rangeClosed(0, nodes.nodes().getLast())
            .mapToObj(node -> nodes.contains(node) ? runOf.applyAsLong(node) : 0)
            .toList());
  }

  /** A new number that supersedes the given one. */
  static long after(long run, RandomGenerator random) {
    return (((run >> RANDOM_BITS) + 1) << RANDOM_BITS) | random.nextLong(1L << RANDOM_BITS);
  }

  /** The node's current run, or 0 if none is known. */
  long of(int node) {
    return node < byNode.size() ? byNode.get(node) : 0;
  }

  boolean supersedes(int node, long run) {
    return of(node) > run;
  }

  boolean covers(Runs others) {
    for (int node = 0; node < others.byNode.size(); node++) {
      if (others.of(node) > of(node)) {
        return false;
      }
    }
    return true;
  }

  Runs with(int node, long run) {
    return and(from(Members.NONE.with(node), _ -> run));
  }

  Runs and(Runs others) {
    if (covers(others)) {
      return this;
    }
    return new Runs(
        IntStream.range(0, Math.max(byNode.size(), others.byNode.size()))
            .mapToObj(node -> Math.max(of(node), others.of(node)))
            .toList());
  }

  void write(Encoder out) {
    out.all(byNode, run -> out.count(run));
  }

  static Runs read(Decoder in) {
    return new Runs(in.all(in::count));
  }
}
