package dev.escrow.client.core;

import static dev.escrow.client.core.Dispatcher.ANY_NODE;
import static dev.escrow.client.core.FakeSite.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.Confirmation;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DispatcherTest {
  private final FakeSite site = new FakeSite(7);
  private final Dispatcher dispatcher =
      new Dispatcher("iad", 7, site, site, new SplittableRandom(1));
  private final List<String> outcomes = new ArrayList<>();

  @Test
  void goesStraightToTheLeaderOverFewStreams() {
    site.elect(3);
    site.runMillis(10);
    attempt(ANY_NODE, 100);
    site.runMillis(2);
    assertThat(outcomes).containsExactly("yes at 3");
    assertThat(site.openStreams()).isEqualTo(2);
  }

  @Test
  void findsTheLeaderInAShuffledListAndThenClosesSpareStreams() {
    site.nodes.forEach(node -> node.number = 6 - node.number);
    site.elect(2);
    site.runMillis(40_000);
    attempt(ANY_NODE, 100);
    site.runMillis(2);
    assertThat(outcomes).containsExactly("yes at 4");
    assertThat(site.openStreams()).isEqualTo(2);
  }

  @Test
  void usesAFollowerWhenTheLeaderIsNotListed() {
    site.elect(25);
    attempt(ANY_NODE, 100);
    site.runMillis(5);
    assertThat(outcomes).singleElement().asString().startsWith("yes");
  }

  @Test
  void findsTheOneNodeThatIsUp() {
    site.nodes.subList(1, 7).forEach(FakeSite.FakeNode::kill);
    attempt(ANY_NODE, 100);
    site.runMillis(50);
    assertThat(outcomes).containsExactly("yes at 0");
  }

  @Test
  void callsForEveryNodeDoNotEachWaitOutALongGap() {
    site.decisionMillis = 80;
    for (int i = 0; i < 100; i++) {
      attempt(ANY_NODE, 100);
      site.runMillis(10);
    }
    assertThat(dispatcher.batchGapNanos()).isEqualTo(8 * MS);
    for (int round = 0; round < 2; round++) {
      site.runMillis(100);
      outcomes.clear();
      for (int node = 0; node < 7; node++) {
        attempt(node, 100);
      }
    }
    site.runMillis(site.decisionMillis + 12);
    assertThat(outcomes).hasSize(7);
  }

  @Test
  void sendsALoneCallAtOnceAndABusyStreamInPacedBatches() {
    site.runMillis(100);
    attempt(ANY_NODE, 100);
    for (int i = 1; i <= 3000; i++) {
      site.schedule(i * 333L, () -> attempt(ANY_NODE, 100));
    }
    site.runMillis(5);
    assertThat(site.batchSizes).containsExactly(1, 1024, 1024, 952);
    assertThat(outcomes).hasSize(3001).containsOnly("yes at 0");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 130, 5000})
  void noAttemptEntersAfterItsDeadlineOnceAClockHasBeenSlewed(int millisLater) {
    for (int step = 0; step < 2000; step++) {
      site.runMillis(12);
      site.node(0).loseTime(MS);
    }
    site.runMillis(millisLater);
    site.node(0).pause();
    attempt(0, 300);
    site.runMillis(305);
    site.node(0).resume();
    site.runMillis(100);

    assertThat(site.batchSizes).containsExactly(1);
    assertThat(site.admitted).isEmpty();
  }

  @Test
  void noAttemptEntersAfterItsDeadlineWhileAClockIsBeingSlewed() {
    site.runMillis(100);
    attempt(0, 100);
    site.runMillis(2);
    site.node(0).pause();
    attempt(0, 1200);
    for (int step = 0; step < 101; step++) {
      site.runMillis(12);
      site.node(0).loseTime(MS);
    }
    site.node(0).resume();
    site.runMillis(100);

    assertThat(site.batchSizes).containsExactly(1, 1);
    assertThat(site.admitted).hasSize(1);
  }

  @Test
  void aCallIsDatedLittleBeyondTheLastReadingOfANodeThatWasSuspended() {
    site.runMillis(100);
    site.node(0).pause();
    site.runMillis(2000);
    site.node(0).loseTime(2000 * MS);
    site.node(0).resume();
    site.runMillis(500);
    attempt(0, 300);
    site.runMillis(5);

    assertThat(site.admitted.get(0).deadlineNanos() - site.nanos()).isLessThan(500 * MS);
  }

  @Test
  void anAttemptIsConfirmedOnlyUntilItIsGivenUp() {
    site.runMillis(100);
    site.node(0).pause();
    attempt(0, 300);
    site.runMillis(290);
    site.node(0).askAboutLastCall();
    site.runMillis(20);
    site.node(0).askAboutLastCall();

    assertThat(outcomes).containsExactly("TIMED_OUT at 0");
    assertThat(site.confirmations).map(Confirmation::getWaiting).containsExactly(true, false);
  }

  @Test
  void reachesAChosenNodeAsSoonAsItIsBack() {
    site.node(5).kill();
    for (int i = 0; i < 10; i++) {
      attempt(5, 400);
      site.runMillis(500);
    }
    attempt(5, 400);
    site.runMillis(50);
    site.node(5).restart();
    attempt(5, 400);
    site.runMillis(50);
    assertThat(outcomes).last().isEqualTo("yes at 5");
  }

  @Test
  void holdsAttemptsThroughAnElection() {
    site.runMillis(100);
    site.node(0).kill();
    site.runMillis(2);
    attempt(ANY_NODE, 2000);
    site.runMillis(300);
    assertThat(site.batchSizes).isEmpty();

    site.elect(6);
    site.runMillis(30);
    assertThat(outcomes).containsExactly("yes at 6");
  }

  @Test
  void letsANodeSayUnavailableWhenNoElectionEnds() {
    site.elect(-1);
    attempt(ANY_NODE, 2000);
    site.runMillis(1100);
    assertThat(outcomes).singleElement().asString().startsWith("unavailable");
  }

  @Test
  void tellsTheWaysOfGettingNoAnswerApart() {
    site.node(3).kill();
    for (int node : List.of(1, 2, 3)) {
      attempt(node, 100);
    }
    site.runMillis(50);
    site.node(1).pause();
    site.node(2).pause();
    attempt(1, 100);
    attempt(2, 100);
    site.runMillis(10);
    site.node(2).kill();
    site.runMillis(100);
    assertThat(outcomes)
        .containsExactlyInAnyOrder(
            "yes at 1", "yes at 2", "NOT_SENT at 3", "BROKEN at 2", "TIMED_OUT at 1");
  }

  @Test
  void aNodeThatWakesAfterTheDeadlineDoesNotAdmitTheAttempt() {
    site.runMillis(100);
    site.node(0).pause();
    attempt(0, 100);
    site.runMillis(103);
    assertThat(outcomes).containsExactly("TIMED_OUT at 0");

    site.node(0).resume();
    site.runMillis(10);
    assertThat(site.admitted).isEmpty();
    assertThat(outcomes).hasSize(1);
  }

  /** A fifth of the time between two probes, in which a time service may have slewed a clock. */
  @Test
  void anIdleHourTakesFromDeadlinesOnlyWhatClocksMayHaveDrifted() {
    site.runMillis(3_600_000);
    long deadlineNanos = site.nanos() + 100 * MS;
    attempt(ANY_NODE, 100);
    site.runMillis(2);
    assertThat(site.admitted.get(0).deadlineNanos())
        .isBetween(deadlineNanos - 46 * MS, deadlineNanos);
  }

  @Test
  void aShortTimeoutIsEnoughOnAnIdleStream() {
    site.runMillis(1000);
    for (int quietMillis = 50; quietMillis <= 250; quietMillis += 10) {
      attempt(ANY_NODE, 20);
      site.runMillis(quietMillis);
    }
    assertThat(outcomes).containsOnly("yes at 0");
  }

  @Test
  void aSlowAttemptIsStillAnsweredAfterManyQuickOnes() {
    site.runMillis(100);
    attempt(1, 100);
    site.runMillis(10);
    site.node(1).pause();
    attempt(1, 1000);
    for (int i = 0; i < 50_000; i++) {
      attempt(0, 100);
    }
    site.runMillis(500);
    site.node(1).resume();
    site.runMillis(5);
    assertThat(outcomes).hasSize(50_002).last().isEqualTo("yes at 1");
  }

  @Test
  void writesNothingToACongestedStream() {
    site.runMillis(100);
    site.node(0).congested = true;
    attempt(ANY_NODE, 50);
    attempt(ANY_NODE, 500);
    site.runMillis(100);
    site.node(0).congested = false;
    site.runMillis(30);
    assertThat(outcomes).containsExactly("NOT_SENT at 0", "yes at 0");
  }

  @Test
  void aWrongTokenIsAnAnswer() {
    site.nodes.forEach(node -> node.turnsAway = new Reply.Problem(Code.UNAUTHENTICATED, "who?"));
    attempt(ANY_NODE, 1000);
    site.runMillis(5);
    assertThat(outcomes).singleElement().asString().startsWith("unauthenticated");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void oneNodeThatLacksTheKeyDoesNotSpeakForItsSite(int stale) {
    site.node(stale).turnsAway = new Reply.Problem(Code.UNAUTHENTICATED, "who?");
    List<FakeSite.FakeNode> others = new ArrayList<>(site.nodes);
    others.remove(stale);
    others.forEach(FakeSite.FakeNode::pause); // They are slow to shake hands.
    attempt(ANY_NODE, 2000);
    site.runMillis(300);
    others.forEach(FakeSite.FakeNode::resume);
    site.runMillis(1500);
    assertThat(outcomes).singleElement().asString().startsWith("yes");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void oneNodeThatLacksTheKeyDoesNotSpeakForItsSiteAsAnOutageEnds(int stale) {
    site.nodes.forEach(FakeSite.FakeNode::kill);
    attempt(ANY_NODE, 10_000);
    site.runMillis(2500);
    site.nodes.forEach(FakeSite.FakeNode::restart);
    site.node(stale).turnsAway = new Reply.Problem(Code.UNAUTHENTICATED, "who?");
    List<FakeSite.FakeNode> others = new ArrayList<>(site.nodes);
    others.remove(stale);
    others.forEach(FakeSite.FakeNode::pause); // They are slow to shake hands.
    site.runMillis(600);
    others.forEach(FakeSite.FakeNode::resume);
    site.runMillis(1500);
    assertThat(outcomes).singleElement().asString().startsWith("yes");
  }

  @Test
  void oneNodeThatLacksTheKeyDoesNotSpeakForItsSiteJustAfterTheOthersReturn() {
    for (int downMillis = 2000; downMillis < 2500; downMillis += 25) {
      site.nodes.forEach(FakeSite.FakeNode::kill);
      site.node(1).turnsAway = new Reply.Problem(Code.UNAUTHENTICATED, "who?");
      site.runMillis(downMillis);
      site.nodes.stream().filter(node -> node.number != 1).forEach(FakeSite.FakeNode::restart);
      List<FakeSite.FakeNode> others = new ArrayList<>(site.nodes);
      others.remove(1);
      others.forEach(FakeSite.FakeNode::pause); // They are slow to shake hands.
      attempt(ANY_NODE, 10_000);
      site.runMillis(450);
      others.forEach(FakeSite.FakeNode::resume);
      site.runMillis(1500);
    }
    assertThat(outcomes).hasSize(20).allMatch(outcome -> outcome.startsWith("yes"));
  }

  @Test
  void aWrongTokenIsAnAnswerFromTheOnlyNodeThatIsBackAfterAnOutage() {
    site.nodes.forEach(FakeSite.FakeNode::kill);
    attempt(ANY_NODE, 10_000);
    site.runMillis(2500);
    site.node(1).turnsAway = new Reply.Problem(Code.UNAUTHENTICATED, "who?");
    site.runMillis(1500);
    assertThat(outcomes).singleElement().asString().startsWith("unauthenticated");
  }

  @Test
  void aWrongTokenIsAnAnswerFromTheOnlyNodeThatIsUp() {
    site.nodes.forEach(FakeSite.FakeNode::kill);
    site.node(1).turnsAway = new Reply.Problem(Code.UNAUTHENTICATED, "who?");
    attempt(ANY_NODE, 1000);
    site.runMillis(100);
    assertThat(outcomes).singleElement().asString().startsWith("unauthenticated");
  }

  @Test
  void sendsNothingToAnotherSitesNodes() {
    site.nodes.forEach(node -> node.site = "fra");
    attempt(ANY_NODE, 1000);
    site.runMillis(5);
    assertThat(outcomes).singleElement().asString().startsWith("invalid");
    assertThat(site.admitted).isEmpty();
  }

  private void attempt(int node, long timeoutMillis) {
    dispatcher.attempt(
        Call.redeem("acme", "job-1", 1),
        node,
        site.nanos() + timeoutMillis * MS,
        new AttemptListener() {
          @Override
          public void answered(int used, Reply reply) {
            String what = reply instanceof Reply.Problem problem ? problem.code().text() : "yes";
            outcomes.add(what + " at " + used);
          }

          @Override
          public void unanswered(int used, Silence why) {
            outcomes.add(why + " at " + used);
          }
        });
  }
}
