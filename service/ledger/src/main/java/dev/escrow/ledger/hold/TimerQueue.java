package dev.escrow.ledger.hold;

import static dev.escrow.base.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.escrow.base.Encoder;
import dev.escrow.ledger.proto.TimerQueueState;
import dev.escrow.ledger.state.LedgerStorage;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Timers that all wait equally long, and so fall due in the order in which they were set. They lie
 * in a spool. A bit in memory says whether each is still live, so a cancelled timer is never read.
 */
final class TimerQueue {
  /** A hold's record keeps this much of its timer's number. No queue spans more numbers. */
  static final long NUMBER_MASK = (1L << 32) - 1;

  /** This bounds the work of one entry, and is far more than a site sets between two entries. */
  private static final int MOST_PAGES_SKIPPED = 64;

  /** The timers that were set in one second. */
  private static final class Run {
    final long second;
    long end;

    Run(long second, long end) {
      this.second = second;
      this.end = end;
    }
  }

  private final long delaySeconds;
  private final LedgerStorage.Spool spool;
  private final BitPages bits;
  private final ArrayDeque<Run> runs = new ArrayDeque<>();

  /** By a timer's number over {@link BitPages#BITS}, the page with its bit. */
  private final SequencedMap<Long, Integer> pages = new LinkedHashMap<>();

  private final Encoder scratch = new Encoder();

  TimerQueue(long delaySeconds, LedgerStorage.Spool spool, BitPages bits) {
    this.delaySeconds = delaySeconds;
    this.spool = spool;
    this.bits = bits;
  }

  /** How many timers take up room, which includes the cancelled ones behind the first live one. */
  long size() {
    return spool.end() - spool.start();
  }

  /** When the oldest timer was set, or {@link Long#MAX_VALUE} if there is none. */
  long oldestSecond() {
    return runs.isEmpty() ? Long.MAX_VALUE : runs.getFirst().second;
  }

  /** When the oldest timer is due, or {@link Long#MAX_VALUE} if there is none. */
  long dueSecond() {
    return runs.isEmpty() ? Long.MAX_VALUE : runs.getFirst().second + delaySeconds;
  }

  /** Sets a timer, and returns the low bits of its number. */
  long add(Timer timer, long nowSecond) {
    long number = spool.end();
    spool.append(timer.encode(scratch));
    if (runs.isEmpty() || runs.getLast().second < nowSecond) {
      runs.add(new Run(nowSecond, number));
    }
    runs.getLast().end++;
    if (bitOf(number) == 0) {
      pages.put(number / BitPages.BITS, bits.allocate());
    }
    check(flip(number), "a new timer's bit is clear");
    return number & NUMBER_MASK;
  }

  /** Takes what {@link #add} returned. */
  void cancel(long lowBits) {
    long number = numberOf(lowBits);
    check(number < spool.end() && !flip(number), "only a live timer is cancelled");
  }

  /** The same. It may wait for the disk. */
  Timer read(long lowBits) {
    return Timer.decode(spool.read(numberOf(lowBits)));
  }

  long end() {
    return spool.end();
  }

  /**
   * Shows the live timers between two numbers, and changes nothing. It stops at one that has to be
   * fetched from the disk, and returns the number that it has come to.
   */
  long visit(long from, long to, Consumer<Timer> visitor) {
    long number = Math.max(from, spool.start());
    for (; number < Math.min(to, spool.end()); number++) {
      if (bits.nextSet(pageOf(number), bitOf(number)) == bitOf(number)) {
        byte[] timer = spool.readWithoutWaiting(number);
        if (timer == null) {
          break;
        }
        visitor.accept(Timer.decode(timer));
      }
    }
    return number;
  }

  private long numberOf(long lowBits) {
    return spool.start() + ((lowBits - spool.start()) & NUMBER_MASK);
  }

  /** Removes the oldest live timer if it is due. */
  @Nullable Timer pollDue(long nowSecond) {
    if (!dropCancelled()) {
      return null;
    }
    if (dueSecond() > nowSecond) {
      if (dueSecond() == nowSecond + 1) {
        spool.readWithoutWaiting(spool.start()); // It is fetched while it is not yet needed.
      }
      return null;
    }
    Timer timer = Timer.decode(spool.read(spool.start()));
    cancel(spool.start());
    return timer;
  }

  /** Drops cancelled timers from the front, and tells whether it has come to a live one. */
  private boolean dropCancelled() {
    long first = spool.start();
    boolean found = false;
    for (int skipped = 0;
        !found && first < spool.end() && skipped < MOST_PAGES_SKIPPED;
        skipped++) {
      int bit = bits.nextSet(pageOf(first), bitOf(first));
      found = bit < BitPages.BITS;
      first = Math.min(spool.end(), first - bitOf(first) + bit);
    }
    if (first > spool.start()) {
      trim(first);
    }
    return found;
  }

  private void trim(long first) {
    spool.trim(first);
    while (!runs.isEmpty() && runs.getFirst().end <= first) {
      runs.removeFirst();
    }
    while (!pages.isEmpty() && pages.firstEntry().getKey() < first / BitPages.BITS) {
      bits.free(pages.pollFirstEntry().getValue());
    }
  }

  private boolean flip(long number) {
    return bits.flip(pageOf(number), bitOf(number));
  }

  private int pageOf(long number) {
    return requireNonNull(pages.get(number / BitPages.BITS));
  }

  private static int bitOf(long number) {
    return (int) (number % BitPages.BITS);
  }

  TimerQueueState save() {
    var state = TimerQueueState.newBuilder().addAllBitPages(pages.values());
    runs.forEach(run -> state.addSeconds(run.second).addEnds(run.end));
    return state.build();
  }

  void load(TimerQueueState state) {
    for (int run = 0; run < state.getSecondsCount(); run++) {
      runs.add(new Run(state.getSeconds(run), state.getEnds(run)));
    }
    for (int page : state.getBitPagesList()) {
      pages.put(spool.start() / BitPages.BITS + pages.size(), page);
    }
  }
}
