package dev.escrow.simulator;

import dev.escrow.api.Call;
import dev.escrow.api.MintedId;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * After a fence, a balance counts each refund that a survivor has acknowledged, whether it was paid
 * or written off. It counts no ID's refund above the highest total that was asked for.
 */
final class RefundsAcrossFence implements Histories.Reader {
  private final String lostName;

  /** By account and ID, the highest total that entered any log. */
  private final Map<Key, Map<Key, Long>> asked = new HashMap<>();

  /** By account and ID, the call with the highest total that a survivor has decided. */
  private final Map<List<String>, Call> acknowledged = new LinkedHashMap<>();

  RefundsAcrossFence(String lostName) {
    this.lostName = lostName;
  }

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

  void noteYesFromSurvivor(Call refund) {
    acknowledged.merge(
        List.of(refund.account(), refund.id()),
        refund,
        (one, other) -> one.units() >= other.units() ? one : other);
  }

  /** Those that a survivor can be asked for again. */
  List<Call> acknowledged() {
    return acknowledged.values().stream().filter(call -> !namesTheLostSite(call)).toList();
  }

  private boolean namesTheLostSite(Call refund) {
    MintedId minted = MintedId.parse(refund.id());
    return minted != null && minted.site().equals(lostName);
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
