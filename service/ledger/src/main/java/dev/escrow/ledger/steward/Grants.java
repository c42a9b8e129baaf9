package dev.escrow.ledger.steward;

import dev.escrow.ledger.model.Key;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * A steward's open grants. A grant stays open until its asker withdraws or confirms it. One for an
 * own ID also stays open until the duplicate index has found a charge of that ID, since the ceiling
 * counts no own-ID spending before then.
 */
public final class Grants {
  private static final Comparator<Claim> OLDEST_FIRST =
      Comparator.comparingLong(claim -> claim.arrival);

  private final Map<Key, Collection<Claim>> byAccount = new HashMap<>();
  private final Map<Key, Collection<Claim>> byId = new HashMap<>();
  private final Map<Key, Collection<Claim>> unconfirmedByAccount = new HashMap<>();
  private final Map<Key, Collection<Claim>> staleByAccount = new HashMap<>();

  /** Those that wait only for the index. */
  final NavigableSet<Claim> confirmed = new TreeSet<>(OLDEST_FIRST);

  void add(Claim grant) {
    byAccount.computeIfAbsent(grant.account, _ -> new TreeSet<>(OLDEST_FIRST)).add(grant);
    byId.computeIfAbsent(grant.id, _ -> new ArrayList<>(1)).add(grant);
    if (grant.confirmed) {
      confirmed.add(grant);
    } else {
      unconfirmedByAccount
          .computeIfAbsent(grant.account, _ -> new TreeSet<>(OLDEST_FIRST))
          .add(grant);
    }
    if (grant.confirmsMillis > 0) {
      addStale(grant);
    }
  }

  void confirm(Claim grant) {
    grant.confirmed = true;
    remove(unconfirmedByAccount, grant.account, grant);
  }

  void addStale(Claim grant) {
    staleByAccount.computeIfAbsent(grant.account, _ -> new TreeSet<>(OLDEST_FIRST)).add(grant);
  }

  void remove(Claim grant) {
    remove(byAccount, grant.account, grant);
    remove(byId, grant.id, grant);
    remove(unconfirmedByAccount, grant.account, grant);
    remove(staleByAccount, grant.account, grant);
    confirmed.remove(grant);
  }

  private static void remove(Map<Key, Collection<Claim>> index, Key key, Claim grant) {
    index.computeIfPresent(key, (_, open) -> open.remove(grant) && open.isEmpty() ? null : open);
  }

  /** Oldest first. */
  Collection<Claim> ofAccount(Key account) {
    return byAccount.getOrDefault(account, List.of());
  }

  /** The oldest few of the account's grants that could be asked to yield. */
  List<Claim> stale(Key account) {
    Collection<Claim> stale = staleByAccount.get(account);
    return stale == null
        ? List.of()
        : stale.stream().filter(Claim::mayYield).limit(ClaimQueue.FRONT).toList();
  }

  boolean hasOneUnconfirmed(Key account) {
    return unconfirmed(account).size() == 1;
  }

  Collection<Claim> unconfirmed(Key account) {
    return unconfirmedByAccount.getOrDefault(account, List.of());
  }

  /** In no particular order. */
  Collection<Claim> ofId(Key id) {
    return byId.getOrDefault(id, List.of());
  }

  /** Whether no other open grant for its ID is larger, or as large and older. */
  boolean isLargestOfItsId(Claim grant) {
    for (Claim other : ofId(grant.id)) {
      if (Claim.LARGEST_FIRST.compare(other, grant) < 0) {
        return false;
      }
    }
    return true;
  }

  /** Oldest first. */
  List<Claim> all() {
    return byAccount.values().stream().flatMap(Collection::stream).sorted(OLDEST_FIRST).toList();
  }
}
