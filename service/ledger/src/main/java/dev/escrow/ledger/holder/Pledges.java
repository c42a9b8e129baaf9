package dev.escrow.ledger.holder;

import static java.util.Objects.requireNonNull;

import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.proto.HoldingsState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What this site has promised stewards from loans that are still on their way to it. A steward
 * takes a pledge back from the loans that it sent before it read the offer. Those are exactly the
 * loans that arrive here before its release.
 */
final class Pledges {
  private record Pool(int steward, Key account) {}

  /** What is still owed on each pledge that the steward has not released, oldest first. */
  private final Map<Pool, List<Long>> owedByPool = new LinkedHashMap<>();

  void add(int steward, Key account, long units) {
    owedByPool.computeIfAbsent(new Pool(steward, account), _ -> new ArrayList<>()).add(units);
  }

  /** Pays the pledges from a loan, and returns what is left of it. */
  long payFrom(int steward, Key account, long loan) {
    long left = loan;
    List<Long> owed = owedByPool.getOrDefault(new Pool(steward, account), List.of());
    for (int i = 0; i < owed.size() && left > 0; i++) {
      long takenBack = Math.min(left, owed.get(i));
      owed.set(i, owed.get(i) - takenBack);
      left -= takenBack;
    }
    return left;
  }

  void releaseOldest(int steward, Key account) {
    List<Long> owed = requireNonNull(owedByPool.get(new Pool(steward, account)));
    owed.removeFirst();
    if (owed.isEmpty()) {
      owedByPool.remove(new Pool(steward, account));
    }
  }

  void dropThoseTo(int stewards) {
    owedByPool.keySet().removeIf(pool -> (stewards >> pool.steward & 1) != 0);
  }

  void save(HoldingsState.Builder state) {
    owedByPool.forEach(
        (pool, owed) ->
            state
                .addPledgesBuilder()
                .setSteward(pool.steward)
                .setAccount(pool.account.toProto())
                .addAllOwed(owed));
  }

  void load(HoldingsState state) {
    for (HoldingsState.Pledges each : state.getPledgesList()) {
      owedByPool.put(
          new Pool(each.getSteward(), Key.of(each.getAccount())),
          new ArrayList<>(each.getOwedList()));
    }
  }
}
