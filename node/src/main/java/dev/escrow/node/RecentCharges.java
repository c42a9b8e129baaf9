package dev.escrow.node;

import dev.escrow.core.Answer;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Which attempts got a first yes in the last second. Each entry lists its attempts' numbers, so
 * every replica knows this, and a new leader can tell whether a resent attempt replays its own
 * first copy.
 */
final class RecentCharges {
  /** Longer than a change of leader and a trip round the world. */
  private static final long KEEP_NANOS = Millis.toNanos(1_000);

  /** Attempts that follow each other in an entry, and have consecutive numbers. */
  record Run(long firstNumber, long length) {
    static List<Run> allOf(List<Attempt> batch) {
      List<Run> runs = new ArrayList<>();
      for (int start = 0, end = 1; start < batch.size(); end++) {
        if (end == batch.size() || batch.get(end).number != batch.get(end - 1).number + 1) {
          runs.add(new Run(batch.get(start).number, end - start));
          start = end;
        }
      }
      return runs;
    }

    void encode(Encoder out) {
      out.count(firstNumber).count(length);
    }

    static Run decode(Decoder in) {
      return new Run(in.count(), in.count());
    }
  }

  private record Applied(List<Run> runs, long firstTicket, BitSet charged, long nanos) {
    boolean hasCharged(long number) {
      long position = 0;
      for (Run run : runs) {
        long offset = number - run.firstNumber;
        if (offset >= 0 && offset < run.length && charged.get((int) (position + offset))) {
          return true;
        }
        position += run.length;
      }
      return false;
    }
  }

  private final ArrayDeque<Applied> newestFirst = new ArrayDeque<>();
  private long forgottenNanos;

  RecentCharges(long nowNanos) {
    forgottenNanos = nowNanos;
  }

  /** Precedes the ledger's answers to an entry. */
  void applying(List<Run> runs, long firstTicket, long nowNanos) {
    newestFirst.addFirst(new Applied(runs, firstTicket, new BitSet(), nowNanos));
    while (nowNanos - newestFirst.getLast().nanos > KEEP_NANOS) {
      forgottenNanos = newestFirst.removeLast().nanos;
    }
  }

  void answered(long ticket, Answer answer) {
    if (answer instanceof Answer.Yes yes && !yes.replayed()) {
      for (Applied entry : newestFirst) {
        if (ticket >= entry.firstTicket) {
          entry.charged.set((int) (ticket - entry.firstTicket));
          return;
        }
      }
    }
  }

  /** The ledger has been replaced by one whose entries this node has not seen. */
  void forgetAll(long nowNanos) {
    newestFirst.clear();
    forgottenNanos = nowNanos;
  }

  /**
   * What to tell an attempt to which the ledger gave this answer. A replay of the attempt's own
   * earlier copy is a first yes. If that copy would be too old to remember, neither can be claimed.
   */
  Answer correct(Attempt attempt, Answer answer) {
    if (!attempt.isResent() || attempt.isRead() || !(answer instanceof Answer.Yes yes)) {
      return answer;
    }
    long sentNanos = attempt.firstSentNanos.getAsLong();
    if (!yes.replayed()
        || newestFirst.stream()
            .takeWhile(entry -> entry.nanos - sentNanos >= 0)
            .anyMatch(entry -> entry.hasCharged(attempt.number))) {
      return new Answer.Yes(yes.units(), yes.site(), false);
    }
    return forgottenNanos - sentNanos >= 0 ? Answer.No.UNDECIDED : answer;
  }
}
