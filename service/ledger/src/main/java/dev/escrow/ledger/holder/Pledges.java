package dev.escrow.ledger.holder;

import static java.util.Objects.requireNonNull;

import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.proto.HoldingsState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What this site has promised stewards from loans that are still on their way to it. A steward
 * takes a pledge back from the loans that it sent before it read the offer. Those are exactly the
 * loans that arrive here before its release.
 */
final class Pledges {
  /** What is still owed on each pledge that the steward has not released, oldest first. */
  private final Map<Key, List<Long>> owedByAccount = new LinkedHashMap<>();

  void add(Key account, long units) {
    owedByAccount.computeIfAbsent(account, _ -> new ArrayList<>()).add(units);
  }

  /** Pays the pledges from a loan, and returns what is left of it. */
  long payFrom(Key account, long loan) {
    long left = loan;
    List<Long> owed = owedByAccount.getOrDefault(account, List.of());
    for (int i = 0; i < owed.size() && left > 0; i++) {
      long takenBack = Math.min(left, owed.get(i));
      owed.set(i, owed.get(i) - takenBack);
      left -= takenBack;
    }
    return left;
  }

  void releaseOldest(Key account) {
    List<Long> owed = requireNonNull(owedByAccount.get(account));
    owed.removeFirst();
    if (owed.isEmpty()) {
      owedByAccount.remove(account);
    }
  }

  void dropIf(Predicate<Key> account) {
    owedByAccount.keySet().removeIf(account);
  }

  void save(HoldingsState.Builder state) {
    owedByAccount.forEach(
        (account, owed) ->
            state.addPledgesBuilder().setAccount(account.toProto()).addAllOwed(owed));
  }

  void load(HoldingsState state) {
    for (HoldingsState.Pledges each : state.getPledgesList()) {
      owedByAccount.put(Key.of(each.getAccount()), new ArrayList<>(each.getOwedList()));
    }
  }
}
