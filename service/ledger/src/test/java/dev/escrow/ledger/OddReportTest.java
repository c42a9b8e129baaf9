package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.state.Table;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An entry that throws stops each replica of its site, and does so again at every restart. */
class OddReportTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int BORROWED_COLUMN = 6;
  private static final Key ACME = Sites.key("acme");
  private static final Key GLOBEX = Sites.key("globex");

  private final Sites sites = new Sites(2, 50, new EvenSplit());

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aStewardServesOtherAccountsAfterASiteReportsALoanThatItNeverGot() {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("first"), 100, STEWARD));
    sites.settle(STEWARD, new Request.Purchase(GLOBEX, "globex", own("second"), 100, STEWARD));
    Table holdings = sites.ledger(EAST).parts.holdings.table;
    holdings.findOrAdd(ACME).add(BORROWED_COLUMN, 1_000); // This stands for a bug at that site.
    assertThat(sites.send(EAST, new Request.Redeem(ACME, own("job"), 1)).isYes()).isTrue();

    try {
      sites.settle(STEWARD, new Request.Balance(ACME));
    } catch (IllegalStateException e) {
      KnownBug.showsIf(
          e.toString().contains("a site parts with no more than it had"), "the steward halts");
      throw e;
    }

    assertThat(sites.settle(STEWARD, new Request.Redeem(GLOBEX, own("other"), 1)))
        .isInstanceOf(Yes.class);
  }
}
