package dev.escrow.ledger;

import static dev.escrow.ledger.Oracle.check;
import static java.util.Objects.requireNonNull;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Roster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Looks into the other ledgers whenever a site says yes to a purchase or a refund. */
final class TrueCopies {
  /** What a site had sold, or refunded under minted IDs, with one ID's units. */
  private record Total(int site, long units) {}

  private final Sites sites;
  private final Key account;
  private final Map<Key, Total> sales = new HashMap<>();
  private final Map<Key, Total> mintedRefunds = new HashMap<>();

  /** By site and sale, the roster at its first yes. A later one may lack those witnesses. */
  private final Map<Map.Entry<Integer, Total>, Roster> firstYeses = new HashMap<>();

  TrueCopies(Sites sites, Key account) {
    this.sites = sites;
    this.account = account;
  }

  void onSale(Key id, int seller, long soldInAll) {
    sales.put(keyOf(id, seller), new Total(seller, soldInAll));
  }

  void onMintedRefund(Key id, long totalUnits, int payer, long refundedInAll) {
    mintedRefunds.put(keyOf(id, totalUnits), new Total(payer, refundedInAll));
  }

  private static Key keyOf(Key id, long number) {
    return new Key(id.high() + number, id.low());
  }

  void judge(int site, Request request, Answer answer) {
    if (request instanceof Request.Purchase purchase && answer instanceof Answer.Yes yes) {
      Total sold = requireNonNull(sales.get(keyOf(purchase.id().key(), yes.site())));
      Roster roster = sites.ledger(site).topology().roster();
      if (!firstYeses.computeIfAbsent(Map.entry(site, sold), _ -> roster).equals(roster)) {
        return;
      }
      checkCopies(
          site,
          "a purchase",
          other -> other.parts.books.read(account).totals(sold.site).sold() >= sold.units);
    } else if (request instanceof Request.Refund refund && answer instanceof Answer.Refunded yes) {
      judge(site, refund, yes.totalUnits());
    }
  }

  private void judge(int site, Request.Refund refund, long totalUnits) {
    Key id = refund.id().key();
    if (refund.id().minted()) {
      Total paid = requireNonNull(mintedRefunds.get(keyOf(id, totalUnits)));
      checkCopies(
          site,
          "a minted ID's refund",
          other -> other.parts.books.read(account).mintedRefunds(paid.site) >= paid.units);
    } else if (sites.ledger(site).site.generations.current() < ChargeRecord.WINDOW) {
      checkCopies(
          site,
          "an own ID's refund",
          other -> other.parts.redemptionIds.refundRecords.get(id).highestAt(~0) >= totalUnits);
    }
  }

  private void checkCopies(int site, String what, Predicate<Ledger> hasIt) {
    List<Ledger> others =
        IntStream.range(0, sites.count())
            .filter(other -> other != site && sites.ledger(site).topology().roster().has(other))
            .mapToObj(sites::ledger)
            .toList();
    int needed = others.size() >= 3 ? 2 : Math.min(1, others.size());
    check(
        others.stream().filter(hasIt).count() >= needed,
        "lost: " + what + " has a yes before it would outlive its site");
  }
}
