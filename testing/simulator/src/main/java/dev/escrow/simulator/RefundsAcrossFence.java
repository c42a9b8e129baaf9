package dev.escrow.simulator;

import dev.escrow.api.Call;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * After a fence, a balance counts each refund that any site has acknowledged, whether it was paid
 * or written off. It counts no ID's refund above the highest total that was asked for.
 */
final class RefundsAcrossFence implements Histories.Reader {
  /** By account and ID, the highest total that entered any log. */
  private final Map<Key, Map<Key, Long>> asked = new HashMap<>();

  /** By account and ID, the call with the highest total that has had a yes. */
  private final Map<List<String>, Call> acknowledged = new LinkedHashMap<>();

  @Override
  public void read(Chapter chapter) {
    for (Request request : chapter.requests()) {
      if (request instanceof Request.Refund refund && !chapter.refusesEveryCopyOf(refund)) {
        asked
            .computeIfAbsent(refund.account(), _ -> new HashMap<>())
            .merge(refund.id().key(), refund.totalUnits(), Math::max);
      }
    }
  }

  void noteYes(Call refund) {
    acknowledged.merge(
        List.of(refund.account(), refund.id()),
        refund,
        (one, other) -> one.units() >= other.units() ? one : other);
  }

  Collection<Call> acknowledged() {
    return acknowledged.values();
  }

  long asked(Key account) {
    return asked.getOrDefault(account, Map.of()).values().stream().mapToLong(Long::longValue).sum();
  }

  void check(String name, Key account, long refunded) {
    long least =
        acknowledged.values().stream()
            .filter(call -> call.account().equals(name))
            .mapToLong(Call::units)
            .sum();
    LossesBounded.requireBetween(name, "the refunds", least, refunded, asked(account));
  }
}
