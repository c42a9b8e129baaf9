package dev.escrow.archive;

import dev.escrow.api.Event;
import dev.escrow.archive.Totals.Sum;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What the writer remembers of the newest events: each account's sum since the checkpoint of the
 * {@link Totals}, and the events that the lots have yet to be swept past. It answers a snapshot as
 * the files would, or else with null, so it only saves queries. Only the writer changes it, and any
 * thread may ask it.
 */
final class RecentEvents {
  /** That is some 15 million events, or over half a minute of the peak. */
  private static final long MOST_BYTES = 400 << 20;

  /** It changes in place, since a new object for each change would have to outlive collections. */
  private static final class Tally {
    final String account;
    long lastPosition;

    // These count only if the last position is after the checkpoint.
    long purchased;
    long remaining;

    Tally(String account) {
      this.account = account;
    }
  }

  private final Map<String, Tally> tallies = new HashMap<>();
  private final List<Tally> untotalled = new ArrayList<>();
  private long totalledPosition;
  private Stretches stretches;

  /**
   * @param sums of the events after the first position and up to the second
   * @param latestMillis no event so far is dated later
   */
  RecentEvents(long totalledPosition, long lastPosition, Map<String, Sum> sums, long latestMillis) {
    this.totalledPosition = totalledPosition;
    stretches = new Stretches(lastPosition, latestMillis);
    sums.forEach((account, sum) -> add(account, sum, lastPosition));
  }

  /** Takes a batch that has just been appended from that position on. */
  synchronized void add(Batch batch, long firstPosition) {
    List<String> accounts = batch.accounts();
    if (accounts.isEmpty()) {
      return;
    }
    var earlier = new LongArrayList(accounts.size());
    for (int number = 0; number < accounts.size(); number++) {
      long position = firstPosition + batch.lastIndexOf(number);
      earlier.add(add(accounts.get(number), batch.sumOf(number), position));
    }
    stretches =
        stretches.with(firstPosition, batch.columns(), earlier).without(Long.MIN_VALUE, MOST_BYTES);
  }

  /** Returns the position that was the account's last, or 0. */
  private long add(String account, Sum sum, long position) {
    Tally tally = tallies.computeIfAbsent(account, Tally::new);
    long earlier = tally.lastPosition;
    if (earlier <= totalledPosition) {
      tally.purchased = 0;
      tally.remaining = 0;
      untotalled.add(tally);
    }
    tally.purchased += sum.purchased();
    tally.remaining += sum.remaining();
    tally.lastPosition = position;
    return earlier;
  }

  /** Nobody is likely to ask for the events before that time again. */
  synchronized void forgetBefore(long millis) {
    stretches = stretches.without(millis, MOST_BYTES);
    long position = Math.min(totalledPosition, stretches.forgottenPosition());
    tallies.values().removeIf(tally -> tally.lastPosition <= position);
  }

  /** For the writer, how many accounts have events after the checkpoint. */
  int untotalledAccounts() {
    return untotalled.size();
  }

  /** For the writer, their sums in order. */
  void forEachUntotalled(BiConsumer<String, Sum> action) {
    untotalled.sort(Comparator.comparing(tally -> tally.account));
    untotalled.forEach(
        tally -> action.accept(tally.account, new Sum(tally.purchased, tally.remaining)));
  }

  /** The checkpoint now has every event, of which that is the last. */
  synchronized void noteTotalled(long position) {
    totalledPosition = position;
    untotalled.clear();
  }

  /** The sum of the account's events after the first position and up to the second. */
  synchronized @Nullable Sum sumOf(String account, long afterPosition, long throughPosition) {
    Tally tally = tallies.get(account);
    if (afterPosition != totalledPosition) {
      return null;
    }
    if (tally == null || tally.lastPosition <= afterPosition) {
      return Sum.ZERO;
    }
    Sum later = stretches.sumAfter(throughPosition, account, tally.lastPosition);
    return later == null
        ? null
        : new Sum(tally.purchased - later.purchased(), tally.remaining - later.remaining());
  }

  /**
   * In order of time, the account's {@link BareEvents} from that time on and up to that position.
   */
  @Nullable List<Event> eventsOf(String account, long sinceMillis, long throughPosition) {
    Stretches known;
    long last;
    synchronized (this) {
      known = stretches;
      Tally tally = tallies.get(account);
      last = tally == null ? 0 : tally.lastPosition;
    }
    return known.eventsSince(sinceMillis, throughPosition, account, last);
  }
}
