package dev.escrow.node.lookup;

import dev.escrow.host.Loop;
import dev.escrow.node.config.Millis;
import dev.escrow.node.config.Ownership;
import dev.escrow.node.lookup.LookupMessage.Busy;
import dev.escrow.node.lookup.LookupMessage.Found;
import dev.escrow.node.lookup.LookupMessage.Lagging;
import dev.escrow.node.lookup.LookupMessage.Question;
import dev.escrow.node.lookup.LookupMessage.Reply;
import dev.escrow.store.IdFindings;
import dev.escrow.store.Store;
import dev.escrow.store.lsm.Slice;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one slice's filters in this node's store, and answers questions about that slice.
 *
 * <p>The slice is the one that {@link Ownership} gives the node, unless the leader keeps insisting
 * on another, all of whose owners are gone. The node then <i>stands in</i> for them, and gives up
 * its own slice meanwhile, so that it needs no more memory. One that is needed for two slices at
 * once, as a team's last node is, keeps the filters of all, as thin as its memory makes them.
 *
 * <p>Without a slice's filters it answers only a trickle. More would slow their loading, and could
 * silence a node that the site's majority needs.
 */
final class SliceOwner {
  /** It is half of what a leader {@linkplain Store#recognizes recognizes}. */
  private static final int MOST_ENTRIES_BEHIND = 128;

  /** With a lookup this old still open, more would only queue. */
  private static final long BUSY_NANOS = Millis.toNanos(50);

  /** A stall of the leader's own can make it insist for a moment, and loading takes seconds. */
  private static final long STAND_IN_AFTER_NANOS = Millis.toNanos(300);

  private static final long STAND_DOWN_AFTER_NANOS = Millis.toNanos(10_000);

  /** An ID outside the node's slice costs a read of each of a day's runs. */
  private static final int READS_WITHOUT_FILTERS = 32;

  /** The trickle: 16,000 reads a second, which take a sixth of a small core, and 2,048 at once. */
  private static final long NANOS_PER_READ = 62_500;

  private static final long BURST_NANOS = 2_048 * NANOS_PER_READ;

  private record Insistence(long firstNanos, long lastNanos) {
    boolean hasLasted() {
      return lastNanos - firstNanos >= STAND_IN_AFTER_NANOS;
    }
  }

  private final Loop loop;
  private final Store store;
  private final LongSupplier entries;

  /** When each open lookup began, by its question's number, with the oldest first. */
  private final SequencedMap<Long, Long> open = new LinkedHashMap<>();

  /** The slices on which the leader has lately insisted, with the latest last. */
  private final SequencedMap<Slice, Insistence> insisted = new LinkedHashMap<>();

  /** What it keeps in place of its own slice. */
  private @Nullable Slice standsInFor;

  /** When the reads that it has made for the trickle will have been paid for. */
  private long trickledUntilNanos;

  /**
   * @param entries how many this node has applied
   */
  SliceOwner(Loop loop, Store store, LongSupplier entries) {
    this.loop = loop;
    this.store = store;
    this.entries = entries;
    trickledUntilNanos = loop.nanos();
  }

  /** Has the store keep the filters of this slice, or of the one that the node stands in for. */
  void own(Slice assigned) {
    if (!insisted.isEmpty()) {
      reviewInsistence();
    }
    store.keepFiltersOf(standsInFor == null ? assigned : standsInFor);
  }

  /** Once it has all filters it is no longer pressed for its own, so it keeps all until none is. */
  private void reviewInsistence() {
    long now = loop.nanos();
    insisted.values().removeIf(it -> now - it.lastNanos >= STAND_DOWN_AFTER_NANOS);
    if (insisted.isEmpty()) {
      standsInFor = null;
      return;
    }
    Insistence latest = insisted.lastEntry().getValue();
    if (latest.hasLasted() && !Slice.WHOLE.equals(standsInFor)) {
      long rivals =
          insisted.values().stream()
              .filter(
                  it -> it.hasLasted() && it.lastNanos - latest.firstNanos >= STAND_IN_AFTER_NANOS)
              .filter(it -> latest.lastNanos - it.lastNanos < STAND_IN_AFTER_NANOS)
              .count();
      standsInFor = rivals > 1 ? Slice.WHOLE : insisted.lastEntry().getKey();
    }
  }

  /** It may reply at once. */
  void answer(Question question, Consumer<Reply> reply) {
    long now = loop.nanos();
    long number = question.number();
    if (question.entries() - entries.getAsLong() > MOST_ENTRIES_BEHIND) {
      reply.accept(new Lagging(number, question.askedNanos()));
      return;
    }
    if (question.insistent()) {
      noteInsistence(question.slice(), now);
    }
    if (open.containsKey(number) || !takesOn(question, now)) {
      reply.accept(new Busy(number, question.askedNanos()));
      return;
    }
    open.put(number, now);
    IdFindings.lookUp(
        store,
        question.ids(),
        findings -> {
          open.remove(number);
          reply.accept(new Found(number, question.askedNanos(), findings));
        });
  }

  private void noteInsistence(Slice slice, long nowNanos) {
    Insistence last = insisted.get(slice);
    insisted.putLast(slice, new Insistence(last == null ? nowNanos : last.firstNanos, nowNanos));
  }

  private boolean takesOn(Question question, long nowNanos) {
    boolean keepsTheSlice =
        question.slice().equals(store.slice()) || store.slice().equals(Slice.WHOLE);
    if (keepsTheSlice && !store.isCold()) {
      return question.insistent()
          || open.isEmpty()
          || nowNanos - open.firstEntry().getValue() < BUSY_NANOS;
    }
    double readsPerId = keepsTheSlice ? store.mostReadsPerId() : READS_WITHOUT_FILTERS;
    return question.insistent() && trickleAllows(question.ids().size() * readsPerId, nowNanos);
  }

  private boolean trickleAllows(double reads, long nowNanos) {
    long owedNanos = Math.max(0, trickledUntilNanos - nowNanos) + (long) (reads * NANOS_PER_READ);
    if (owedNanos > BURST_NANOS) {
      return false;
    }
    trickledUntilNanos = nowNanos + owedNanos;
    return true;
  }

  /** A store that is restored never ends the lookups that it had begun. */
  void forgetOpenLookups() {
    open.clear();
  }
}
