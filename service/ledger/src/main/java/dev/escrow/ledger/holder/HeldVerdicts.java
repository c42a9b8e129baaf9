package dev.escrow.ledger.holder;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Confirmation;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.proto.HeldVerdictProto;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stewards' verdicts that this site cannot act on yet, in the order in which they came. A grant to
 * a stale attempt waits for a {@link Confirmation}. The account's next refusals wait behind it,
 * since the steward took that grant for spent when it made them.
 */
final class HeldVerdicts {
  /** A grant, or else {@link Answer.No#INSUFFICIENT}. */
  record Verdict(long ticket, boolean grant, int steward, long sinceMillis) {}

  /** None is empty. */
  private final Map<Key, Map<Long, Verdict>> byAccount = new LinkedHashMap<>();

  void hold(Key account, Verdict verdict) {
    byAccount.computeIfAbsent(account, _ -> new LinkedHashMap<>()).put(verdict.ticket, verdict);
  }

  boolean isEmpty() {
    return byAccount.isEmpty();
  }

  boolean hasAnyFor(Key account) {
    return byAccount.containsKey(account);
  }

  boolean hasGrant(Key account, long ticket) {
    Verdict verdict = byAccount.getOrDefault(account, Map.of()).get(ticket);
    return verdict != null && verdict.grant;
  }

  List<Key> accounts() {
    return List.copyOf(byAccount.keySet());
  }

  List<Verdict> of(Key account) {
    return List.copyOf(byAccount.getOrDefault(account, Map.of()).values());
  }

  /** Returns the verdict that was held for the ticket. A grant's rights go with it. */
  @Nullable Verdict remove(Key account, long ticket) {
    Map<Long, Verdict> verdicts = byAccount.get(account);
    if (verdicts == null) {
      return null;
    }
    Verdict verdict = verdicts.remove(ticket);
    if (verdicts.isEmpty()) {
      byAccount.remove(account);
    }
    return verdict;
  }

  List<HeldVerdictProto> toProto() {
    List<HeldVerdictProto> saved = new ArrayList<>();
    for (Key account : byAccount.keySet()) {
      for (Verdict verdict : of(account)) {
        saved.add(
            HeldVerdictProto.newBuilder()
                .setAccount(account.toProto())
                .setTicket(verdict.ticket)
                .setGrant(verdict.grant)
                .setSteward(verdict.steward)
                .setSinceMillis(verdict.sinceMillis)
                .build());
      }
    }
    return saved;
  }

  void load(List<HeldVerdictProto> saved) {
    for (HeldVerdictProto each : saved) {
      hold(
          Key.of(each.getAccount()),
          new Verdict(each.getTicket(), each.getGrant(), each.getSteward(), each.getSinceMillis()));
    }
  }
}
