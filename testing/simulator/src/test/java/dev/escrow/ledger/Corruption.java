package dev.escrow.ledger;

import dev.escrow.ledger.holder.Holdings;
import dev.escrow.ledger.ids.PurchaseIds;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.state.Table;
import java.lang.reflect.Field;

/** Changes one replica's memory behind its log's back, as a bug or a bad memory chip could. */
public final class Corruption {
  private Corruption() {}

  /** Gives the site's first account rights that nobody bought. */
  public static void addRights(Ledger ledger, long units) {
    Table table = ((Holdings) part(ledger, "holdings")).table;
    table.findOrAdd(table.key(0)).add(0, units);
  }

  /** Stores the ID of a purchase that nobody asked for. */
  public static void addId(Ledger ledger) {
    ((PurchaseIds) part(ledger, "purchaseIds")).remember(RequestId.own(new Key(1, 1)), 1, 0);
  }

  private static Object part(Ledger ledger, String name) {
    try {
      Field field = Ledger.class.getDeclaredField(name);
      field.setAccessible(true);
      return field.get(ledger);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the ledger has changed", e);
    }
  }
}
