package dev.escrow.archive;

import static java.util.stream.Collectors.toSet;

import dev.escrow.api.FeedSums;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Compares what the cluster and the archive count of each site's spending. An account's whole sums
 * net one site's difference against another's, and these do not. They take a scan of the accounts'
 * daily totals, so they are used only where the whole sums may mislead. See
 * journal/spending-by-site.md.
 */
record SiteSpending(Tables tables) {
  /**
   * Keeps the steward's figures for the lost sites, if another site's gap may hide their unheard
   * spending. A site with an earlier gap is left out, since that may have held its duplicates.
   *
   * @param gaps see {@link Coverage#gapsBySite}
   */
  void noteHeard(String account, String steward, FeedSums.Part part, Map<String, Long> gaps) {
    if (gaps.size() > 1) {
      part.spent()
          .forEach(
              (site, spent) -> {
                if (!site.equals(steward) && gaps.getOrDefault(site, 0L) == 1) {
                  tables
                      .database()
                      .update("REPLACE INTO heard VALUES (?, ?, ?)", account, site, spent);
                }
              });
    }
  }

  private Map<String, Long> heardOf(String account) {
    Map<String, Long> heard = new HashMap<>();
    tables
        .database()
        .forEach(
            "SELECT site, spent FROM heard WHERE account = ?",
            row -> Map.entry(row.getString(1), row.getLong(2)),
            each -> heard.put(each.getKey(), each.getValue()),
            account);
    return heard;
  }

  /** By account, the least that the lost sites have spent unheard, whatever other gaps hide. */
  Map<String, Long> leastUnheardOf(Set<String> accounts) {
    Map<String, Long> unheard = new HashMap<>();
    Usage.forEachSpending(
        tables,
        accounts.stream().filter(account -> !heardOf(account).isEmpty()).collect(toSet()),
        (account, archived) ->
            heardOf(account)
                .forEach(
                    (site, heard) ->
                        unheard.merge(
                            account,
                            Math.max(0, archived.getOrDefault(site, 0L) - heard),
                            Long::sum)));
    return unheard;
  }

  /**
   * Takes up what accounts had spent before a migration that no event tells of. The migration
   * counted that as their steward's spending, so it is what the members whose feeds have no gap
   * count beyond their events.
   *
   * @param counted by account, each of those members' spending as of the archive's last event
   */
  void bookEarlierSpending(Map<String, Map<String, Long>> counted) {
    Map<String, Map<String, Long>> archived = new HashMap<>();
    Usage.forEachSpending(tables, counted.keySet(), archived::put);
    counted.forEach(
        (account, bySite) -> {
          Map<String, Long> listed = archived.getOrDefault(account, Map.of());
          Totals.Sum sum = tables.totals().of(account);
          // Anything more is that spending's own event, or what an earlier comparison made of it.
          if (sum.purchased() - sum.remaining()
              == sumOf(listed, listed.keySet()) + tables.writeOffs().writtenOff(account)) {
            long earlier = sumOf(bySite, bySite.keySet()) - sumOf(listed, bySite.keySet());
            var _ = tables.totals().notePurchased(account, sum.purchased() + Math.max(0, earlier));
          }
        });
  }

  private static long sumOf(Map<String, Long> bySite, Set<String> sites) {
    return sites.stream().mapToLong(site -> bySite.getOrDefault(site, 0L)).sum();
  }
}
