package dev.escrow.raft.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.raft.recovery.Recovery;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The current run of each of a site's nodes, as far as one node knows: a crash vector (Michael et
 * al., "Recovering shared objects without stable storage", 2017).
 *
 * <p>A run is one batch of a process's life, and is known by a number. Its upper bits count the
 * node's runs and the rest are random, so two machines that run as one node never share a number.
 * The higher supersedes the lower, and knowledge of that only grows. See {@link Recovery}.
 */
public record CrashVector(List<Long> byNode) {
  public static final CrashVector NONE = new CrashVector(List.of());

  private static final int RANDOM_BITS = 35;

  public static CrashVector from(Members nodes, IntToLongFunction runOf) {
    return new CrashVector(
        IntStream.rangeClosed(0, nodes.nodes().getLast())
            .mapToObj(node -> nodes.contains(node) ? runOf.applyAsLong(node) : 0)
            .toList());
  }

  /** A new number that supersedes the given one. */
  public static long after(long run, RandomGenerator random) {
    return (((run >> RANDOM_BITS) + 1) << RANDOM_BITS) | random.nextLong(1L << RANDOM_BITS);
  }

  /** The node's current run, or 0 if none is known. */
  public long of(int node) {
    return node < byNode.size() ? byNode.get(node) : 0;
  }

  public boolean supersedes(int node, long run) {
    return of(node) > run;
  }

  public boolean covers(CrashVector others) {
    for (int node = 0; node < others.byNode.size(); node++) {
      if (others.of(node) > of(node)) {
        return false;
      }
    }
    return true;
  }

  public CrashVector with(int node, long run) {
    return and(from(Members.NONE.with(node), _ -> run));
  }

  public CrashVector and(CrashVector others) {
    if (covers(others)) {
      return this;
    }
    return new CrashVector(
        IntStream.range(0, Math.max(byNode.size(), others.byNode.size()))
            .mapToObj(node -> Math.max(of(node), others.of(node)))
            .toList());
  }

  public void write(Encoder out) {
    out.all(byNode, run -> out.count(run));
  }

  public static CrashVector read(Decoder in) {
    return new CrashVector(in.all(in::count));
  }
}
