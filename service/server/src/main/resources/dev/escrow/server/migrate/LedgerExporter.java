package dev.escrow.core;

import dev.escrow.exporter.Fields;
import dev.escrow.ledger.proto.ExportRow;
import dev.escrow.ledger.proto.KeyProto;
import java.util.function.Consumer;

/** Exports a ledger's accounts, and the charges of callers' own IDs that it knows of. */
public final class LedgerExporter {
  private final Ledger ledger;
  private final Site site;
  private final Consumer<ExportRow.Builder> forAllSites;
  private final Consumer<ExportRow.Builder> forThisSite;

  public LedgerExporter(
      Ledger ledger,
      Consumer<ExportRow.Builder> forAllSites,
      Consumer<ExportRow.Builder> forThisSite) {
    this.ledger = ledger;
    this.forAllSites = forAllSites;
    this.forThisSite = forThisSite;
    site = Fields.get(ledger, "site");
  }

  public void export() {
    exportNames();
    exportBooks();
    exportHoldings();
    Table large = Fields.get(ledger, "headroom", "large");
    for (int row = 0; row < large.size(); row++) {
      forAllSites.accept(ExportRow.newBuilder().setLargeAccount(proto(large.key(row))));
    }
    exportPayments(Fields.get(ledger, "keepers", "own"));
    exportPayments(Fields.get(ledger, "keepers", "heard"));
  }

  private void exportNames() {
    Names names = Fields.get(ledger, "losses", "names");
    for (long position = 0; position < names.size(); position++) {
      Names.Name name = names.get(position);
      var row = ExportRow.newBuilder();
      row.getNameBuilder().setAccount(proto(name.account())).setText(name.text());
      forAllSites.accept(row);
    }
  }

  private void exportBooks() {
    Steward steward = Fields.get(ledger, "steward");
    Losses losses = Fields.get(ledger, "losses");
    int writtenOffColumn = Fields.get(losses, "WRITTEN_OFF");
    for (int number = 0; number < steward.books.size(); number++) {
      Key account = steward.books.key(number);
      if (site.topology.stewardOf(account) == site.self) {
        Book book = steward.read(account);
        var row = ExportRow.newBuilder();
        row.getBookBuilder()
            .setAccount(proto(account))
            .setPurchased(steward.purchased(account))
            .setCeiling(book.ceiling())
            .setPool(book.pool())
            .setBuyer(book.buyer())
            .setWrittenOff(losses.table.findOrBlank(account).get(writtenOffColumn))
            .setCredited(losses.credited(account));
        forAllSites.accept(row);
      }
    }
  }

  private void exportHoldings() {
    Holdings holdings = Fields.get(ledger, "holdings");
    int unreportedColumn = Fields.get(holdings, "SPENT_UNNAMED");
    for (int number = 0; number < holdings.table.size(); number++) {
      Key account = holdings.table.key(number);
      var row = ExportRow.newBuilder();
      row.getHoldingBuilder()
          .setAccount(proto(account))
          .setSite(site.self)
          .setHeld(holdings.held(account))
          .setMintedTotal(holdings.mintedTotal(account))
          .setUnreportedSpending(holdings.table.findOrBlank(account).get(unreportedColumn));
      forAllSites.accept(row);
    }
  }

  /** An ID that the old release would no longer replay is left out, since it is free for reuse. */
  private void exportPayments(PastPayments payments) {
    long replaysSeconds = Fields.<RequestIds>get(ledger, "redemptionIds").ownIdSeconds();
    for (long record = payments.start(); record < payments.end(); record++) {
      for (Message.IdCopy payment : payments.read(record, false)) {
        if (payment.ageSeconds() <= replaysSeconds) {
          var row = ExportRow.newBuilder();
          row.getPaymentBuilder()
              .setId(proto(payment.id()))
              .setUnits(payment.units())
              .setPayer(payment.payer())
              .setSteward(payment.steward());
          (site.topology.roster().isFenced(payment.payer()) ? forAllSites : forThisSite)
              .accept(row);
        }
      }
    }
  }

  private static KeyProto.Builder proto(Key key) {
    return KeyProto.newBuilder().setHigh(key.high()).setLow(key.low());
  }
}
