package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Stewards' verdicts that this site cannot act on yet, in the order in which they came. A grant to
 * a stale attempt waits for a {@link Confirmation}. The account's next refusals wait behind it,
 * since the steward took that grant for spent when it made them.
 */
final class HeldVerdicts {
  /** An open grant, or else {@link Answer.No#INSUFFICIENT}. */
  record Verdict(long ticket, boolean grant, long sinceMillis) {}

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

  List<Key> accounts() {
    return List.copyOf(byAccount.keySet());
  }

  List<Verdict> of(Key account) {
    return List.copyOf(byAccount.getOrDefault(account, Map.of()).values());
  }

  /** Returns whether a grant was held for the ticket. */
  boolean remove(Key account, long ticket) {
    Map<Long, Verdict> verdicts = byAccount.get(account);
    if (verdicts == null) {
      return false;
    }
    Verdict verdict = verdicts.remove(ticket);
    if (verdicts.isEmpty()) {
      byAccount.remove(account);
    }
    return verdict != null && verdict.grant;
  }

  void save(Encoder out) {
    out.all(
        byAccount.keySet(),
        account -> {
          account.encode(out);
          out.all(of(account), v -> out.count(v.ticket).flag(v.grant).count(v.sinceMillis));
        });
  }

  void load(Decoder in) {
    in.repeat(
        () -> {
          Key account = Key.decode(in);
          in.repeat(() -> hold(account, new Verdict(in.count(), in.flag(), in.count())));
        });
  }
}
