package dev.escrow.core;

import java.lang.reflect.Field;

/** Changes one replica's memory behind its log's back, as a bug or a bad memory chip could. */
public final class Corruption {
  private Corruption() {}

  /** Gives the site's first account rights that nobody bought. */
  public static void addRights(Ledger ledger, long units) {
    try {
      Field field = Ledger.class.getDeclaredField("holdings");
      field.setAccessible(true);
      Table table = ((Holdings) field.get(ledger)).table;
      table.findOrAdd(table.key(0)).add(0, units);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the ledger has changed", e);
    }
  }
}
