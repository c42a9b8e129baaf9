package dev.escrow.ledger.holder;

import dev.escrow.base.Invariants;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Key;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What waits until a steward has heard that this site is freeing units.
 *
 * <p>No caller may learn of freed units before their steward does. Otherwise the caller could spend
 * at another site, and the steward could refuse a request by that spending without the freed units,
 * although enough was available at every moment.
 *
 * @param <T> what waits for one announcement
 */
public final class Announcements<T> {
  /** One announcement, and the steward that it was sent to. */
  public record Sent<T>(Key key, int steward, T waiting) {}

  private final LedgerContext site;
  private final Map<Key, Sent<T>> byKey = new LinkedHashMap<>();

  public Announcements(LedgerContext site) {
    this.site = site;
  }

  public void add(Key key, int steward, T waiting) {
    Invariants.check(
        byKey.put(key, new Sent<>(key, steward, waiting)) == null, "units are announced once");
  }

  public @Nullable T find(Key key) {
    Sent<T> sent = byKey.isEmpty() ? null : byKey.get(key);
    return sent == null ? null : sent.waiting;
  }

  /** They are in the order in which they were sent. */
  public Collection<Sent<T>> all() {
    return byKey.values();
  }

  public void onHeard(Key key, Consumer<T> finish) {
    Sent<T> sent = byKey.remove(key);
    if (sent != null) {
      finish.accept(sent.waiting);
    }
  }

  /** A steward that is cut off or fenced says no {@code insufficient} until it has caught up. */
  public void endForMissingStewards(Consumer<T> finish) {
    int missing = site.missingSites();
    if (missing != 0 && !byKey.isEmpty()) {
      byKey.values().stream()
          .filter(sent -> (missing >> sent.steward & 1) != 0)
          .toList()
          .forEach(sent -> onHeard(sent.key, finish));
    }
  }
}
