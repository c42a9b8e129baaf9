package dev.escrow.node.request;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Attempts that wait for their turn. The {@linkplain Attempt#modest modest} ones have a line of
 * their own, and the two lines take turns, so that no flood in one keeps the other waiting.
 */
public final class AttemptQueue {
  private final ArrayDeque<Attempt> modest = new ArrayDeque<>();
  private final ArrayDeque<Attempt> others = new ArrayDeque<>();
  private boolean modestWasLast;

  public void add(Attempt attempt) {
    lineOf(attempt).add(attempt);
  }

  public Attempt remove() {
    modestWasLast = others.isEmpty() || !(modestWasLast || modest.isEmpty());
    return modestWasLast ? modest.remove() : others.remove();
  }

  public int size() {
    return modest.size() + others.size();
  }

  public boolean isEmpty() {
    return modest.isEmpty() && others.isEmpty();
  }

  /** Whether the attempt's own line is at least that long, and older than that. */
  public boolean isCrowdedFor(Attempt attempt, int length, long ageNanos) {
    ArrayDeque<Attempt> line = lineOf(attempt);
    return line.size() >= length && ageNanos(line, attempt.arrivedNanos) > ageNanos;
  }

  /** How long ago the oldest attempt at a line's front arrived, or 0 if there is none. */
  public long ageNanos(long nowNanos) {
    return Math.max(ageNanos(modest, nowNanos), ageNanos(others, nowNanos));
  }

  private static long ageNanos(ArrayDeque<Attempt> line, long nowNanos) {
    return line.isEmpty() ? 0 : nowNanos - line.getFirst().arrivedNanos;
  }

  /** Takes attempts off the front of each line, for as long as they are due. */
  public void dropWhile(Predicate<Attempt> due, Consumer<Attempt> dropped) {
    for (ArrayDeque<Attempt> line : List.of(modest, others)) {
      while (!line.isEmpty() && due.test(line.getFirst())) {
        dropped.accept(line.remove());
      }
    }
  }

  public void removeIf(Predicate<Attempt> unwanted) {
    modest.removeIf(unwanted);
    others.removeIf(unwanted);
  }

  public Stream<Attempt> stream() {
    return Stream.concat(modest.stream(), others.stream());
  }

  private ArrayDeque<Attempt> lineOf(Attempt attempt) {
    return attempt.modest ? modest : others;
  }
}
