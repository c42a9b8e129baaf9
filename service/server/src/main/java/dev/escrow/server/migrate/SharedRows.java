package dev.escrow.server.migrate;

import dev.escrow.ledger.LedgerImport;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.proto.ExportRow;
import dev.escrow.ledger.proto.ExportRow.Account;
import dev.escrow.ledger.proto.KeyProto;
import dev.escrow.server.config.SetupException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Joins the members' books, holdings and names into one row for each account, and checks that the
 * account's rights are exactly what its book says is left. Other rows pass through.
 */
final class SharedRows {
  private final OutputStream out;

  /** Encoded accounts take a fifth of the memory, and concatenating two of them merges them. */
  private final Map<Key, byte[]> accounts = new LinkedHashMap<>();

  SharedRows(OutputStream out) {
    this.out = out;
  }

  void add(ExportRow row) throws IOException {
    Account.Builder part = Account.newBuilder();
    switch (row.getRowCase()) {
      case NAME -> addName(row.getName());
      case BOOK -> merge(row.getBook().getAccount(), part.setBook(row.getBook()));
      case HOLDING ->
          merge(
              row.getHolding().getAccount(),
              part.addHoldings(row.getHolding().toBuilder().clearAccount()));
      default -> row.writeDelimitedTo(out);
    }
  }

  private void addName(ExportRow.Name name) throws IOException {
    byte[] known = accounts.get(Key.of(name.getAccount()));
    if (known == null || Account.parseFrom(known).getName().isEmpty()) {
      merge(name.getAccount(), Account.newBuilder().setName(name.getText()));
    }
  }

  private void merge(KeyProto account, Account.Builder part) {
    accounts.merge(Key.of(account), part.build().toByteArray(), SharedRows::concatenate);
  }

  private static byte[] concatenate(byte[] first, byte[] second) {
    byte[] both = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }

  void finish() throws IOException {
    for (var each : accounts.entrySet()) {
      Account.Builder account = Account.parseFrom(each.getValue()).toBuilder();
      account.getBookBuilder().setAccount(each.getKey().toProto());
      check(account.build());
      ExportRow.newBuilder().setAccount(account).build().writeDelimitedTo(out);
    }
  }

  private static void check(Account account) {
    long rights = LedgerImport.remainderOf(account);
    long unreported =
        account.getHoldingsList().stream()
            .mapToLong(ExportRow.Holding::getUnreportedSpending)
            .sum();
    long booked = account.getBook().getCeiling() - unreported;
    if (rights != booked || rights > account.getBook().getPurchased()) {
      throw new SetupException(
          "the sites hold %d units of the account '%s', but its book has %d left of %d; %s, and if that changes nothing, report a bug"
              .formatted(
                  rights,
                  account.getName(),
                  booked,
                  account.getBook().getPurchased(),
                  Sources.DRAIN));
    }
  }
}
