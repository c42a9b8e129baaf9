package dev.escrow.ledger;

import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.state.Table;

/** Changes one replica's memory behind its log's back, as a bug or a bad memory chip could. */
public final class Corruption {
  private Corruption() {}

  /** Gives the site's first account rights that nobody bought. */
  public static void addRights(Ledger ledger, long units) {
    Table table = ledger.parts.holdings.table;
    table.findOrAdd(table.key(0)).add(0, units);
  }

  /** Stores the ID of a purchase that nobody asked for. */
  public static void addId(Ledger ledger) {
    ledger.parts.purchaseIds.remember(RequestId.own(new Key(1, 1)), 1, 0);
  }
}
