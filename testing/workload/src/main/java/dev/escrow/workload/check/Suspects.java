package dev.escrow.workload.check;

import java.util.ArrayList;
import java.util.List;

/**
 * One account's refusals that the charges known so far do not explain, in the order that they
 * returned. A later charge bears on a run of them, and a hot account has thousands of each at once,
 * so a run is marked at its two ends and the marks are summed at the close.
 */
final class Suspects {
  /** Hears of each refusal that left {@code spare} units beyond those that it asked for. */
  interface Judge {
    void judge(Attempt refusal, long spare);
  }

  private static final class Suspect {
    final Attempt refusal;
    final long returnedNanos;
    final long spare;
    final long ownCharge;

    // Marks for the runs that end with this suspect, less those for the runs that begin after it.
    long charged;

    Suspect(Attempt refusal, long returnedNanos, long spare) {
      this.refusal = refusal;
      this.returnedNanos = returnedNanos;
      this.spare = spare;
      ownCharge = refusal.request.countedUnits;
    }
  }

  private final List<Suspect> suspects = new ArrayList<>();

  void add(Attempt refusal, long spare) {
    long previousNanos = suspects.isEmpty() ? Long.MIN_VALUE : suspects.getLast().returnedNanos;
    suspects.add(new Suspect(refusal, Math.max(previousNanos, refusal.endedNanos), spare));
  }

  /** A charge that has just come to light, for a request sent at that time. */
  void charge(long sentNanos, long units) {
    int first = returnedBefore(sentNanos);
    suspects.getLast().charged += units;
    if (first > 0) {
      suspects.get(first - 1).charged -= units;
    }
  }

  void judge(Judge judge) {
    for (int i = suspects.size() - 2; i >= 0; i--) {
      suspects.get(i).charged += suspects.get(i + 1).charged;
    }
    for (Suspect suspect : suspects) {
      Request own = suspect.refusal.request;
      boolean ownIsMarked = own.chargeableSinceNanos() <= suspect.returnedNanos;
      long others = suspect.charged - (ownIsMarked ? own.countedUnits - suspect.ownCharge : 0);
      if (suspect.spare >= others) {
        judge.judge(suspect.refusal, suspect.spare - others);
      }
    }
  }

  private int returnedBefore(long nanos) {
    int low = 0;
    int high = suspects.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (suspects.get(middle).returnedNanos < nanos) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
