package dev.escrow.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.dedup.IndexReport;
import dev.escrow.ledger.dedup.Watermarks;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica that starts from a checkpoint goes on exactly as one that has never stopped. */
class RestoredReplicaTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final int LOST = 3;
  private static final Key ACME = Sites.key("acme");
  private static final RequestId JOB = Sites.own("job");

  @Test
  void aCheckpointInTheMiddleOfARefundsSearchOfTheIndexChangesNoOrder() {
    assertThat(checksumOfOrders(/* restarts= */ true))
        .isEqualTo(checksumOfOrders(/* restarts= */ false));
  }

  private static int checksumOfOrders(boolean restarts) {
    var sites = new Sites(4, 50, new NoLoans());
    for (int site : List.of(EAST, WEST)) {
      sites.settle(
          site, new Request.Purchase(ACME, "acme", sites.minted("" + site, site), 50, site));
      sites.settle(site, new Request.Redeem(ACME, JOB, 10L * site));
    }
    sites.isolate(LOST);
    sites.settle(STEWARD, new Request.Fence(LOST, false));
    sites.runUntilSettled();

    sites.stoppedIndexes = ~0;
    Sites.Pending refund = sites.send(STEWARD, new Request.Refund(ACME, JOB, 4));
    sites.runUntilQuiet();
    logMatchesAheadOfTheirWatermarks(sites);
    assertThat(refund.answer).isNull();
    if (restarts) {
      sites.reload(STEWARD);
    }
    sites.stoppedIndexes = 0;
    sites.log(STEWARD, List.of(withoutMatches(reportOf(sites))));
    sites.runUntilQuiet();

    assertThat(refund.answer).isEqualTo(new Answer.Refunded(4, true, false));
    return sites.ledger(STEWARD).streams().outbox(EAST, Lane.BULK).checksum();
  }

  private static void logMatchesAheadOfTheirWatermarks(Sites sites) {
    List<IndexReport.AskMatch> duplicate =
        reportOf(sites).askMatches().stream().filter(m -> m.charge().payer() == WEST).toList();
    assertThat(duplicate).hasSize(1);
    sites.log(STEWARD, List.of(new IndexReport(0, 0, 0, 0, Watermarks.NONE, List.of(), duplicate)));
  }

  private static IndexReport withoutMatches(IndexReport whole) {
    return new IndexReport(0, whole.ranges(), 0, 0, whole.watermarks(), List.of(), List.of());
  }

  private static IndexReport reportOf(Sites sites) {
    IndexNode node = sites.index(STEWARD, 0);
    node.catchUp(sites.ledger(STEWARD).indexInput());
    return requireNonNull(node.index.report());
  }
}
