package dev.escrow.archive;

import dev.escrow.api.Event;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every event after some position, in memory. Each points to the one before it of the same account,
 * so that an account's are found from its last. It never changes.
 */
final class Stretches {
  /** A smaller batch counts as so large, which keeps the list of them short. */
  private static final long LEAST_BYTES = 32 << 10;

  /**
   * One batch's events.
   *
   * @param earlier by an account's number, the position of its last event before these, if that was
   *     in memory
   * @param latestMillis no event up to the last of these is dated later
   */
  private record Stretch(
      long firstPosition, EventColumns columns, LongArrayList earlier, long latestMillis) {
    int indexOf(long position) {
      return (int) (position - firstPosition);
    }

    long before(long position) {
      int link = columns.linkOf(indexOf(position));
      return link < 0 ? earlier.getLong(~link) : firstPosition + link;
    }

    long bytes() {
      return Math.max(LEAST_BYTES, columns.bytes());
    }
  }

  private final Stretch[] stretches;
  private final long[] firstPositions;
  private final long bytes;

  // The last position and the latest time among the events that it lacks.
  private final long forgottenPosition;
  private final long forgottenMillis;

  Stretches(long forgottenPosition, long forgottenMillis) {
    this(new Stretch[0], new long[0], 0, forgottenPosition, forgottenMillis);
  }

  private Stretches(
      Stretch[] stretches,
      long[] firstPositions,
      long bytes,
      long forgottenPosition,
      long forgottenMillis) {
    this.stretches = stretches;
    this.firstPositions = firstPositions;
    this.bytes = bytes;
    this.forgottenPosition = forgottenPosition;
    this.forgottenMillis = forgottenMillis;
  }

  long forgottenPosition() {
    return forgottenPosition;
  }

  Stretches with(long firstPosition, EventColumns columns, LongArrayList earlier) {
    int count = stretches.length;
    long latestMillis = count == 0 ? forgottenMillis : stretches[count - 1].latestMillis;
    Stretch[] more = Arrays.copyOf(stretches, count + 1);
    more[count] =
        new Stretch(firstPosition, columns, earlier, Math.max(latestMillis, columns.lastMillis()));
    long[] firsts = Arrays.copyOf(firstPositions, count + 1);
    firsts[count] = firstPosition;
    return new Stretches(
        more, firsts, bytes + more[count].bytes(), forgottenPosition, forgottenMillis);
  }

  /** It lacks the oldest batches, as far as they end before that time or take too much memory. */
  Stretches without(long untilMillis, long mostBytes) {
    int first = 0;
    long left = bytes;
    while (first < stretches.length
        && (left > mostBytes || stretches[first].latestMillis < untilMillis)) {
      left -= stretches[first++].bytes();
    }
    if (first == 0) {
      return this;
    }
    Stretch last = stretches[first - 1];
    return new Stretches(
        Arrays.copyOfRange(stretches, first, stretches.length),
        Arrays.copyOfRange(firstPositions, first, stretches.length),
        left,
        last.firstPosition + last.columns.size() - 1,
        last.latestMillis);
  }

  private Stretch at(long position) {
    int found = Arrays.binarySearch(firstPositions, position);
    return stretches[found < 0 ? ~found - 1 : found];
  }

  private Event eventAt(long position, String account) {
    Stretch stretch = at(position);
    return stretch.columns.eventOf(stretch.indexOf(position), account);
  }

  /**
   * The sum of an account's events after that position, or null if it lacks any of them.
   *
   * @param last the position of the account's last event
   */
  Totals.@Nullable Sum sumAfter(long afterPosition, String account, long last) {
    Totals.Sum sum = Totals.Sum.ZERO;
    for (long position = last; position > afterPosition; position = at(position).before(position)) {
      if (position <= forgottenPosition) {
        return null;
      }
      sum = sum.plus(Totals.Sum.of(eventAt(position, account)));
    }
    return sum;
  }

  /**
   * In order of time, an account's events from that time on and up to that position, or null if it
   * may lack any of them. The list makes each event as it is read.
   *
   * @param last the position of the account's last event
   */
  @Nullable List<Event> eventsSince(
      long sinceMillis, long throughPosition, String account, long last) {
    if (sinceMillis <= forgottenMillis) {
      return null;
    }
    var times = new LongArrayList();
    var positions = new LongArrayList();
    for (long position = last; position > forgottenPosition; ) {
      Stretch stretch = at(position);
      if (stretch.latestMillis < sinceMillis) {
        break;
      }
      for (; position >= stretch.firstPosition; position = stretch.before(position)) {
        long millis = stretch.columns.millisOf(stretch.indexOf(position));
        if (millis >= sinceMillis && position <= throughPosition) {
          times.add(millis);
          positions.add(position);
        }
      }
    }
    LongArrays.quickSort(times.elements(), positions.elements(), 0, times.size());
    return new AbstractList<>() {
      @Override
      public Event get(int index) {
        return eventAt(positions.getLong(index), account);
      }

      @Override
      public int size() {
        return positions.size();
      }
    };
  }
}
