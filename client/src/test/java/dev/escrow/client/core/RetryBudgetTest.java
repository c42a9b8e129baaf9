package dev.escrow.client.core;

import static dev.escrow.client.core.FakeSite.MS;
import static dev.escrow.client.core.FakeSite.YES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A site that decides nothing gets few retries, and still no call is given up before its time. */
class RetryBudgetTest {
  private static final int CALLS_PER_MILLI = 5;
  private static final Reply UNAVAILABLE = new Reply.Problem(Code.UNAVAILABLE, "");

  private record Result(Reply reply, long waitMillis) {}

  private final FakeSite site = new FakeSite(3);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Retrier retrier =
      new Retrier(new Dispatcher("iad", 3, site, site, random), site, random);
  private final List<Result> results = new ArrayList<>();
  private long timeoutMillis = 10_000;
  private int calls;

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "UNAVAILABLE"})
  void retriesThatComeToNothingAddLittleToTheLoad(Code code) {
    offer(2_000);
    site.decide = call -> new Reply.Problem(code, "");
    offer(3_000);
    site.admitted.clear();
    offer(1_000);
    assertThat(site.admitted.size()).isBetween(5_000, 6_000);
  }

  @Test
  void theBacklogIsDecidedSoonAfterTheSiteIsWellAgain() {
    site.decisionMillis = 200;
    site.decide = call -> UNAVAILABLE;
    offer(4_000);
    site.decide = call -> YES;
    site.runMillis(5_000);
    assertThat(results).hasSize(calls).allMatch(result -> result.reply.equals(YES));
  }

  @Test
  void aLongOverloadLeavesNoQueueOfCallsThatHaveNoTimeLeft() {
    site.decisionMillis = 200;
    site.decide = call -> UNAVAILABLE;
    offer(12_000);
    site.decide = call -> YES;
    offer(4_000);
    assertThat(calls - results.size()).isLessThan(250 * CALLS_PER_MILLI);
  }

  @Test
  void callsThatAllNeedTwoRetriesKeepUp() {
    offer(10_000);
    var attempts = new HashMap<String, Integer>();
    site.decide = call -> attempts.merge(call.id(), 1, Integer::sum) > 2 ? YES : UNAVAILABLE;
    offer(15_000);
    assertThat(results).allMatch(result -> result.reply.equals(YES));
    assertThat(calls - results.size()).isLessThan(800 * CALLS_PER_MILLI);
  }

  @Test
  void anAccountWhoseCallsAllFailHoldsUpNoOthersRetry() {
    var seen = new HashSet<String>();
    site.decide = call -> call.account().equals("hot") || seen.add(call.id()) ? UNAVAILABLE : YES;
    offer(3_000);
    for (int i = 0; i < 100; i++) {
      call("modest");
      offer(10);
    }
    offer(300);
    assertThat(results)
        .hasSize(100)
        .allMatch(result -> result.reply.equals(YES) && result.waitMillis < 300);
  }

  @Test
  void manyAccountsWhoseCallsFailAtAHealthySiteHoldUpNoOthersRetry() {
    assertThat(attemptsOfFarCalls(1)).hasSize(100).containsOnly(3);
  }

  @Test
  void failingAccountsHoldUpNoOthersRetryWhenMostCallsFail() {
    assertThat(attemptsOfFarCalls(4)).containsOnly(3);
  }

  /** It decides a fifth of the calls. The others get two free retries, or none if turned away. */
  @ParameterizedTest
  @CsvSource({"OVERLOADED, 7000", "UNAVAILABLE, 15000"})
  void aSiteThatFailsMostCallsGetsBoundedRetries(Code code, int mostAttempts) {
    site.decide = call -> call.account().startsWith("near") ? YES : new Reply.Problem(code, "");
    for (int milli = 0; milli < 8_000; milli++) {
      if (milli == 7_000) {
        site.admitted.clear();
      }
      IntStream.range(0, CALLS_PER_MILLI).forEach(i -> call((i == 0 ? "near" : "far") + calls));
      site.runMillis(1);
    }
    assertThat(site.admitted.size()).isBetween(5_000, mostAttempts);
  }

  /** As in a partition: some calls need a site that is cut off, and a few need two retries. */
  private Collection<Integer> attemptsOfFarCalls(int failingPerMilli) {
    var attempts = new HashMap<String, Integer>();
    site.decide =
        call ->
            call.account().startsWith("cut")
                    || (call.account().startsWith("far")
                        && attempts.merge(call.id(), 1, Integer::sum) <= 2)
                ? UNAVAILABLE
                : YES;
    for (int milli = 0; milli < 8_000; milli++) {
      if (milli >= 4_000 && milli < 5_000 && milli % 10 == 0) {
        call("far" + milli);
      }
      for (int i = 0; i < CALLS_PER_MILLI; i++) {
        call((i < failingPerMilli ? "cut" : "near") + calls);
      }
      site.runMillis(1);
    }
    return attempts.values();
  }

  @Test
  void aSiteThatDecidesNothingGetsFewRetriesHoweverManyTheAccounts() {
    for (int milli = 0; milli < 8_000; milli++) {
      if (milli == 2_000) {
        site.decide = call -> UNAVAILABLE;
      } else if (milli == 7_000) {
        site.admitted.clear();
      }
      IntStream.range(0, CALLS_PER_MILLI).forEach(i -> call("account" + calls));
      site.runMillis(1);
    }
    assertThat(site.admitted.size()).isBetween(5_000, 6_000);
  }

  @Test
  void aNewClientsBatchThatMeetsAnElectionIsDecidedInTime() {
    site.decisionMillis = 200;
    site.decide = call -> UNAVAILABLE;
    IntStream.range(0, 10_000).forEach(i -> call("account" + i));
    site.runMillis(1_000);
    site.decide = call -> YES;
    site.runMillis(timeoutMillis);
    assertThat(results).hasSize(calls).allMatch(result -> result.reply.equals(YES));
  }

  @ParameterizedTest
  @ValueSource(longs = {10_000, 25_000})
  void aCallThatWaitsForTheBudgetEndsOnceAndAtItsDeadline(long millis) {
    timeoutMillis = millis;
    site.decide = call -> UNAVAILABLE;
    offer(2_000);
    site.runMillis(2 * timeoutMillis);
    assertThat(results)
        .hasSize(calls)
        .allMatch(result -> ((Reply.Problem) result.reply).code() == Code.UNAVAILABLE)
        .allMatch(result -> Math.abs(result.waitMillis - timeoutMillis) <= 5);
  }

  @Test
  void aDecidedCallIsNotKeptUntilItsDeadline() {
    timeoutMillis = 3_600_000;
    site.decide = call -> UNAVAILABLE;
    offer(2_000);
    site.decide = call -> YES;
    site.runMillis(20_000);
    assertThat(results).hasSize(calls);
    assertThat(site.timers()).isLessThan(10);
  }

  /** Their timers once took half of the callers' processor time in an overload. */
  @Test
  void callsThatWaitForTheBudgetShareTheirTimers() {
    site.decide = call -> UNAVAILABLE;
    offer(8_000);
    assertThat(calls - results.size()).isEqualTo(40_000);
    assertThat(site.timers()).isLessThan(5_000);
  }

  @Test
  void closingEndsTheCallsThatWaitForTheBudget() {
    site.decide = call -> UNAVAILABLE;
    offer(2_000);
    var endedBeforeClosed = new ArrayList<Integer>();
    retrier.close(() -> endedBeforeClosed.add(results.size()));
    site.runMillis(2_005);
    assertThat(endedBeforeClosed).containsExactly(calls);
    site.runMillis(timeoutMillis);
    assertThat(results).hasSize(calls);
  }

  private void offer(int millis) {
    for (int milli = 0; milli < millis; milli++) {
      for (int i = 0; i < CALLS_PER_MILLI; i++) {
        call("hot");
      }
      site.runMillis(1);
    }
  }

  private void call(String account) {
    long startNanos = site.nanos();
    retrier.call(
        Call.redeem(account, "job-" + calls++, 1),
        startNanos + timeoutMillis * MS,
        reply -> results.add(new Result(reply, (site.nanos() - startNanos) / MS)));
  }
}
