package dev.escrow.ledger.context;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.EvenSplit;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.channel.Outbox;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.steward.Book;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each story begins with 10,000 units in the steward's pool, which lends none unasked. */
class ReconfigurationTest {
  private static final int STEWARD = 0;
  private static final int HEIR = 1;
  private static final int WEST = 2;
  private static final int EAST = 3;
  private static final Key ACME = Sites.key("acme");
  private static final long BOUGHT = 10_000;

  private final Sites sites =
      new Sites(
          4,
          50,
          new EvenSplit() {
            @Override
            public void place(Book book) {}
          });

  @BeforeEach
  void buy() {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), BOUGHT, STEWARD));
  }

  private static Request redeem(String id, long units) {
    return new Request.Redeem(ACME, own(id), units);
  }

  private void buyAt(int site, long units) {
    RequestId id = sites.minted("order at " + site, site);
    sites.settle(site, new Request.Purchase(ACME, "acme", id, units, site));
  }

  /** Two sites are granted one ID, and a cut holds up the second's news until the ID has lapsed. */
  private void grantAnIdTwiceForLongerThanTheRetentionPeriod() {
    for (int site : List.of(HEIR, WEST)) {
      sites.send(site, redeem("job", 30));
      sites.deliver(site, STEWARD, Lane.URGENT);
      sites.deliver(STEWARD, site, Lane.URGENT);
      sites.see(STEWARD, 1 << site, 0); // Or the next ask would wait for its confirmation.
    }
    sites.deliver(HEIR, STEWARD, Lane.URGENT);
    sites.isolate(WEST);
    sites.elapse(2_000 * Topology.DEFAULT_RETENTION_SECONDS);
  }

  @Test
  void aJoinDoesNotTakeALateSecondGrantForAPurchase() {
    grantAnIdTwiceForLongerThanTheRetentionPeriod();
    int newcomer = sites.join();
    sites.heal();
    sites.deliver(newcomer, STEWARD, Lane.URGENT);
    sites.runUntilSettled();

    assertThat(sites.settle(STEWARD, new Request.Balance(ACME)))
        .extracting("purchased")
        .isEqualTo(BOUGHT);
    assertThat(sites.settle(WEST, redeem("rest", BOUGHT - 30))).isInstanceOf(Yes.class);
  }

  @Test
  void anHeirCountsALateSecondGrantOnce() {
    grantAnIdTwiceForLongerThanTheRetentionPeriod();
    sites.heal();
    sites.runUntilSettled();
    sites.isolate(STEWARD);
    sites.send(HEIR, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();

    assertThat(sites.ledger(HEIR).writtenOff(0).losses())
        .containsExactly(new Loss("acme", BOUGHT - 30, 0));
    assertThat(sites.ledger(STEWARD).held(ACME)).isEqualTo(BOUGHT - 30);
  }

  /** Each trip stands for ten seconds of a large reconfiguration, and a cut follows every third. */
  @Test
  void aReconfigurationEndsThoughCutsRecurFasterThanItTakes() {
    buyAt(WEST, 500);
    sites.isolate(STEWARD);
    sites.send(HEIR, new Request.Fence(STEWARD, false));
    for (int cuts = 0; sites.ledger(HEIR).isCounting(); cuts++) {
      assertThat(cuts).as("cuts").isLessThan(20);
      for (int trip = 0; trip < 3; trip++) {
        deliverEachLinkOnce();
        sites.elapse(10_000);
      }
      sites.cutOff(1 << STEWARD | 1 << EAST);
      sites.send(WEST, redeem("job" + cuts, 1));
      sites.elapse(20_000);
      sites.isolate(STEWARD);
    }
    sites.runUntilSettled();

    assertThat(sites.ledger(HEIR).writtenOff(0).losses())
        .containsExactly(new Loss("acme", BOUGHT, 0));
    assertThat(sites.settle(EAST, redeem("too much", 500))).isEqualTo(Answer.No.INSUFFICIENT);
  }

  @Test
  void aSiteThatSitsOutACutRefusesOnlyWhatItsNeighboursLack() {
    sitOutACutOfTheSteward();

    assertThat(sites.settle(EAST, redeem("job", 10))).isNotNull().isNotEqualTo(Answer.No.CUT_OFF);
    assertThat(sites.settle(WEST, redeem("too much", 501))).isEqualTo(Answer.No.CUT_OFF);

    sites.elapse(600_000);
    assertThat(sites.settle(EAST, redeem("job", 10))).isInstanceOf(Yes.class);
  }

  @Test
  void aSiteThatSitsOutACutStillLends() {
    sitOutACutOfTheSteward();

    assertThat(sites.settle(EAST, redeem("job", 10))).isInstanceOf(Yes.class);
  }

  /** Only the borrower sees a cut. Over the trips, each end's report comes late at every stage. */
  @ParameterizedTest
  @ValueSource(ints = {WEST, EAST})
  void aBookThatClosesBetweenTheEndsOfAGiftIsExact(int late) {
    buyAt(WEST, 500);
    int gifts = 9;
    for (int trips = 0; trips < gifts; trips++) {
      loseFiveMinutesOfAReconfiguration();
      for (int trip = 0; trip < trips; trip++) {
        deliverEachLinkOnce();
      }
      sites.see(EAST, 0, 1 << STEWARD);
      long units = sites.ledger(EAST).held(ACME) + 1;
      Sites.Pending job = sites.send(EAST, redeem("job" + trips, units));
      sites.deliver(EAST, WEST, Lane.URGENT);
      sites.deliver(WEST, EAST, Lane.URGENT);
      assertThat(job.isYes()).isTrue();
      sites.heal();
      sites.deliver(WEST + EAST - late, STEWARD, Lane.URGENT);
      sites.reload(STEWARD);
      letOnlyTheOthersReachTheSteward(late);
      sites.runUntilSettled();

      assertThat(sites.ledger(STEWARD).writtenOff(0).losses()).isEmpty();
      assertThat(sites.settle(STEWARD, new Request.Balance(ACME)))
          .extracting("purchased")
          .isEqualTo(BOUGHT + 500);
    }
  }

  private void loseFiveMinutesOfAReconfiguration() {
    sites.join();
    for (int trip = 0; trip < 3; trip++) {
      deliverEachLinkOnce();
    }
    sites.elapse(300_000);
    sites.isolate(STEWARD);
    sites.runUntilQuiet();
    sites.heal();
  }

  private void letOnlyTheOthersReachTheSteward(int late) {
    for (int link = 0; link < 3 * sites.count() * sites.count(); link++) {
      int from = link / sites.count() % sites.count();
      int to = link % sites.count();
      if (from != late || to != STEWARD) {
        sites.deliver(from, to, Lane.URGENT);
      }
      sites.confirm(from, to, Lane.URGENT);
    }
  }

  /** Two cuts, five minutes apart, follow a join. */
  private void sitOutACutOfTheSteward() {
    buyAt(WEST, 500);
    sites.join();
    for (long millis : List.of(300_000L, 0L)) {
      sites.heal();
      for (int trip = 0; trip < 3; trip++) {
        deliverEachLinkOnce();
      }
      sites.elapse(millis);
      sites.isolate(STEWARD);
      sites.runUntilQuiet();
    }
  }

  @Test
  void aCutAtAnyStageOfAReconfigurationKeepsChargesOutOfTheUrgentLaneAndLetsSitesLend() {
    buyAt(WEST, 50_000);
    for (int trips = 0; trips < 10; trips++) {
      sites.join();
      for (int trip = 0; trip < trips; trip++) {
        deliverEachLinkOnce();
      }
      sites.isolate(STEWARD);
      sites.runUntilSettled();
      Outbox urgent = sites.ledger(WEST).streams().outbox(STEWARD, Lane.URGENT);
      long before = urgent.end();
      String batch = "batch" + trips + "/";
      sites.sendAll(WEST, IntStream.range(0, 1_000).mapToObj(i -> redeem(batch + i, 1)).toList());

      assertThat(urgent.end()).isEqualTo(before);
      assertThat(sites.settle(EAST, redeem(batch + "borrowed", 1))).isInstanceOf(Yes.class);

      sites.heal();
      sites.runUntilSettled();
      assertThat(sites.ledger(STEWARD).isCounting()).isFalse();
      assertThat(sites.ledger(STEWARD).writtenOff(0).losses()).isEmpty();
    }
    assertThat(sites.settle(EAST, redeem("rest", BOUGHT + 50_000 - 10 * 1_001)))
        .isInstanceOf(Yes.class);
  }

  @Test
  void aChargeThatOvertakesTheNewsOfACutIsNotTakenForAPurchase() {
    buyAt(WEST, 100);
    for (int trips = 0; trips < 10; trips++) {
      sites.join();
      for (int trip = 0; trip < trips; trip++) {
        deliverEachLinkOnce();
      }
      sites.runUntilQuiet(); // The steward may now lack only receipts to close its books.
      sites.see(WEST, 0, 1 << EAST);
      sites.send(WEST, redeem("job" + trips, 1));
      sites.deliver(WEST, STEWARD, Lane.BULK);
      IntStream.range(0, sites.count()).forEach(to -> sites.confirm(STEWARD, to, Lane.URGENT));
      sites.heal();
      sites.runUntilSettled();
    }

    assertThat(sites.settle(STEWARD, new Request.Balance(ACME)))
        .extracting("purchased")
        .isEqualTo(BOUGHT + 100);
  }

  @Test
  void noMessageInTheBulkLaneArrivesAheadOfTheFence() {
    buyAt(WEST, 100);
    sites.isolate(STEWARD);
    sites.runUntilSettled();
    sites.send(WEST, new Request.Fence(STEWARD, false));

    assertThat(sites.deliverMessages(WEST, HEIR, Lane.BULK, 0)).isTrue();
    assertThat(sites.ledger(HEIR).topology().stewardOf(ACME)).isEqualTo(HEIR);
  }

  /** A new leader takes an old cut for silence at first. */
  @Test
  void aFenceOfASilentSiteIsUndecidedAndItsRetrySucceedsOnceTheCutIsProven() {
    var fence = new Request.Fence(EAST, false);
    assertThat(sites.send(WEST, fence).answer).isEqualTo(Answer.No.NOT_CUT_OFF);

    sites.see(WEST, 1 << EAST, 0);
    assertThat(sites.send(WEST, fence).answer).isEqualTo(Answer.No.UNDECIDED);
    assertThat(sites.ledger(WEST).topology().roster().fenced()).isZero();

    sites.see(WEST, 0, 1 << EAST);
    assertThat(sites.send(WEST, fence).isYes()).isTrue();
  }

  @Test
  void aNewSiteTakesNoMessageOrRequestUntilEveryMemberKnowsOfIt() {
    int newcomer = joinUnknownToEast();
    sites.reload(newcomer);

    assertThat(sites.ledger(newcomer).streams().cursor(STEWARD, Lane.URGENT)).isZero();
    assertThat(sites.send(newcomer, redeem("job", 1)).answer).isEqualTo(Answer.No.UNDECIDED);

    sites.heal();
    sites.runUntilSettled();
    assertThat(sites.settle(newcomer, redeem("job", 1))).isInstanceOf(Yes.class);
    assertThat(sites.settle(newcomer, redeem("rest", BOUGHT))).isEqualTo(Answer.No.INSUFFICIENT);
  }

  @Test
  void noCallerWaitsForANewSiteThatTakesNoMessagesYet() {
    buyAt(WEST, 100);
    joinUnknownToEast();

    assertThat(sites.settle(HEIR, redeem("too much", BOUGHT + 101))).isEqualTo(Answer.No.CUT_OFF);
    assertThat(sites.settle(HEIR, redeem("all", BOUGHT + 100))).isInstanceOf(Yes.class);
  }

  @Test
  void aNewSiteServesOnceTheMemberThatItAwaitsIsFenced() {
    int newcomer = joinUnknownToEast();

    assertThat(sites.send(WEST, new Request.Fence(EAST, false)).isYes()).isTrue();
    sites.runUntilSettled();

    assertThat(sites.settle(newcomer, redeem("all", BOUGHT))).isInstanceOf(Yes.class);
  }

  /** East announces the new site, and is cut off before it hears from it. */
  private int joinUnknownToEast() {
    int newcomer = sites.join();
    List.of(STEWARD, HEIR, WEST).forEach(to -> sites.deliver(EAST, to, Lane.URGENT));
    sites.isolate(EAST);
    sites.runUntilSettled();
    assertThat(sites.ledger(STEWARD).topology().roster().has(newcomer)).isTrue();
    return newcomer;
  }

  @Test
  void aLargeRestatementWaitsForReceiptsAndResumesAfterACutAndARestart() {
    List<Key> accounts = IntStream.range(0, 20_000).mapToObj(i -> Sites.key("a" + i)).toList();
    for (int i = 0; i < accounts.size(); i++) {
      sites.send(
          WEST,
          new Request.Purchase(accounts.get(i), "a" + i, sites.minted("o" + i, WEST), 7, WEST));
      if (i % 100 == 99) {
        sites.runUntilSettled();
      }
    }
    Key last = accounts.getLast();
    sites.isolate(STEWARD);
    sites.send(WEST, new Request.Fence(STEWARD, false));
    sites.runUntilQuiet();

    assertThat(sites.ledger(HEIR).site.reconfiguration.isComplete()).isFalse();
    assertThat(sites.settle(EAST, new Request.Redeem(last, own("early"), 8)))
        .isNotEqualTo(Answer.No.INSUFFICIENT);

    sites.cutOff(1 << STEWARD | 1 << HEIR);
    sites.runUntilSettled();
    Outbox toHeir = sites.ledger(WEST).streams().outbox(HEIR, Lane.URGENT);
    assertThat(toHeir.end()).isEqualTo(sites.ledger(HEIR).streams().cursor(WEST, Lane.URGENT));

    sites.reload(WEST);
    sites.isolate(STEWARD);
    sites.runUntilSettled();
    assertThat(sites.settle(EAST, new Request.Redeem(last, own("late"), 8)))
        .isEqualTo(Answer.No.INSUFFICIENT);
    assertThat(sites.settle(EAST, new Request.Redeem(last, own("all"), 7))).isInstanceOf(Yes.class);
  }

  @Test
  void aDuplicateThatAnAbandonedRoundHadRecountedIsReturnedOnce() {
    buyAt(WEST, 100);
    buyAt(EAST, 100);
    sites.isolate(STEWARD);
    sites.send(WEST, redeem("twice", 10));
    sites.send(WEST, new Request.Fence(STEWARD, false));
    sites.deliver(WEST, EAST, Lane.BULK);
    Outbox recount = sites.ledger(WEST).streams().outbox(EAST, Lane.BULK);
    long callEnd = recount.end();
    for (int trip = 0; recount.end() == callEnd; trip++) {
      assertThat(trip).as("trips until WEST recounts").isLessThan(20);
      sites.runUntilQuiet(List.of(Lane.URGENT));
      for (int site : List.of(HEIR, EAST, WEST)) {
        sites.deliver(site, HEIR, Lane.BULK);
        sites.deliver(HEIR, site, Lane.BULK);
        sites.deliver(EAST, site, Lane.BULK);
        List.of(HEIR, EAST, WEST).forEach(to -> sites.confirm(site, to, Lane.URGENT));
      }
    }
    sites.see(EAST, 0, 1 << STEWARD | 1 << WEST);
    sites.send(EAST, redeem("twice", 10));
    sites.deliver(WEST, EAST, Lane.BULK);
    sites.deliver(WEST, HEIR, Lane.BULK);
    sites.deliver(EAST, HEIR, Lane.URGENT);
    sites.isolate(STEWARD);
    sites.runUntilSettled();

    assertThat(sites.ledger(HEIR).writtenOff(0).losses()).containsOnly(new Loss("acme", BOUGHT, 0));
    assertThat(sites.settle(EAST, redeem("rest", 190))).isInstanceOf(Yes.class);
  }

  @Test
  void aGrantSharedWithASiteThatIsLostInTheReconfigurationIsNotTakenForAPurchase() {
    for (int site : List.of(WEST, EAST)) {
      sites.send(site, redeem("job", BOUGHT));
      sites.deliver(site, STEWARD, Lane.URGENT);
      sites.deliver(STEWARD, site, Lane.URGENT);
    }
    sites.deliver(STEWARD, HEIR, Lane.URGENT);
    sites.isolate(STEWARD);
    sites.send(EAST, new Request.Fence(STEWARD, false));
    sites.deliver(EAST, HEIR, Lane.URGENT);
    sites.cutOff(1 << STEWARD | 1 << EAST);
    sites.send(HEIR, new Request.Fence(EAST, false));
    sites.runUntilSettled();

    assertThat(sites.settle(HEIR, new Request.Balance(ACME)))
        .extracting("purchased")
        .isEqualTo(BOUGHT);
  }

  private void deliverEachLinkOnce() {
    for (int link = 0; link < sites.count() * sites.count(); link++) {
      for (Lane lane : Lane.ALL) {
        sites.deliver(link / sites.count(), link % sites.count(), lane);
        sites.confirm(link / sites.count(), link % sites.count(), lane);
      }
    }
  }
}
