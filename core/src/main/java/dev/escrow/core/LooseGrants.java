package dev.escrow.core;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The grants that have yet to be confirmed. A cut could undo one that is not bound, and the loss of
 * this steward one that is. Take a claim out before changing anything that it is filed by.
 */
final class LooseGrants {
  /** Any order will do that a replica has too after loading a checkpoint. */
  private static final Comparator<Claim> BY_ID =
      Comparator.<Claim>comparingLong(claim -> claim.id.high())
          .thenComparingLong(claim -> claim.id.low());

  /** Those of one account. Each is counted under its first asker's site. */
  private static final class Grants {
    final long[] unboundUnits = new long[Topology.MAX_SITES];
    final long[] boundUnits = new long[Topology.MAX_SITES];

    /** Even their own site's requests must wait to see what comes of these. */
    long yieldedUnits;

    final NavigableSet<Claim> bound = new TreeSet<>(BY_ID);
    final NavigableSet<Claim> stale = new TreeSet<>(BY_ID);

    /** The sites that are known to have a copy of all that are bound. */
    int copiedTo;

    int count;
  }

  private final Map<Key, Grants> byAccount = new HashMap<>();

  void add(Claim claim) {
    file(claim, 1);
  }

  void remove(Claim claim) {
    file(claim, -1);
  }

  private void file(Claim claim, int sign) {
    if (!claim.granted || claim.askers.isEmpty()) {
      return;
    }
    Grants grants = byAccount.computeIfAbsent(claim.account, _ -> new Grants());
    int site = claim.askers.getFirst().site();
    if (claim.promiser != null) {
      grants.boundUnits[site] += sign * claim.units;
      file(claim, sign, grants.bound);
      grants.copiedTo &= sign > 0 ? claim.copiedTo : ~0;
    } else if (claim.yielded) {
      grants.yieldedUnits += sign * claim.units;
    } else {
      grants.unboundUnits[site] += sign * claim.units;
      if (claim.confirmsMillis > 0) {
        file(claim, sign, grants.stale);
      }
    }
    grants.count += sign;
    if (grants.count == 0) {
      byAccount.remove(claim.account);
    }
  }

  private static void file(Claim claim, int sign, NavigableSet<Claim> claims) {
    var _ = sign > 0 ? claims.add(claim) : claims.remove(claim);
  }

  /**
   * What an asker at the site could gain if they were undone. It sees for itself whether its own
   * are, since they reach it before the verdict.
   */
  long couldGoTo(int site, Key account, boolean evenBound) {
    Grants grants = byAccount.get(account);
    if (grants == null) {
      return 0;
    }
    long unbound = grants.yieldedUnits + elsewhere(grants.unboundUnits, site);
    return evenBound ? unbound + elsewhere(grants.boundUnits, site) : unbound;
  }

  private static long elsewhere(long[] unitsBySite, int site) {
    return Arrays.stream(unitsBySite).sum() - unitsBySite[site];
  }

  /** The account's bound grants of which the site has no copy. The caller must send it those. */
  List<Claim> takeUncopied(int site, Key account) {
    Grants grants = byAccount.get(account);
    if (grants == null || (grants.copiedTo >> site & 1) != 0) {
      return List.of();
    }
    grants.copiedTo |= 1 << site;
    return grants.bound.stream().filter(claim -> (claim.copiedTo >> site & 1) == 0).toList();
  }

  int count(Key account) {
    Grants grants = byAccount.get(account);
    return grants == null ? 0 : grants.count;
  }

  /** Some of the account's grants to stale attempts that have not been asked to yield. */
  List<Claim> stale(Key account) {
    Grants grants = byAccount.get(account);
    return grants == null || grants.stale.isEmpty()
        ? List.of()
        : grants.stale.stream().limit(Line.FRONT).toList();
  }
}
