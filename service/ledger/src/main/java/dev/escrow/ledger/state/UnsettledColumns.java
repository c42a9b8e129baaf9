package dev.escrow.ledger.state;

import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Totals;
import dev.escrow.ledger.state.Table.Row;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps {@link Totals#unsettled} in some consecutive columns of a row: its length, and its first
 * figures. There are more figures only while a steward's index lags, and those lie in a side table.
 */
public final class UnsettledColumns {
  private static final int IN_ROW = 2;

  public static final int COLUMNS = 1 + IN_ROW;

  /** The place of the latest generation's figure among the columns. */
  public static final int LATEST = 1;

  public final Table older = new Table();

  public List<Long> read(Key account, Row row, int first) {
    int size = (int) row.get(first);
    if (size == 0) {
      return List.of();
    }
    List<Long> figures = new ArrayList<>(size);
    for (int age = 0; age < size; age++) {
      figures.add(
          age < IN_ROW
              ? row.get(first + LATEST + age)
              : older.findOrBlank(keyOf(account, first)).get(age - IN_ROW));
    }
    return figures;
  }

  public void write(Key account, Row row, int first, List<Long> figures) {
    if (row.get(first) != figures.size()) {
      row.set(first, figures.size());
    }
    for (int age = 0; age < figures.size(); age++) {
      if (age < IN_ROW) {
        row.set(first + LATEST + age, figures.get(age));
      } else {
        older.findOrAdd(keyOf(account, first)).set(age - IN_ROW, figures.get(age));
      }
    }
  }

  private static Key keyOf(Key account, int first) {
    return new Key(account.high(), account.low() + first * 0x9E3779B97F4A7C15L);
  }
}
