package dev.escrow.ledger.read;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.hold.UnheardCloses;
import dev.escrow.ledger.holder.Holdings;
import dev.escrow.ledger.membership.WriteOffEvents;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Totals;
import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Books;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * This site's parts of accounts' balances, as of its feed's newest event. It asks no other site,
 * and changes nothing. See journal/bug-busy-account-is-never-adjusted.md.
 */
public record SiteSums(
    LedgerContext site,
    Holdings holdings,
    Books books,
    WriteOffEvents writeOffs,
    UnheardCloses unheard,
    Predicate<Key> wasUnfrozen) {
  /**
   * One account's figures.
   *
   * @param isStewards whether they include all that the fenced sites have left
   * @param spent by site, the charges that they count, less their duplicates
   */
  public record Part(
      long purchased,
      long remaining,
      boolean isStewards,
      Map<Integer, Long> spent,
      boolean wasUnfrozen) {}

  public List<Part> of(List<Key> accounts) {
    Map<Key, Long> unshown = unheard.chargedUnits();
    return accounts.stream().map(each -> of(each, unshown.getOrDefault(each, 0L))).toList();
  }

  private Part of(Key account, long unshownUnits) {
    Totals own = holdings.totals(account);
    long purchased = own.sold() + own.refunded();
    long remaining = own.unspent() + unshownUnits;
    Map<Integer, Long> spent = new TreeMap<>(Map.of(site.self, purchased - remaining));
    // An archive would take a write-off that has no event yet for lost spending.
    if (site.topology.stewardOf(account) != site.self || !writeOffs.areListed()) {
      return stated(account, purchased, remaining, false, spent);
    }
    Book book = books.read(account);
    for (int rest = site.topology.roster().members(); rest != 0; rest &= rest - 1) {
      Totals member = book.totals(Integer.numberOfTrailingZeros(rest));
      purchased -= member.sold() + member.refunded();
      remaining -= member.unspent();
    }
    for (int rest = site.topology.configuration().lost(); rest != 0; rest &= rest - 1) {
      int lost = Integer.numberOfTrailingZeros(rest);
      Totals heard = book.totals(lost);
      spent.put(lost, heard.spent() - heard.returned());
    }
    return stated(account, purchased + book.purchased(), remaining + book.remainder(), true, spent);
  }

  private Part stated(
      Key account, long purchased, long remaining, boolean isStewards, Map<Integer, Long> spent) {
    return site.upgrade.active() >= ProtocolVersion.FOURTH
        ? new Part(purchased, remaining, isStewards, spent, wasUnfrozen.test(account))
        : new Part(purchased, remaining, isStewards, Map.of(), false);
  }
}
