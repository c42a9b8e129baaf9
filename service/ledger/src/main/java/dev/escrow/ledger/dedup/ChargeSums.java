package dev.escrow.ledger.dedup;

import dev.escrow.ledger.dedup.RecountPage.Sum;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.state.Table;
import dev.escrow.ledger.state.Table.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Adds up charges by generation, payer, range and account, in packed rows, since there can be
 * millions of sums. All charges must be added before the first sum is taken.
 */
public final class ChargeSums {
  private static final int UNITS = 0;
  private static final int FIRST = 1;
  private static final int LAST = 2;

  private record Part(long generation, int payer, int range) {}

  private final NavigableMap<Part, Table> parts =
      new TreeMap<>(
          Comparator.comparingLong(Part::generation)
              .thenComparingInt(Part::payer)
              .thenComparingInt(Part::range));

  /** How many rows of the first part have been taken. */
  private int taken;

  public void add(ChargeRecord charge) {
    Row row =
        parts
            .computeIfAbsent(
                new Part(charge.generation(), charge.payer(), ChargeRecord.rangeOf(charge.id())),
                _ -> new Table())
            .findOrAdd(charge.account());
    if (row.get(UNITS) == 0 || charge.position() < row.get(FIRST)) {
      row.set(FIRST, charge.position());
    }
    row.set(LAST, Math.max(row.get(LAST), charge.position()));
    row.add(UNITS, charge.units());
  }

  public boolean isEmpty() {
    return parts.isEmpty();
  }

  /** Removes up to so many sums, with those of earlier generations first. */
  public List<Sum> take(int most) {
    List<Sum> sums = new ArrayList<>();
    while (sums.size() < most && !parts.isEmpty()) {
      Part part = parts.firstKey();
      Table table = parts.firstEntry().getValue();
      Key account = table.key(taken++);
      Row row = table.findOrBlank(account);
      sums.add(
          new Sum(account, part.payer, part.range, row.get(FIRST), row.get(LAST), row.get(UNITS)));
      if (taken == table.size()) {
        parts.pollFirstEntry();
        taken = 0;
      }
    }
    return sums;
  }
}
