package dev.escrow.workload.check;

import java.util.Arrays;

/** When each account was last asked for units, at the two sites that asked most lately. */
final class Races {
  private static final int LATEST_SITE = 0;
  private static final int LATEST_NANOS = 1;
  private static final int OTHER_NANOS = 2;
  private static final int COLUMNS = 3;

  private final long[] cells;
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
  }

  /** Whether another site has had a redemption on the account since just before this one. */
  boolean mayHaveRaced(Attempt redemption) {
    int row = row(redemption);
    boolean latestHere = cells[row + LATEST_SITE] == redemption.decidingSite();
    long elsewhereNanos = cells[row + (latestHere ? OTHER_NANOS : LATEST_NANOS)];
    return elsewhereNanos >= redemption.sentNanos - Limits.CONNECTED_NANOS;
  }

  private int row(Attempt attempt) {
    return attempt.request.account / shards * COLUMNS;
  }
}
