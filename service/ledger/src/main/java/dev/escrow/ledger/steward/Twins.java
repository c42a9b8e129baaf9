package dev.escrow.ledger.steward;

import dev.escrow.ledger.model.Key;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * The waiting claims for own IDs, by ID. Claims with one ID are <em>twins</em>: one of them is
 * granted, and the others replay its charge. See journal/twin-asks.md.
 */
final class Twins {
  private static final Comparator<Claim> OLDEST_FIRST =
      Comparator.comparingLong(claim -> claim.arrival);

  /** Nearly every ID has one claim, which is kept in an immutable list. */
  private final Map<Key, Collection<Claim>> byId = new HashMap<>();

  void add(Claim claim) {
    Collection<Claim> others = claim.minted() ? null : byId.putIfAbsent(claim.id, List.of(claim));
    if (others instanceof TreeSet) {
      others.add(claim);
    } else if (others != null) {
      var all = new TreeSet<>(OLDEST_FIRST);
      all.addAll(others);
      all.add(claim);
      byId.put(claim.id, all);
    }
  }

  void remove(Claim claim) {
    Collection<Claim> all = claim.minted() ? null : byId.remove(claim.id);
    if (all != null && all.size() > 1) {
      all.remove(claim);
      byId.put(claim.id, all);
    }
  }

  /** Oldest first. */
  Collection<Claim> of(Key id) {
    return byId.getOrDefault(id, List.of());
  }
}
