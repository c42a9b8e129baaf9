package dev.escrow.client.core;

import static dev.escrow.client.core.FakeSite.MS;
import static dev.escrow.client.core.FakeSite.YES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Ten calls a millisecond need a steward that decides two. */
class CreditTest {
  private static final int ACCOUNTS = 2_000;
  private static final Reply INSUFFICIENT = new Reply.Problem(Code.INSUFFICIENT, "");
  private static final Reply CUT_OFF = new Reply.Problem(Code.CUT_OFF, "");

  private final FakeSite site = new FakeSite(3);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Retrier retrier =
      new Retrier(new Dispatcher("iad", 3, site, site, random), site, random);
  private final List<Reply> replies = new ArrayList<>();
  private int calls;
  private int room;
  private int inTime;

  CreditTest() {
    site.decide = call -> isCovered(call) ? YES : room-- > 0 ? INSUFFICIENT : busy();
    flood(2_000);
  }

  private static boolean isCovered(Call call) {
    return call.id().startsWith("covered");
  }

  private Reply busy() {
    room = 0;
    return Reply.Problem.STEWARD_BUSY;
  }

  /** This outlasts the time for which the accounts are remembered. */
  @Test
  void theSiteIsSentLittleMoreThanItDecidesAndThoseAreInTime() {
    for (int second = 0; second < 8; second++) {
      site.admitted.clear();
      inTime = 0;
      flood(1_000);
      assertThat(site.admitted.size()).isLessThan(3_500);
      assertThat(inTime).isGreaterThan(1_800);
    }
  }

  @Test
  void otherAccountsSmallerCallsAndCapturesNeedNoCredit() {
    site.decide = call -> isCovered(call) ? YES : busy();
    flood(100);
    var told = new ArrayList<Reply>();
    for (Call call :
        List.of(
            Call.redeem("other", "covered", 5),
            Call.redeem("dry-1", "covered", 4),
            Call.capture("dry-2", "iad", "covered", 5))) {
      retrier.call(call, site.nanos() + 10_000 * MS, told::add);
    }
    flood(5);
    assertThat(told).containsExactly(YES, YES, YES);
  }

  @Test
  void aPurchaseLetsItsAccountsWaitingCallsGo() {
    var told = new ArrayList<Reply>();
    site.decide = call -> busy();
    for (int i = 0; i < 100; i++) {
      retrier.call(Call.redeem("dry-1", "waits-" + i, 5), site.nanos() + 10_000 * MS, told::add);
    }
    flood(100);
    site.decide = call -> call.account().equals("dry-1") ? YES : busy();
    retrier.call(Call.purchase("dry-1", "order", 500), site.nanos() + 10_000 * MS, told::add);
    flood(10);
    assertThat(told).hasSize(101);
  }

  @Test
  void theFirstYesAfterALongSilenceLetsItsAccountsWaitingCallsGo() {
    site.decide = call -> INSUFFICIENT;
    site.runMillis(20_000);
    var told = new ArrayList<Reply>();
    site.decide = call -> busy();
    for (int i = 0; i < 5_000; i++) {
      retrier.call(Call.redeem("busy", "waits-" + i, 5), site.nanos() + 60_000 * MS, told::add);
    }
    site.runMillis(1_500);
    site.nodes.forEach(FakeSite.FakeNode::pause);
    site.runMillis(7_000);

    site.decide = call -> YES;
    site.nodes.forEach(FakeSite.FakeNode::resume);
    site.runMillis(4_000);

    assertThat(told.size()).isEqualTo(5_000);
    assertThat(told).containsOnly(YES);
  }

  /** Promise 5. */
  @Test
  void noCallWaitsForCreditOnceTheStewardIsCutOff() {
    site.decide = call -> CUT_OFF;
    site.decisionMillis = 100;
    site.runMillis(150);
    site.admitted.clear();
    int before = calls;
    flood(10);
    site.runMillis(10);
    assertThat(site.admitted.stream().filter(each -> !each.call().retry())).hasSize(calls - before);
  }

  @Test
  void theBacklogIsDecidedAsFastAsTheStewardCan() {
    for (int milli = 0; milli < 8_500; milli++) {
      passAMilli();
    }
    assertThat(replies).hasSize(calls).containsOnly(INSUFFICIENT);
  }

  @Test
  void aCallThatNeverGetsCreditIsOverloadedAtItsDeadline() {
    site.decide = call -> busy();
    flood(100);
    var told = new ArrayList<Reply>();
    retrier.call(Call.redeem("dry-1", "overtaken", 5), site.nanos() + 1_000 * MS, told::add);
    flood(995);
    assertThat(told).isEmpty();
    flood(10);
    assertThat(told).singleElement().extracting("code").isEqualTo(Code.OVERLOADED);
  }

  @Test
  void closingEndsTheCallsThatWaitForCredit() {
    site.decide = call -> busy();
    var endedBeforeClosed = new ArrayList<Integer>();
    retrier.close(() -> endedBeforeClosed.add(replies.size()));
    site.runMillis(510);
    assertThat(endedBeforeClosed).containsExactly(calls);
  }

  private void flood(int millis) {
    for (int milli = 0; milli < millis; milli++) {
      for (int i = 0; i < 10; i++) {
        long startNanos = site.nanos();
        retrier.call(
            Call.redeem("dry-" + random.nextInt(ACCOUNTS), "job-" + calls++, 5),
            startNanos + 10_000 * MS,
            reply -> {
              replies.add(reply);
              inTime += site.nanos() - startNanos <= 500 * MS ? 1 : 0;
            });
      }
      passAMilli();
    }
  }

  private void passAMilli() {
    room = Math.min(room + 2, 100);
    site.runMillis(1);
  }
}
