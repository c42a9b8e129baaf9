package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.dedup.IndexReport;
import dev.escrow.ledger.dedup.IndexReport.AskMatch;
import dev.escrow.ledger.dedup.Positions;
import dev.escrow.ledger.dedup.Watermarks;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One own ID is asked for at two sites, and the account can cover only one of them. */
class TwinAsksTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");
  private static final Request JOB = new Request.Redeem(ACME, Sites.own("job"), 100);

  private final Sites sites = new Sites(3, 50, new LossStories.NoLoans());

  /** One replica has the charge but lags behind the log, and another has only the second ask. */
  @Test
  void theSecondAskReplaysThoughNoReplicaHasSeenBothItAndTheCharge() {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", Sites.own("order"), 100, STEWARD));
    sites.stoppedIndexes = 1 << STEWARD;
    Pending first = sites.send(EAST, JOB);
    deliver(EAST, STEWARD);
    long firstAsk = logThatAllAsksAreCompared();
    Pending second = sites.send(WEST, JOB);
    deliver(WEST, EAST);
    deliver(WEST, STEWARD);
    deliver(EAST, STEWARD);
    deliver(STEWARD, EAST);
    deliver(EAST, STEWARD);
    assertThat(first.answer).isEqualTo(new Yes(100, EAST, false));

    ChargeRecord charge =
        sites
            .ledger(EAST)
            .indexInput()
            .ownStreams()
            .read(0, Position.START, 1)
            .records()
            .getFirst();
    var match = new AskMatch(firstAsk, false, charge);
    sites.log(
        STEWARD, List.of(new IndexReport(0, 0, 0, 0, Watermarks.NONE, List.of(), List.of(match))));
    logThatAllAsksAreCompared();
    deliver(STEWARD, WEST);

    assertThat(second.answer).isEqualTo(new Yes(100, EAST, true));
  }

  @Test
  void theWinnerSendsItsChargeStraightToItsTwin() {
    Pending second = askAtWestWhileEastsGrantIsOnItsWay(JOB);

    deliver(STEWARD, EAST);
    sites.reload(WEST);
    deliver(EAST, WEST);

    assertThat(second.answer).isEqualTo(new Yes(100, EAST, true));
    assertThat(sites.send(WEST, JOB).answer).isEqualTo(new Yes(100, EAST, true));
    sites.runUntilSettled();
    assertThat(sites.ledger(STEWARD).indexInput().openAskCount(0)).isZero();
    assertThat(sites.heldEverywhere(ACME)).isZero();
  }

  @Test
  void aTwinWithAnotherAmountIsToldSoByTheWinner() {
    Pending second =
        askAtWestWhileEastsGrantIsOnItsWay(new Request.Redeem(ACME, Sites.own("job"), 60));

    deliver(STEWARD, EAST);
    deliver(EAST, WEST);

    assertThat(second.answer).isEqualTo(No.ID_REUSED);
  }

  @Test
  void theTwinIsGrantedTheUnitsIfTheWinnerHasWithdrawn() {
    Pending second = askAtWestWhileEastsGrantIsOnItsWay(JOB);
    sites.see(EAST, 0, 1 << STEWARD);
    sites.heal();

    sites.runUntilSettled();

    assertThat(second.answer).isEqualTo(new Yes(100, WEST, false));
    assertThat(sites.heldEverywhere(ACME)).isZero();
  }

  private Pending askAtWestWhileEastsGrantIsOnItsWay(Request request) {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", Sites.own("order"), 100, STEWARD));
    sites.send(EAST, JOB);
    deliver(EAST, STEWARD);
    Pending second = sites.send(WEST, request);
    deliver(WEST, STEWARD);
    return second;
  }

  private void deliver(int from, int to) {
    sites.deliver(from, to, Lane.URGENT);
  }

  /** The report covers no charge. Returns the position of the last ask. */
  private long logThatAllAsksAreCompared() {
    long last = sites.ledger(STEWARD).indexInput().lastAsk(0);
    var marks = new Watermarks(Positions.START, last, null);
    sites.log(
        STEWARD,
        List.of(new IndexReport(0, ChargeRecord.ALL_RANGES, 0, 0, marks, List.of(), List.of())));
    return last;
  }
}
