package dev.escrow.client.core;

import static dev.escrow.client.core.FakeSite.MS;
import static dev.escrow.client.core.FakeSite.YES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.client.core.FakeSite.Admitted;
import dev.escrow.client.core.FakeSite.FakeNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetrierTest {
  private record Result(Call call, Reply reply, long atNanos, long waitMillis) {}

  private final FakeSite site = new FakeSite(3);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Retrier retrier =
      new Retrier(new Dispatcher("iad", 3, site, site, random), site, random);
  private final List<Result> results = new ArrayList<>();
  private int calls;

  @Test
  void aKilledLeaderCostsLittleMoreThanTheElection() {
    callEachMilli(200);
    site.node(0).kill();
    callEachMilli(300);
    site.elect(1);
    callEachMilli(500);
    assertAllYesWithinMillis(330);
  }

  @Test
  void aPausedLeaderCostsLittleMoreThanTheElection() {
    callEachMilli(200);
    site.node(0).pause();
    callEachMilli(300);
    site.elect(2);
    callEachMilli(500);
    assertAllYesWithinMillis(330);
  }

  /** To this client the leader seems paused, but its followers still hear it. */
  @Test
  void aLostRouteToTheLeaderMakesNoCallLate() {
    callEachMilli(200);
    site.node(0).pause();
    callEachMilli(1500);
    assertAllYesWithinMillis(500);
  }

  @Test
  void aRollingRestartFailsNoCall() {
    for (int number = 0; number < 3; number++) {
      callEachMilli(1000);
      FakeNode node = site.node(number);
      node.ready = false;
      site.elect((number + 1) % 3);
      callEachMilli(50);
      node.kill();
      callEachMilli(500);
      node.restart();
      callEachMilli(500);
      node.ready = true;
    }
    assertAllYesWithinMillis(260);
  }

  @Test
  void aCallThatWaitsForAnotherSiteIsNotStartedOver() {
    site.decisionMillis = 480;
    call(5000);
    assertAllYesWithinMillis(500);
    assertThat(site.admitted).hasSize(1);
  }

  @Test
  void aRefusalIsFinal() {
    var refusal = new Reply.Problem(Code.CUT_OFF, "fra is out of reach");
    site.decide = call -> refusal;
    call(5000);
    site.runMillis(6000);
    assertThat(results).extracting(Result::reply).containsExactly(refusal);
    assertThat(site.admitted).hasSize(1);
  }

  @Test
  void backsOffFromAnOverloadedSiteAndSaysSo() {
    var overloaded = new Reply.Problem(Code.OVERLOADED, "too busy");
    site.decide = call -> overloaded;
    call(5000);
    site.runMillis(5005);
    assertThat(results).extracting(Result::reply).containsExactly(overloaded);
    assertThat(site.admitted).hasSizeBetween(8, 16);
  }

  @Test
  void neverSaysOverloadedOfACallThatMayHaveCounted() {
    site.decide =
        call ->
            new Reply.Problem(site.admitted.size() == 1 ? Code.UNAVAILABLE : Code.OVERLOADED, "");
    call(1000);
    site.runMillis(1005);
    assertThat(results)
        .extracting(Result::reply)
        .containsExactly(new Reply.Problem(Code.UNAVAILABLE, ""));
  }

  @Test
  void aTokenThatExpiresUnderACallDoesNotMakeItUncharged() {
    site.decisionMillis = 50;
    call(5000);
    site.runMillis(20);

    var expired = new Reply.Problem(Code.UNAUTHENTICATED, "the token has expired");
    site.nodes.forEach(node -> node.turnAway(expired));
    site.runMillis(1000);
    call(5000);
    site.runMillis(1000);

    assertThat(site.admitted).hasSize(1);
    assertThat(results)
        .extracting(result -> (Reply.Problem) result.reply())
        .allMatch(problem -> problem.detail().contains(expired.detail()))
        .extracting(Reply.Problem::code)
        .containsExactly(Code.UNAVAILABLE, Code.UNAUTHENTICATED);
  }

  @Test
  void theLedgersWordThatAnAccountIsFullIsAVerdictOnARetry() {
    site.decide =
        call ->
            site.admitted.size() < 2
                ? new Reply.Problem(Code.UNAVAILABLE, "")
                : Reply.Problem.ACCOUNT_FULL;
    call(5000);
    site.runMillis(2000);

    assertThat(site.admitted).hasSizeGreaterThan(1);
    assertThat(results).extracting(Result::reply).containsExactly(Reply.Problem.ACCOUNT_FULL);
  }

  @Test
  void closingEndsEveryCallOnce() {
    site.decide = call -> new Reply.Problem(Code.UNAVAILABLE, "");
    callEachMilli(100);
    var endedBeforeClosed = new ArrayList<Integer>();
    retrier.close(() -> endedBeforeClosed.add(results.size()));
    site.runMillis(255);
    assertThat(endedBeforeClosed).containsExactly(100);
    site.runMillis(20_000);
    assertThat(results).hasSize(100);
    assertThat(site.openStreams()).isZero();
  }

  @Test
  void closingWaitsForTheAnswerToAnAttemptThatANodeHolds() {
    site.decisionMillis = 480;
    call(5000);
    site.runMillis(20);
    retrier.close(() -> {});
    assertAllYesWithinMillis(500);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closingEndsNoCallWhileItsAttemptCanEnterTheLog(boolean connectionBreaks) {
    site.decisionMillis = 10_000;
    call(60_000);
    site.runMillis(20);
    if (connectionBreaks) {
      site.node(0).kill();
      site.elect(1);
      site.runMillis(20);
    }
    retrier.close(() -> {});
    site.runMillis(2005);

    assertThat(site.admitted).hasSize(1);
    assertThat(results).hasSize(1);
    assertThat(((Reply.Problem) results.get(0).reply()).code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(results.get(0).atNanos())
        .isGreaterThanOrEqualTo(site.admitted.get(0).deadlineNanos());
  }

  @Test
  void underRandomFaultsACallHasOneLiveAttemptAndNoneAfterItEnds() {
    site.decide = call -> random.nextInt(4) > 0 ? YES : new Reply.Problem(Code.UNAVAILABLE, "");
    for (int step = 0; step < 1000; step++) {
      FakeNode node = site.node(random.nextInt(3));
      switch (random.nextInt(8)) {
        case 0 -> node.kill();
        case 1 -> node.pause();
        case 2, 3 -> node.restart();
        case 4, 5 -> node.resume();
        default -> site.elect(random.nextInt(-1, 3));
      }
      call(random.nextLong(1, 3000));
      site.runMillis(random.nextInt(200));
    }
    site.nodes.forEach(FakeNode::resume);
    site.runMillis(3005);

    var liveUntilNanos = new HashMap<Call, Long>();
    for (Admitted attempt : site.admitted) {
      assertThat(attempt.atNanos()).isGreaterThan(liveUntilNanos.getOrDefault(attempt.call(), 0L));
      liveUntilNanos.put(attempt.call(), attempt.deadlineNanos());
    }
    assertThat(results).extracting(Result::call).hasSize(calls).doesNotHaveDuplicates();
    assertThat(results)
        .filteredOn(result -> !result.reply().equals(YES))
        .isNotEmpty()
        .allMatch(result -> result.atNanos() >= liveUntilNanos.getOrDefault(result.call(), 0L));
  }

  private void callEachMilli(int millis) {
    for (int i = 0; i < millis; i++) {
      call(10_000);
      site.runMillis(1);
    }
  }

  private void call(long timeoutMillis) {
    long startNanos = site.nanos();
    var call = Call.redeem("acme", "job-" + calls++, 1);
    retrier.call(
        call,
        startNanos + timeoutMillis * MS,
        reply ->
            results.add(new Result(call, reply, site.nanos(), (site.nanos() - startNanos) / MS)));
  }

  private void assertAllYesWithinMillis(long millis) {
    site.runMillis(millis);
    assertThat(results).extracting(Result::reply).hasSize(calls).containsOnly(YES);
    assertThat(results.stream().mapToLong(Result::waitMillis).max().orElseThrow())
        .isLessThanOrEqualTo(millis);
  }
}
