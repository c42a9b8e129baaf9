package dev.escrow.ledger.steward;

import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.proto.BooksState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * The accounts of which a member has given impossible figures. Their steward decides nothing for
 * them until that member's figures add up again, or it is fenced.
 */
public final class Doubts {
  /** The sites that are to blame for the oldest doubt, and how many accounts are in doubt. */
  public record Summary(int sites, int accounts) {}

  private final Set<Key> accounts = new LinkedHashSet<>();
  private final ToIntFunction<Key> overdrawnAt;

  Doubts(ToIntFunction<Key> overdrawnAt) {
    this.overdrawnAt = overdrawnAt;
  }

  void add(Key account) {
    accounts.add(account);
  }

  public boolean cover(Key account) {
    return !accounts.isEmpty()
        && accounts.contains(account)
        && overdrawnAt.applyAsInt(account) != 0;
  }

  /** Forgets the account if its figures add up again, and tells whether it is still in doubt. */
  boolean review(Key account) {
    if (!accounts.isEmpty() && !cover(account)) {
      accounts.remove(account);
    }
    return cover(account);
  }

  public Optional<Summary> summary() {
    List<Key> doubted = accounts.stream().filter(this::cover).toList();
    return doubted.stream()
        .findFirst()
        .map(account -> new Summary(overdrawnAt.applyAsInt(account), doubted.size()));
  }

  void save(BooksState.Builder state) {
    accounts.forEach(account -> state.addDoubted(account.toProto()));
  }

  void load(BooksState state) {
    state.getDoubtedList().forEach(account -> accounts.add(Key.of(account)));
  }
}
