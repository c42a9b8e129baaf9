package dev.escrow.core;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The units of the grants that a cut could still undo, as they are neither bound nor confirmed.
 * Each is counted under its first asker's site, so take a claim out before changing its askers.
 */
final class LooseGrants {
  private final Map<Key, long[]> unitsBySite = new HashMap<>();

  void add(Claim claim) {
    count(claim, claim.units);
  }

  void remove(Claim claim) {
    count(claim, -claim.units);
  }

  private void count(Claim claim, long change) {
    if (claim.granted && !claim.bound && !claim.askers.isEmpty()) {
      long[] units = unitsBySite.computeIfAbsent(claim.account, _ -> new long[Topology.MAX_SITES]);
      units[claim.askers.getFirst().site()] += change;
      if (change < 0 && Arrays.stream(units).allMatch(each -> each == 0)) {
        unitsBySite.remove(claim.account);
      }
    }
  }

  /**
   * What an asker at the site could gain if they were all undone. It sees for itself whether its
   * own are, since they reach it before the verdict.
   */
  long couldGoTo(int site, Key account) {
    long[] units = unitsBySite.get(account);
    return units == null ? 0 : Arrays.stream(units).sum() - units[site];
  }
}
