package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.feed.EventType;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A freeze reaches the sites that join after its call. */
class StandingFreezesTest {
  private static final int STEWARD = 0;
  private static final Key ACME = Sites.key("acme");

  private Sites sites = new Sites(3, 50, new NoLoans());
  private int jobs;

  private void buy() {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", Sites.own("order"), 900, STEWARD));
  }

  private void buyAndFreeze() {
    buy();
    assertThat(sites.settle(STEWARD, new Request.Freeze(ACME, true)))
        .isEqualTo(new Answer.Applied(0b111, true));
  }

  private Request job() {
    return new Request.Redeem(ACME, Sites.own("job " + jobs++), 1);
  }

  private @Nullable Answer redeemAt(int site) {
    return sites.settle(site, job());
  }

  private int join() {
    int newcomer = sites.join();
    sites.runUntilSettled();
    return newcomer;
  }

  @Test
  void aNewSiteRefusesAFrozenAccountUntilItsFreezeEnds() {
    buyAndFreeze();
    int newcomer = join();
    sites.reload(newcomer);

    assertThat(redeemAt(newcomer)).isEqualTo(No.FROZEN);
    sites.settle(STEWARD, new Request.Freeze(ACME, false));
    assertThat(redeemAt(newcomer)).isInstanceOf(Answer.Yes.class);
  }

  @Test
  void aNewSiteChargesNothingAmidALongList() {
    for (int account = 0; account < 7_000; account++) {
      sites.settle(STEWARD, new Request.Freeze(Sites.key("closed " + account), true));
    }
    buyAndFreeze();
    int newcomer = sites.join();
    sites.runUntilQuiet();
    IntStream.range(0, sites.count()).forEach(sites::reload);

    assertThat(redeemAt(newcomer)).isEqualTo(No.UNDECIDED);
    sites.runUntilSettled();
    assertThat(redeemAt(newcomer)).isEqualTo(No.FROZEN);
  }

  @Test
  void aSiteThatJoinedBeforeTheUpgradeLearnsOfTheFreezeThen() {
    sites.version = ProtocolVersion.SECOND;
    buyAndFreeze();
    int newcomer = join();
    assertThat(redeemAt(newcomer)).isInstanceOf(Answer.Yes.class);

    sites.upgrade();

    assertThat(redeemAt(newcomer)).isEqualTo(No.FROZEN);
  }

  @Test
  void theUpgradeShowsAFreezeOfTheFirstVersionInEachFeedOnce() {
    sites.version = ProtocolVersion.FIRST;
    buyAndFreeze();
    assertThat(sites.eventsAt(0b111, EventType.FREEZE)).isEmpty();

    sites.upgrade();
    IntStream.range(0, sites.count()).forEach(sites::reload);
    join();

    assertThat(sites.eventsAt(0b111, EventType.FREEZE)).containsExactly(1L, 1L, 1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {ProtocolVersion.THIRD, ProtocolVersion.FOURTH})
  void soItIsIfTheAccountFirstBuysAfterTheUpgrade(int versionOfThePurchase) {
    sites.version = ProtocolVersion.FIRST;
    sites.settle(STEWARD, new Request.Freeze(ACME, true));
    sites.version = versionOfThePurchase;
    sites.elapse(0);
    sites.runUntilSettled();
    buy();
    sites.runUntilSettled();
    IntStream.range(0, sites.count()).forEach(sites::reload);

    sites.upgrade();
    IntStream.range(0, sites.count()).forEach(sites::reload);
    sites.runUntilSettled();

    assertThat(sites.eventsAt(0b111, EventType.FREEZE)).containsExactly(1L, 1L, 1L);
  }

  @Test
  void everySiteFollowsTheLastCompleteCallAmidJoinsAndCuts() {
    for (int seed = 0; seed < 300; seed++) {
      sites = new Sites(3, 50, new NoLoans());
      buyAndFreeze();
      play(seed);
    }
  }

  /** Each call is repeated until it is complete, and the opposite one follows some time later. */
  private void play(int seed) {
    var random = new SplittableRandom(seed);
    boolean frozen = true;
    Sites.Pending call = null;
    for (int step = 0; step < 1_500; step++) {
      int site = random.nextInt(sites.count());
      int dice = random.nextInt(300);
      if (call != null && call.answer != null) {
        boolean isDone = call.answer instanceof Answer.Applied applied && applied.complete();
        call = isDone ? null : sites.send(random.nextInt(3), new Request.Freeze(ACME, frozen));
      } else if (dice < 2 && call == null) {
        frozen = !frozen;
        call = sites.send(site, new Request.Freeze(ACME, frozen));
      } else if (dice == 2 && sites.count() < 6) {
        sites.join();
      } else if (dice == 3) {
        sites.isolate(site);
      } else if (dice < 10) {
        sites.heal();
      } else if (dice < 12) {
        sites.reload(site);
      } else if (dice < 40 && call == null) {
        Answer answer = sites.send(site, job()).answer;
        if (frozen) {
          assertThat(answer).as("seed %d", seed).isIn(No.FROZEN, No.UNDECIDED);
        } else {
          assertThat(answer).as("seed %d", seed).isNotEqualTo(No.FROZEN);
        }
      } else {
        sites.deliver(site, random.nextInt(sites.count()), Lane.URGENT);
      }
    }
  }

  @Test
  void aNewSiteTakesNoUnfreezeBeforeItHasTheList() {
    for (int account = 0; account < 7_000; account++) {
      sites.settle(STEWARD, new Request.Freeze(Sites.key("closed " + account), true));
    }
    buyAndFreeze();
    int newcomer = sites.join();
    sites.runUntilQuiet();

    assertThat(sites.settle(newcomer, new Request.Freeze(ACME, false).withAge(60_000, 0)))
        .isEqualTo(No.UNDECIDED);
    assertThat(redeemAt(STEWARD)).isEqualTo(No.FROZEN);
  }

  @Test
  void aFreezeFromBeforeANewSitesListUndoesNoUnfreezeThatTheListLeavesOut() {
    buyAndFreeze();
    sites.settle(STEWARD, new Request.Freeze(ACME, false));
    int newcomer = sites.join();
    sites.elapse(1);
    sites.runUntilSettled();
    sites.elapse(5_000);
    sites.reload(newcomer);

    assertThat(sites.settle(newcomer, new Request.Freeze(ACME, true).withAge(6_000, 0)))
        .isEqualTo(No.STALE);
    assertThat(redeemAt(STEWARD)).isInstanceOf(Answer.Yes.class);
    assertThat(sites.settle(newcomer, new Request.Freeze(ACME, true).withAge(100, 0)))
        .isEqualTo(new Answer.Applied(0b1111, true));
  }
}
