package dev.escrow.workload.check;

import java.util.ArrayList;
import java.util.List;

/**
 * One account's refusals that the charges known so far do not explain, in the order that they
 * returned. A later charge bears on a run of them, and a hot account has thousands of each at once,
 * so a run is marked at its two ends and the marks are summed at the close.
 */
final class Suspects {
  /**
   * A refusal that the known charges do not explain.
   *
   * @param spare what they left beyond the units that it asked for
   * @param inDoubt what other requests, sent before it returned, may have taken besides
   */
  record Unexplained(Attempt refusal, long spare, long inDoubt) {}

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

  List<Unexplained> unexplained(List<Request> givenUp) {
    long[] doubtsFrom = new long[suspects.size() + 1];
    for (Request request : givenUp) {
      doubtsFrom[returnedBefore(request.chargeableSinceNanos())] += request.unitsThatMayBeTaken();
    }
    for (int i = 1; i < suspects.size(); i++) {
      doubtsFrom[i] += doubtsFrom[i - 1];
    }
    List<Unexplained> unexplained = new ArrayList<>();
    long charged = 0;
    for (int i = suspects.size() - 1; i >= 0; i--) {
      Suspect suspect = suspects.get(i);
      charged += suspect.charged;
      Request own = suspect.refusal.request;
      boolean ownIsMarked = own.chargeableSinceNanos() <= suspect.returnedNanos;
      long others = charged - (ownIsMarked ? own.countedUnits - suspect.ownCharge : 0);
      if (suspect.spare >= others) {
        long inDoubt = doubtsFrom[i] - (ownIsMarked ? own.unitsThatMayBeTaken() : 0);
        unexplained.add(new Unexplained(suspect.refusal, suspect.spare - others, inDoubt));
      }
    }
    return unexplained.reversed();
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
