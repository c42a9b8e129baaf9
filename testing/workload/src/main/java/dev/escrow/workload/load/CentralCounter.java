package dev.escrow.workload.load;

/** The ideal to compare with: one counter for each account, which every site reaches at once. */
final class CentralCounter {
  private final long[] balances;
  private final int shards;

  CentralCounter(int accounts, int shards) {
    this.shards = shards;
    balances = new long[Math.ceilDiv(accounts, shards)];
  }

  void buy(int account, long units) {
    balances[account / shards] += units;
  }

  boolean redeem(int account, long units) {
    boolean covered = balances[account / shards] >= units;
    if (covered) {
      balances[account / shards] -= units;
    }
    return covered;
  }
}
