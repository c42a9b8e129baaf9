package dev.escrow.workload.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Marks the undecided redemptions that had one at another site on their account at about that time.
 */
final class Races {
  /** A rival waits for 500 ms, or for longer if an election holds it up. */
  static final long RACE_NANOS = Limits.CONNECTED_NANOS + Limits.ADJUST_NANOS;

  private static final int LATEST_SITE = 0;
  private static final int LATEST_NANOS = 1;
  private static final int OTHER_NANOS = 2;
  private static final int COLUMNS = 3;

  /** When each account was last asked for units, at the two sites that asked most lately. */
  private final long[] cells;

  /** Those that ended so soon that a rival may be yet to come. */
  private final Map<Integer, List<Attempt>> unrivalled = new HashMap<>();

  private final int shards;

  Races(int accounts, int shards) {
    this.shards = shards;
    cells = new long[Math.multiplyExact(Math.ceilDiv(accounts, shards), COLUMNS)];
    Arrays.fill(cells, Stretch.NEVER);
  }

  void sent(Attempt redemption) {
    int row = row(redemption);
    if (cells[row + LATEST_SITE] != redemption.decidingSite()) {
      cells[row + LATEST_SITE] = redemption.decidingSite();
      cells[row + OTHER_NANOS] = cells[row + LATEST_NANOS];
    }
    cells[row + LATEST_NANOS] = redemption.sentNanos;
    if (!unrivalled.isEmpty()) {
      unrivalled.computeIfPresent(
          redemption.request.account,
          (_, earlier) -> {
            earlier.removeIf(a -> redemption.sentNanos - a.sentNanos > RACE_NANOS);
            earlier.forEach(a -> a.raced |= a.decidingSite() != redemption.decidingSite());
            earlier.removeIf(a -> a.raced);
            return earlier.isEmpty() ? null : earlier;
          });
    }
  }

  void undecided(Attempt redemption) {
    int row = row(redemption);
    boolean latestHere = cells[row + LATEST_SITE] == redemption.decidingSite();
    long elsewhereNanos = cells[row + (latestHere ? OTHER_NANOS : LATEST_NANOS)];
    redemption.raced = elsewhereNanos >= redemption.sentNanos - RACE_NANOS;
    if (!redemption.raced && redemption.endedNanos - redemption.sentNanos < RACE_NANOS) {
      unrivalled
          .computeIfAbsent(redemption.request.account, _ -> new ArrayList<>())
          .add(redemption);
    }
  }

  private int row(Attempt attempt) {
    return attempt.request.account / shards * COLUMNS;
  }
}
