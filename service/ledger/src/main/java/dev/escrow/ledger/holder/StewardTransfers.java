package dev.escrow.ledger.holder;

import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.state.Table;

/**
 * What this site has had from each site's pool, apart from the present steward's loans. A fence
 * needs these sums, and so does a steward that gets a slot back.
 */
final class StewardTransfers {
  // The columns, which are repeated for each site. They may wrap round.
  private static final int GRANTS = 0;
  private static final int LOANS = 1;
  private static final int COLUMNS_PER_SITE = 2;

  final Table table = new Table();

  void addGrant(Key account, int steward, long units) {
    add(account, column(GRANTS, steward), units);
  }

  /** The units are negative if more has gone back than was lent. */
  void addLoan(Key account, int formerSteward, long units) {
    add(account, column(LOANS, formerSteward), units);
  }

  /** Removes and returns the loans from an earlier term of this steward's. */
  long takeLoans(Key account, int steward) {
    long units = table.findOrBlank(account).get(column(LOANS, steward));
    addLoan(account, steward, -units);
    return units;
  }

  long netFrom(Key account, int other) {
    Table.Row row = table.findOrBlank(account);
    return row.get(column(GRANTS, other)) + row.get(column(LOANS, other));
  }

  private void add(Key account, int column, long units) {
    if (units != 0) {
      Table.Row row = table.findOrAdd(account);
      row.set(column, row.get(column) + units);
    }
  }

  private static int column(int figure, int site) {
    return figure + COLUMNS_PER_SITE * site;
  }
}
