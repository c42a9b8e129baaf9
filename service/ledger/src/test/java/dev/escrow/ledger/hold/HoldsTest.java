package dev.escrow.ledger.hold;

import static dev.escrow.ledger.Sites.own;
import static dev.escrow.ledger.model.HoldStatus.OPEN;
import static dev.escrow.ledger.model.HoldStatus.RELEASED;
import static dev.escrow.ledger.model.HoldStatus.TIMED_OUT;
import static dev.escrow.ledger.model.Request.HoldCall.Action.CAPTURE;
import static dev.escrow.ledger.model.Request.HoldCall.Action.EXTEND;
import static dev.escrow.ledger.model.Request.HoldCall.Action.READ;
import static dev.escrow.ledger.model.Request.HoldCall.Action.RELEASE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.NoLoans;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.HoldStatus;
import dev.escrow.ledger.model.HoldStatus.State;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Request.HoldCall;
import dev.escrow.ledger.model.Request.HoldCall.Action;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.model.RequestId;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What each call does to a hold, and to the refusals of other calls. */
class HoldsTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");
  private static final RequestId JOB = own("job");
  private static final long DAY_MILLIS = 86_400_000;

  private final Sites sites = new Sites(3, 50, new NoLoans());

  HoldsTest() {
    buy(ACME, 100);
  }

  private void buy(Key account, long units) {
    RequestId id = sites.minted("order for " + account, EAST);
    sites.settle(EAST, new Request.Purchase(account, "name", id, units, EAST));
  }

  private @Nullable Answer hold(int site, RequestId id, long units, int seconds) {
    return sites.settle(site, Redeem.hold(ACME, id, units, seconds));
  }

  private @Nullable Answer call(int site, RequestId id, Action action, long amount) {
    return sites.settle(site, new HoldCall(ACME, id, site, action, amount));
  }

  private Pending send(int site, Action action, long amount) {
    return sites.send(site, new HoldCall(ACME, JOB, site, action, amount));
  }

  private @Nullable Answer redeem(int site, RequestId id, long units) {
    return sites.settle(site, new Redeem(ACME, id, units));
  }

  private static Yes yes(long units, HoldStatus status, boolean replayed) {
    return new Yes(units, EAST, replayed, status);
  }

  private static HoldStatus captured(long units) {
    return new HoldStatus(State.CAPTURED, units);
  }

  private void assertBalance(long remaining, long reserved) {
    assertThat(sites.settle(STEWARD, new Request.Balance(ACME)))
        .isInstanceOfSatisfying(
            Answer.Balance.class,
            balance -> {
              assertThat(balance.complete()).isTrue();
              assertThat(balance.heldBySite().stream().mapToLong(Long::longValue).sum())
                  .isEqualTo(remaining);
              assertThat(balance.reserved()).isEqualTo(reserved);
            });
  }

  @Test
  void aCaptureRedeemsUnderTheHoldsIdAndFreesTheRest() {
    assertThat(hold(EAST, JOB, 50, 60)).isEqualTo(yes(50, OPEN, false));
    assertBalance(100, 50);

    assertThat(call(EAST, JOB, CAPTURE, 51)).isEqualTo(No.EXCEEDS_HOLD);
    assertThat(call(EAST, JOB, CAPTURE, 30)).isEqualTo(yes(50, captured(30), false));

    assertBalance(70, 0);
    assertThat(redeem(EAST, JOB, 30)).isEqualTo(new Yes(30, EAST, true));
    assertThat(sites.settle(STEWARD, new Request.Lookup(ACME, JOB)))
        .isEqualTo(new Yes(30, EAST, true));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whilePurchasesExpireACapturesEventSaysWhenItsHoldWasMade(boolean isMinted) {
    sites.ledger(EAST).site.feed.noteExpiry(sites.wallMillis);
    RequestId id = isMinted ? sites.minted("job", EAST) : JOB;
    hold(EAST, id, 100, 60);
    long heldMillis = sites.wallMillis;
    redeem(WEST, own("more than is free"), 1);
    sites.elapse(40_000);
    call(EAST, id, EXTEND, 600);

    sites.send(EAST, new HoldCall(ACME, id, EAST, CAPTURE, 30));
    sites.reload(EAST);
    sites.runUntilSettled();
    sites.reload(EAST);

    assertThat(sites.ledger(EAST).site.feed.eventsAfter(0).getLast().heldMillis())
        .isEqualTo(heldMillis);
  }

  @Test
  void aCaptureIsInItsSitesSumOnlyOnceItHasItsEvent() {
    hold(EAST, JOB, 100, 60);
    redeem(WEST, own("more than is free"), 1);
    long seq = sites.ledger(EAST).site.feed.lastSeq();

    send(EAST, CAPTURE, 30);

    assertThat(sites.ledger(EAST).site.feed.lastSeq()).isEqualTo(seq);
    assertThat(sites.ledger(EAST).sums().of(List.of(ACME)).getFirst().remaining()).isEqualTo(100);
    sites.runUntilSettled();
    assertThat(sites.ledger(EAST).sums().of(List.of(ACME)).getFirst().remaining()).isEqualTo(70);
  }

  @Test
  void aCapturedHoldReplaysAndTakesNoOtherChange() {
    hold(EAST, JOB, 50, 60);
    call(EAST, JOB, CAPTURE, 30);

    assertThat(hold(EAST, JOB, 50, 5)).isEqualTo(yes(50, captured(30), true));
    assertThat(hold(EAST, JOB, 49, 60)).isEqualTo(No.ID_REUSED);
    assertThat(call(EAST, JOB, CAPTURE, 30)).isEqualTo(yes(50, captured(30), true));
    assertThat(call(EAST, JOB, CAPTURE, 31)).isEqualTo(No.ID_REUSED);
    assertThat(call(EAST, JOB, RELEASE, 0)).isEqualTo(No.HOLD_CAPTURED);
    assertThat(call(EAST, JOB, EXTEND, 60)).isEqualTo(No.HOLD_CAPTURED);
    assertBalance(70, 0);
  }

  @Test
  void aReleasedHoldReplaysItsReleaseAndCannotBeCaptured() {
    hold(EAST, JOB, 50, 60);

    assertThat(call(EAST, JOB, RELEASE, 0)).isEqualTo(yes(50, RELEASED, false));
    assertThat(call(EAST, JOB, RELEASE, 0)).isEqualTo(yes(50, RELEASED, true));
    assertThat(call(EAST, JOB, CAPTURE, 1)).isEqualTo(No.HOLD_RELEASED);
    assertBalance(100, 0);
  }

  @Test
  void otherSitesCanRedeemExactlyWhatIsNotReserved() {
    hold(EAST, JOB, 60, 60);

    assertThat(redeem(WEST, own("too much"), 41)).isEqualTo(No.INSUFFICIENT);
    assertThat(redeem(WEST, own("the rest"), 40)).isInstanceOf(Yes.class);
    assertThat(call(EAST, JOB, CAPTURE, 60)).isEqualTo(yes(60, captured(60), false));
  }

  @Test
  void aHoldGathersItsRightsFromOtherSites() {
    assertThat(hold(WEST, JOB, 101, 60)).isEqualTo(No.INSUFFICIENT);
    assertThat(hold(WEST, JOB, 100, 60)).isEqualTo(new Yes(100, WEST, false, OPEN));
    assertThat(sites.ledger(WEST).reserved(ACME)).isEqualTo(100);
  }

  @Test
  void aCloseNeedsNoOtherSiteUnlessTheAccountHasRunShort() {
    hold(EAST, JOB, 100, 60);
    assertBalance(100, 100);

    assertThat(send(EAST, CAPTURE, 30).isYes()).isTrue();
    assertThat(sites.ledger(EAST).held(ACME)).isEqualTo(70);
  }

  @Test
  void nobodySeesTheCloseOfAHoldThatTheStewardCountsBeforeTheStewardDoes() {
    hold(EAST, JOB, 100, 60);
    assertThat(redeem(WEST, own("early"), 1)).isEqualTo(No.INSUFFICIENT);

    List<Pending> calls =
        List.of(
            send(EAST, RELEASE, 0),
            send(EAST, READ, 0),
            sites.send(EAST, Redeem.hold(ACME, JOB, 100, 60)),
            sites.send(EAST, new Redeem(ACME, own("next"), 100)));
    sites.reload(EAST);
    assertThat(calls).allMatch(call -> call.answer == null);
    sites.runUntilQuiet();

    assertThat(calls).allMatch(Pending::isYes);
  }

  @Test
  void aCloseOnAnAmpleAccountIsLocalThoughItsSiteHasAskedForRights() {
    hold(WEST, JOB, 10, 60);
    redeem(WEST, own("next"), 10);

    assertThat(send(WEST, CAPTURE, 3).isYes()).isTrue();
  }

  @Test
  void aCloseStopsWaitingForAStewardThatIsCutOff() {
    hold(EAST, JOB, 100, 60);
    redeem(WEST, own("early"), 1);
    Pending capture = send(EAST, CAPTURE, 30);

    sites.isolate(STEWARD);

    assertThat(capture.isYes()).isTrue();
    sites.heal();
    assertBalance(70, 0);
  }

  @Test
  void freedRightsThatTheStewardHadCountedOutAreReportedUnasked() {
    hold(EAST, JOB, 100, 60);
    assertBalance(100, 100);
    long sent = urgentRecordsFromEast();

    call(EAST, JOB, RELEASE, 0);

    assertThat(urgentRecordsFromEast()).isGreaterThan(sent);
  }

  private long urgentRecordsFromEast() {
    return sites.ledger(EAST).streams().outbox(STEWARD, Lane.URGENT).end();
  }

  @Test
  void aCutOffSiteReservesCapturesAndReusesItsOwnRights() {
    sites.isolate(EAST);

    assertThat(hold(EAST, JOB, 100, 60)).isEqualTo(yes(100, OPEN, false));
    assertThat(hold(EAST, own("next"), 70, 60)).isEqualTo(No.CUT_OFF);
    assertThat(call(EAST, JOB, CAPTURE, 30)).isEqualTo(yes(100, captured(30), false));
    assertThat(hold(EAST, own("next"), 70, 60)).isEqualTo(yes(70, OPEN, false));

    sites.heal();
    assertBalance(70, 70);
  }

  @Test
  void aKeptCutOffEndsWhenASiteInReachReleasesEnough() {
    sites.elapse(10_000); // No refusal is kept that is as old as a top-up.
    hold(EAST, JOB, 100, 60);
    sites.isolate(STEWARD);
    sites.runUntilQuiet();
    var request = new Redeem(ACME, own("borrowed"), 80);
    Pending first = sites.send(WEST, request);
    sites.elapse(100); // Its caller has been told to retry by now.
    sites.runUntilQuiet();
    assertThat(first.answer).isEqualTo(No.CUT_OFF);

    call(EAST, JOB, RELEASE, 0);
    sites.runUntilQuiet();

    assertThat(sites.settle(WEST, request)).isInstanceOf(Yes.class);
  }

  @Test
  void anOwnIdThatIsHeldAndCapturedAtTwoSitesIsPaidForOnce() {
    hold(EAST, JOB, 50, 60);
    hold(WEST, JOB, 50, 60);
    assertBalance(100, 100);

    call(EAST, JOB, CAPTURE, 30);
    call(WEST, JOB, CAPTURE, 30);

    assertBalance(70, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCaptureOfAnIdThatTheSiteHasRedeemedAddsNoCharge(boolean minted) {
    RequestId id = minted ? sites.minted("job", EAST) : JOB;
    hold(EAST, id, 50, 60);
    redeem(EAST, id, 30);

    assertThat(call(EAST, id, CAPTURE, 20)).isEqualTo(No.ID_REUSED);
    assertBalance(70, 50);
    assertThat(call(EAST, id, CAPTURE, 30)).isEqualTo(yes(50, captured(30), false));
    assertBalance(70, 0);
  }

  @Test
  void aCaptureIsUndecidedWhileARedemptionOfItsIdWaitsForRights() {
    hold(WEST, JOB, 50, 60);
    sites.send(WEST, new Redeem(ACME, JOB, 30));

    assertThat(send(WEST, CAPTURE, 30).answer).isEqualTo(No.UNDECIDED);
    sites.runUntilQuiet();

    assertThat(call(WEST, JOB, CAPTURE, 30)).isInstanceOf(Yes.class);
    assertBalance(70, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIdIsNotCalledUnchargedWhileItsHoldIsOpen(boolean minted) {
    var lookup = new Request.Lookup(ACME, minted ? sites.minted("job", EAST) : JOB);
    int decider = minted ? EAST : STEWARD;
    hold(EAST, lookup.id(), 50, 60);

    assertThat(sites.settle(decider, lookup)).isEqualTo(No.UNDECIDED);
    call(EAST, lookup.id(), RELEASE, 0);
    assertThat(sites.settle(decider, lookup)).isEqualTo(No.NOT_CHARGED);
  }

  @Test
  void aHoldThatWaitsForRightsIsNotCalledUnknown() {
    sites.send(WEST, Redeem.hold(ACME, JOB, 50, 60));

    assertThat(send(WEST, RELEASE, 0).answer).isEqualTo(No.UNDECIDED);
  }

  @Test
  void anAbandonedAttemptMakesNoHoldAfterItsHoldWasCalledUnknown() {
    sites.elapse(1_000);
    assertThat(call(EAST, JOB, RELEASE, 0)).isEqualTo(No.NO_SUCH_HOLD);

    Request overtaken = Redeem.hold(ACME, JOB, 50, 60).withAge(200, 0);

    assertThat(sites.settle(EAST, overtaken)).isEqualTo(No.STALE);
    assertBalance(100, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 2_047, 2_048, 3_600, Request.MAX_HOLD_SECONDS})
  @Tag("long")
  void aLedgerThatGetsOnlyTheEntriesItAsksForTimesAHoldOutWithinASecondAndNeverEarly(int seconds) {
    sites.elapse(300);
    hold(EAST, JOB, 50, seconds);
    long waited = 0;

    while (sites.ledger(EAST).reserved(ACME) > 0) {
      long idle = sites.ledger(EAST).maxIdleMillis();
      sites.elapse(idle);
      sites.runUntilQuiet();
      waited += idle;
    }

    assertThat(waited - 1000L * seconds).isBetween(0L, 1_010L);
    assertThat(call(EAST, JOB, CAPTURE, 1)).isEqualTo(No.HOLD_TIMED_OUT);
    assertThat(call(EAST, JOB, RELEASE, 0)).isEqualTo(yes(50, TIMED_OUT, true));
  }

  @Test
  void anExtensionLengthensAHoldAndNeverShortensIt() {
    hold(EAST, JOB, 50, 10);
    sites.elapse(9_000);
    call(EAST, JOB, EXTEND, 100);
    call(EAST, JOB, EXTEND, 1);

    sites.elapse(99_999);
    assertThat(call(EAST, JOB, READ, 0)).isEqualTo(yes(50, OPEN, false));
    sites.elapse(1);
    assertThat(call(EAST, JOB, READ, 0)).isEqualTo(yes(50, TIMED_OUT, false));
  }

  @Test
  void aMintedHoldThatOutlastsTheRetentionPeriodIsCapturedAndNeverMadeAgain() {
    RequestId id = sites.minted("job", EAST);
    hold(EAST, id, 50, Request.MAX_HOLD_SECONDS);
    passDays(6);

    assertThat(call(EAST, id, CAPTURE, 30)).isEqualTo(yes(50, captured(30), false));
    passDays(1);
    assertThat(hold(EAST, id, 50, 60)).isEqualTo(yes(50, captured(30), true));
    passDays(1);

    assertThat(call(EAST, id, READ, 0)).isEqualTo(No.NO_SUCH_HOLD);
    assertThat(hold(EAST, id, 50, 60)).isEqualTo(No.EXPIRED);
    assertBalance(70, 0);
  }

  @Test
  void anOpenHoldIsKeptThoughTheRetentionPeriodIsShorterThanItsTimersWait() {
    IntStream.range(0, sites.count()).forEach(site -> sites.setRetention(site, 60));
    sites.runUntilQuiet();
    hold(EAST, JOB, 50, 3_600);

    for (int minute = 0; minute < 30; minute++) {
      sites.elapse(60_000);
      sites.runUntilQuiet();
    }

    assertThat(call(EAST, JOB, CAPTURE, 30)).isEqualTo(yes(50, captured(30), false));
  }

  private void passDays(int days) {
    for (int hour = 0; hour < 24 * days; hour++) {
      sites.elapse(DAY_MILLIS / 24);
      sites.runUntilQuiet();
    }
  }

  @Test
  void aFencedSitesHoldsGoIntoItsWriteOff() {
    hold(WEST, own("elsewhere"), 10, 60);
    hold(EAST, JOB, 50, 60);
    assertBalance(100, 60);
    sites.isolate(EAST);
    assertThat(sites.ledger(STEWARD).lastHeldAt(EAST, 0).losses())
        .containsExactly(new Loss("name", 90, 0));

    sites.settle(STEWARD, new Request.Fence(EAST, false));
    sites.runUntilSettled();

    assertThat(sites.ledger(STEWARD).writtenOff(0).losses())
        .containsExactly(new Loss("name", 90, 0));
    assertThat(sites.settle(WEST, new HoldCall(ACME, JOB, EAST, CAPTURE, 1)))
        .isEqualTo(No.HOLD_AT_FENCED);
    assertBalance(10, 10);
  }

  @Test
  void fullDisksTurnNewHoldsAwayAndStillTakeCaptures() {
    hold(EAST, JOB, 50, 60);
    sites.disksFull = true;

    assertThat(hold(EAST, own("next"), 1, 60)).isEqualTo(No.DISKS_FULL);
    assertThat(hold(EAST, JOB, 50, 60)).isEqualTo(yes(50, OPEN, true));
    assertThat(call(EAST, JOB, CAPTURE, 30)).isEqualTo(yes(50, captured(30), false));
  }

  @Test
  void anAccountAtItsLimitIsTurnedAwayUntilAHoldClosesAndSoIsASite() {
    limitEastTo(new HoldLimits(3, 2, 100));
    Key globex = Sites.key("globex");
    buy(globex, 100);
    hold(EAST, JOB, 1, 60);
    hold(EAST, own("second"), 1, 60);

    assertThat(hold(EAST, own("third"), 1, 60)).isEqualTo(No.TOO_MANY_HOLDS);
    assertThat(hold(EAST, JOB, 1, 60)).isEqualTo(yes(1, OPEN, true));
    assertThat(sites.settle(EAST, Redeem.hold(globex, own("a"), 1, 60))).isInstanceOf(Yes.class);
    assertThat(sites.settle(EAST, Redeem.hold(globex, own("b"), 1, 60)))
        .isEqualTo(No.TOO_MANY_HOLDS);
    assertThat(redeem(EAST, own("plain"), 1)).isInstanceOf(Yes.class);
    call(EAST, JOB, RELEASE, 0);
    assertThat(hold(EAST, own("third"), 1, 60)).isEqualTo(yes(1, OPEN, false));
  }

  @Test
  void theTimersOfClosedHoldsCountUntilThoseAheadOfThemAreDue() {
    limitEastTo(new HoldLimits(100, 100, 2));
    hold(EAST, JOB, 1, 100);
    hold(EAST, own("brief"), 1, 100);
    call(EAST, own("brief"), RELEASE, 0);

    assertThat(hold(EAST, own("next"), 1, 100)).isEqualTo(No.TOO_MANY_HOLDS);
    assertThat(call(EAST, JOB, EXTEND, 200)).isEqualTo(No.TOO_MANY_HOLDS);
    sites.elapse(64_000);
    assertThat(hold(EAST, own("next"), 1, 100)).isEqualTo(yes(1, OPEN, false));
  }

  private void limitEastTo(HoldLimits limits) {
    sites.holdLimits = limits;
    sites.reload(EAST);
  }

  @Test
  void manyHoldsTimeOutExactlyThoughSomeCloseAndTheLedgerIsReloaded() {
    Key large = Sites.key("large");
    buy(large, 1_000_000);
    var random = new SplittableRandom(1);
    long[] dueBySecond = new long[100];
    long reserved = 0;
    for (int second = 0; second < dueBySecond.length; second++) {
      List<Request> requests = new ArrayList<>();
      for (int i = 0; second < 30 && i < 1_500; i++) {
        var id = RequestId.own(new Key(random.nextLong(), random.nextLong()));
        int seconds = i % 2 == 0 ? 40 : 1 + random.nextInt(60);
        requests.add(Redeem.hold(large, id, 1, seconds));
        if (random.nextInt(second % 10 < 5 ? 2 : 1_000) > 0) {
          requests.add(new HoldCall(large, id, EAST, RELEASE, 0));
        } else {
          dueBySecond[second + seconds]++;
          reserved++;
        }
      }
      assertThat(sites.sendAll(EAST, requests)).allMatch(Pending::isYes);
      reserved -= dueBySecond[second];
      assertThat(sites.ledger(EAST).reserved(large)).isEqualTo(reserved);

      sites.reload(EAST);
      sites.elapse(1_000);
    }
    assertThat(reserved).isZero();
  }

  @Test
  void aBurstOfTimeoutsIsSpreadOverEntriesThatFollowPromptly() {
    Key large = Sites.key("large");
    buy(large, 10_000);
    sites.sendAll(
        EAST,
        IntStream.range(0, 10_000)
            .<Request>mapToObj(i -> Redeem.hold(large, own("job " + i), 1, 1))
            .toList());

    sites.elapse(1_000);
    assertThat(sites.ledger(EAST).reserved(large)).isBetween(1L, 9_999L);
    long waited = 0;
    while (sites.ledger(EAST).reserved(large) > 0) {
      long idle = sites.ledger(EAST).maxIdleMillis();
      sites.elapse(idle);
      waited += idle;
    }

    assertThat(waited).isLessThan(100);
  }
}
