package dev.escrow.node;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * How many entries a ledger was known here to have applied, and when. A call that came after this
 * node knew of an entry came after every refusal in that entry. That holds whatever any clock has
 * done since, and under any later leader.
 *
 * <p>Old marks are thinned out, and a mark that is missing only makes a call seem older.
 */
final class SeenEntries {
  /** Nothing is known, so the call may be older than any refusal. */
  static final long NONE = 0;

  private static final long SPACING_NANOS = Millis.toNanos(10);
  private static final int MAX_MARKS = 1_024;

  /**
   * @param millis the ledger's clock after so many entries, if it is this site's
   */
  private record Mark(long nanos, long entries, long millis) {}

  private static final Mark BEGINNING = new Mark(0, NONE, 0);

  private final List<Mark> marks = new ArrayList<>();

  void note(long nowNanos, long entries, long millis) {
    if (!marks.isEmpty() && entries <= marks.getLast().entries) {
      if (entries == marks.getLast().entries) {
        return;
      }
      marks.removeIf(mark -> mark.entries >= entries);
    }
    if (marks.size() >= 2 && nowNanos - marks.get(marks.size() - 2).nanos < SPACING_NANOS) {
      marks.removeLast();
    }
    marks.add(new Mark(nowNanos, entries, millis));
    if (marks.size() > MAX_MARKS) {
      for (int index = MAX_MARKS / 2; index > 0; index -= 2) {
        marks.remove(index);
      }
    }
  }

  /** How many entries were known before that moment, or fewer. */
  long before(long nanos) {
    return last(mark -> nanos - mark.nanos > 0).entries;
  }

  /** The least that the ledger's clock showed in the entry that followed so many. */
  long millisAfter(long entries) {
    return last(mark -> mark.entries - 1 <= entries).millis;
  }

  private Mark last(Predicate<Mark> early) {
    int low = 0;
    int high = marks.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (early.test(marks.get(middle))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? BEGINNING : marks.get(low - 1);
  }
}
