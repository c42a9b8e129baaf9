package dev.escrow.node.request;

import static java.util.Objects.requireNonNullElse;

/**
 * How many entries a ledger was known here to have applied, and when. A call that came after this
 * node knew of an entry came after every refusal in that entry. That holds whatever any clock has
 * done since, and under any later leader.
 *
 * <p>Old marks are thinned out, and a mark that is missing only makes a call seem older.
 */
public final class SeenEntries {
  /** Nothing is known, so the call may be older than any refusal. */
  public static final long NONE = 0;

  /**
   * @param millis the ledger's clock after so many entries, if it is this site's
   */
  private record Seen(long entries, long millis) {}

  private static final Seen BEGINNING = new Seen(NONE, 0);

  private final Marks<Seen> marks = new Marks<>();
  private volatile long latestEntries = NONE;

  public void note(long nowNanos, long entries, long millis) {
    latestEntries = entries;
    Seen latest = marks.latest();
    if (latest != null && entries <= latest.entries) {
      if (entries == latest.entries) {
        return;
      }
      marks.removeIf(seen -> seen.entries >= entries);
    }
    marks.add(nowNanos, new Seen(entries, millis));
  }

  /** How many entries were known before that moment, or fewer. */
  public long before(long nanos) {
    return requireNonNullElse(marks.before(nanos), BEGINNING).entries;
  }

  /** For any thread. */
  public long latest() {
    return latestEntries;
  }

  /** The least that the ledger's clock showed in the entry that followed so many. */
  public long millisAfter(long entries) {
    Seen seen = marks.last(mark -> mark.known().entries - 1 <= entries);
    return requireNonNullElse(seen, BEGINNING).millis;
  }
}
