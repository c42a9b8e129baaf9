package dev.escrow.ledger.steward;

import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.proto.RefusalsProto;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The grants whose asks have been withdrawn in a partition. A withdrawal can cross its grant, whose
 * rights are then in no book until the asker has got and reported them. It has done so once it
 * passes a barrier that this steward sent after the withdrawal.
 */
final class WithdrawnGrants {
  private record Grant(Key account, long units, long barrier) {}

  /** Each asker's are in the order of their barriers. */
  private final Map<Integer, Deque<Grant>> byAsker = new TreeMap<>();

  private final Map<Key, Long> unitsByAccount = new HashMap<>();

  void add(int asker, Key account, long units, long barrier) {
    byAsker.computeIfAbsent(asker, _ -> new ArrayDeque<>()).add(new Grant(account, units, barrier));
    unitsByAccount.merge(account, units, Long::sum);
  }

  long units(Key account) {
    return unitsByAccount.getOrDefault(account, 0L);
  }

  /** Forgets the asker's grants up to that barrier, and names their accounts. */
  void forget(int asker, long barrier, Consumer<Key> changed) {
    Deque<Grant> grants = byAsker.get(asker);
    while (grants != null && !grants.isEmpty() && grants.getFirst().barrier <= barrier) {
      Grant grant = grants.removeFirst();
      unitsByAccount.merge(grant.account, -grant.units, Long::sum);
      unitsByAccount.remove(grant.account, 0L);
      changed.accept(grant.account);
    }
  }

  /** The rights at any other site are out of reach. */
  void keepOnlyThoseAt(int sites) {
    for (int asker : byAsker.keySet()) {
      if ((sites >> asker & 1) == 0) {
        forget(asker, Long.MAX_VALUE, _ -> {});
      }
    }
  }

  void save(RefusalsProto.Builder saved) {
    byAsker.forEach(
        (asker, grants) ->
            grants.forEach(
                grant ->
                    saved
                        .addWithdrawnGrantsBuilder()
                        .setAsker(asker)
                        .setAccount(grant.account.toProto())
                        .setUnits(grant.units)
                        .setBarrier(grant.barrier)));
  }

  void load(List<RefusalsProto.WithdrawnGrant> saved) {
    saved.forEach(
        each ->
            add(each.getAsker(), Key.of(each.getAccount()), each.getUnits(), each.getBarrier()));
  }
}
