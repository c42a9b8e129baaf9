package dev.escrow.ledger.billing;

import static dev.escrow.ledger.Sites.own;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.NoLoans;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.feed.EventType;
import dev.escrow.ledger.feed.StoredEvent;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Label;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.model.RequestId;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a freeze refuses and what it lets through, withdrawals included. */
class FreezesTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");
  private static final RequestId JOB = own("job");

  private final Sites sites = new Sites(3, 50, new NoLoans());

  @BeforeEach
  void buyFiftyUnitsAtEastAndAtWest() {
    for (int site : List.of(EAST, WEST)) {
      sites.settle(
          site, new Request.Purchase(ACME, "acme", sites.minted("at " + site, site), 50, site));
    }
  }

  private Answer.Balance balance() {
    var balance = (Answer.Balance) requireNonNull(sites.settle(STEWARD, new Request.Balance(ACME)));
    assertThat(balance.complete()).isTrue();
    return balance;
  }

  private @Nullable Answer setFrozen(int site, boolean frozen) {
    return sites.settle(site, new Request.Freeze(ACME, frozen));
  }

  @Test
  void aRetryThatMeetsAFreezeWhileItsFirstAttemptWaitsForRightsReplaysThat() {
    Sites.Pending first = sites.send(EAST, new Redeem(ACME, JOB, 80));
    sites.send(WEST, new Request.Freeze(ACME, true));
    for (int other : List.of(STEWARD, EAST)) {
      sites.deliver(WEST, other, Lane.URGENT);
      sites.deliver(other, WEST, Lane.URGENT);
    }
    sites.deliver(WEST, EAST, Lane.URGENT);
    assertThat(sites.send(EAST, new Redeem(ACME, own("new"), 1)).answer).isEqualTo(No.FROZEN);

    Sites.Pending retry = sites.send(EAST, new Redeem(ACME, JOB, 80));
    sites.reload(EAST);
    sites.runUntilQuiet();

    assertThat(first.answer).isEqualTo(new Answer.Yes(80, EAST, false));
    assertThat(retry.answer).isEqualTo(new Answer.Yes(80, EAST, true));
  }

  @Test
  void aFrozenAccountRefusesNewRedemptionsAndHoldsAndServesEverythingElse() {
    sites.settle(EAST, new Redeem(ACME, JOB, 10));
    sites.settle(EAST, Redeem.hold(ACME, own("held"), 20, 60));

    assertThat(setFrozen(WEST, true)).isEqualTo(new Answer.Applied(0b111, true));
    sites.reload(EAST);

    assertThat(sites.settle(EAST, new Redeem(ACME, own("new"), 1))).isEqualTo(No.FROZEN);
    assertThat(sites.settle(STEWARD, Redeem.hold(ACME, own("new"), 1, 60))).isEqualTo(No.FROZEN);
    assertThat(sites.settle(EAST, new Redeem(ACME, JOB, 10))).isEqualTo(new Yes(10, EAST, true));
    assertThat(sites.settle(WEST, Redeem.ofWithdrawal(ACME, own("out"), 71)))
        .isEqualTo(No.INSUFFICIENT);
    assertThat(sites.settle(WEST, Redeem.ofWithdrawal(ACME, own("out"), 70)))
        .isInstanceOf(Yes.class);
    var capture = new Request.HoldCall(ACME, own("held"), EAST, Request.HoldCall.Action.CAPTURE, 5);
    assertThat(sites.settle(EAST, capture)).isInstanceOf(Yes.class);
    assertThat(balance().withdrawn()).isEqualTo(70);

    setFrozen(STEWARD, false);
    assertThat(sites.settle(EAST, new Redeem(ACME, own("new"), 15))).isInstanceOf(Yes.class);
  }

  @Test
  void aHoldForAWithdrawalIgnoresAFreezeAndOnlyWhatItTakesCountsAsWithdrawn() {
    setFrozen(WEST, true);
    assertThat(sites.settle(EAST, Redeem.holdForWithdrawal(ACME, own("out"), 80, 60)))
        .isInstanceOf(Yes.class);
    assertThat(balance().reserved()).isEqualTo(80);
    assertThat(balance().withdrawn()).isZero();

    var close = new Request.HoldCall(ACME, own("out"), EAST, Request.HoldCall.Action.WITHDRAW, 70);
    sites.send(EAST, close);
    sites.reload(EAST);
    assertThat(sites.settle(EAST, close)).isInstanceOf(Yes.class);

    assertThat(balance().reserved()).isZero();
    assertThat(balance().withdrawn()).isEqualTo(70);
    assertThat(sites.ledger(EAST).site.feed.eventsAfter(0))
        .extracting(StoredEvent::type)
        .containsExactly(EventType.PURCHASE, EventType.FREEZE, EventType.WITHDRAWAL);
  }

  @Test
  void theOldestVersionGetsNoRequestThatItCannotRead() {
    var close = new Request.HoldCall(ACME, JOB, EAST, Request.HoldCall.Action.WITHDRAW, 1);
    var freeze = new Request.Freeze(ACME, true, 0, Label.of("acme", ""));

    assertThat(Redeem.holdForWithdrawal(ACME, JOB, 1, 1).inVersion(ProtocolVersion.OLDEST))
        .isNull();
    assertThat(close.inVersion(ProtocolVersion.OLDEST)).isNull();
    assertThat(freeze.inVersion(ProtocolVersion.OLDEST)).isEqualTo(new Request.Freeze(ACME, true));
  }

  @Test
  void aFreezeBeforeTheFirstPurchaseHasAnEventAndSoHasItsEndAtAnotherSite() {
    Key account = Sites.key("new");
    sites.settle(EAST, new Request.Freeze(account, true, 0, Label.of("new", "")));
    sites.settle(WEST, new Request.Freeze(account, false, 0, Label.of("new", "")));

    assertThat(sites.ledger(EAST).site.feed.eventsAfter(0))
        .filteredOn(event -> event.type() == EventType.FREEZE)
        .extracting(StoredEvent::units)
        .containsExactly(1L, 0L);
  }

  @Test
  void aFreezeInACutListsOnlyTheSitesInReachAndTheOthersGoOnSpending() {
    sites.isolate(WEST);

    assertThat(setFrozen(EAST, true)).isEqualTo(new Answer.Applied(0b011, false));

    assertThat(sites.settle(WEST, new Redeem(ACME, JOB, 1))).isInstanceOf(Yes.class);
  }

  @Test
  void anUnfreezeThatACutHasHeldUpDoesNotUndoALaterFreeze() {
    sites.send(WEST, new Request.Freeze(ACME, false));
    for (int other : List.of(STEWARD, EAST)) {
      sites.deliver(WEST, other, Lane.URGENT);
      sites.deliver(other, WEST, Lane.URGENT);
    }
    sites.isolate(WEST);
    setFrozen(EAST, true);

    sites.heal();
    sites.runUntilQuiet();

    assertThat(sites.settle(EAST, new Redeem(ACME, JOB, 1))).isEqualTo(No.FROZEN);
  }

  @Test
  void anUnfreezeThatMayBeOlderThanTheFreezeIsTurnedBack() {
    setFrozen(WEST, true);
    sites.elapse(100);

    assertThat(sites.settle(EAST, new Request.Freeze(ACME, false, 100))).isEqualTo(No.STALE);
    assertThat(sites.settle(EAST, new Request.Freeze(ACME, false, 99)))
        .isInstanceOf(Answer.Applied.class);
  }

  @Test
  void aFreezeEndsAnUnfreezeThatIsStillOpenAtAnotherSite() {
    Pending unfreeze = sites.send(WEST, new Request.Freeze(ACME, false));
    freezeWhileOnlyTheStewardsLinksWork(); // Each of the two ends the other.
    assertThat(freezeWhileOnlyTheStewardsLinksWork().answer)
        .isEqualTo(new Answer.Applied(0b111, true));

    sites.runUntilQuiet();

    assertThat(unfreeze.answer).isEqualTo(No.UNDECIDED);
    assertThat(sites.settle(EAST, new Redeem(ACME, JOB, 1))).isEqualTo(No.FROZEN);
  }

  private Pending freezeWhileOnlyTheStewardsLinksWork() {
    Pending freeze = sites.send(STEWARD, new Request.Freeze(ACME, true));
    for (int other : List.of(EAST, WEST, EAST, WEST)) {
      sites.deliver(STEWARD, other, Lane.URGENT);
      sites.deliver(other, STEWARD, Lane.URGENT);
    }
    return freeze;
  }

  @Test
  void aWithdrawalThatIsMadeAtTwoSitesIsWithdrawnOnce() {
    sites.isolate(WEST);
    sites.settle(EAST, Redeem.ofWithdrawal(ACME, JOB, 30));
    sites.settle(WEST, Redeem.ofWithdrawal(ACME, JOB, 30));

    sites.heal();

    assertThat(balance().withdrawn()).isEqualTo(30);
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(70);
  }

  @ParameterizedTest
  @ValueSource(ints = {ProtocolVersion.FIRST, ProtocolVersion.SECOND})
  void aFreezeAndItsEndHaveEventsFromTheSecondVersionOn(int version) {
    var cluster = new Sites(3, 50, new NoLoans());
    cluster.version = version;
    cluster.settle(
        EAST, new Request.Purchase(ACME, "acme", cluster.minted("order", EAST), 50, EAST));
    long seq = cluster.ledger(WEST).site.feed.lastSeq();

    cluster.settle(EAST, new Request.Freeze(ACME, true));
    cluster.settle(EAST, new Request.Freeze(ACME, false));
    cluster.reload(WEST);

    assertThat(cluster.ledger(WEST).site.feed.eventsAfter(seq))
        .map(event -> event.type() + " " + event.units())
        .isEqualTo(version == ProtocolVersion.FIRST ? List.of() : List.of("FREEZE 1", "FREEZE 0"));
  }

  @Test
  void aSiteThatIsUpButTakesNothingKeepsNoOtherFromFreezing() {
    Sites.Pending freeze = sites.send(EAST, new Request.Freeze(ACME, true));
    for (int round = 0; round < 2; round++) {
      sites.deliver(EAST, STEWARD, Lane.URGENT);
      sites.deliver(STEWARD, EAST, Lane.URGENT);
      sites.reload(EAST);
      sites.elapse(1_050);
    }

    assertThat(freeze.answer).isEqualTo(new Answer.Applied(1 << STEWARD | 1 << EAST, false));
    assertThat(sites.send(EAST, new Redeem(ACME, JOB, 1)).answer).isEqualTo(No.FROZEN);
  }

  /** A walk over all open calls for each of them would take hours. */
  @Test
  @Tag("long")
  void aHundredThousandFreezesMayBeOpenAtOnceAndNoMore() {
    List<Request> freezes =
        IntStream.rangeClosed(0, 100_000)
            .<Request>mapToObj(account -> new Request.Freeze(Sites.key("debtor " + account), true))
            .toList();

    List<Sites.Pending> answers = sites.sendAll(EAST, freezes);
    sites.runUntilQuiet();

    assertThat(answers.getLast().answer).isEqualTo(No.OVERLOADED);
    assertThat(answers.subList(0, 100_000))
        .allMatch(each -> new Answer.Applied(0b111, true).equals(each.answer));
  }

  @Test
  void aCancelWaitsForTheVerdictOnAHoldThatIsFetchingRights() {
    Sites.Pending hold = sites.send(EAST, Redeem.hold(ACME, JOB, 80, 60));

    assertThat(sites.send(EAST, new Request.Cancel(ACME, JOB)).answer).isEqualTo(No.UNDECIDED);
    sites.runUntilQuiet();
    assertThat(hold.isYes()).isTrue();
  }
}
