package dev.escrow.client.core;

import static dev.escrow.client.core.Dispatcher.ANY_NODE;
import static dev.escrow.client.core.FakeSite.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeSiteTest {
  private final FakeSite site = new FakeSite(20);
  private final Dispatcher dispatcher =
      new Dispatcher("iad", 20, site, site, new SplittableRandom(1));
  private final List<Integer> answeredBy = new ArrayList<>();

  LargeSiteTest() {
    site.decisionMillis = 8;
    site.runMillis(100);
  }

  @Test
  void callsGoThroughTheFrontsAndSpareTheLeader() {
    site.elect(18);
    site.runMillis(1100);
    callEachMilli(100);
    assertThat(answeredBy).hasSize(100).containsOnly(15, 16, 17, 19);
  }

  @Test
  void aFrontThatFreezesIsGivenOnlyAFewCalls() {
    site.node(17).pause();
    callEachMilli(1000);
    assertThat(answeredBy).hasSizeGreaterThan(990);
  }

  @Test
  void theNextFollowersStandInWhileTheFrontsAreDown() {
    site.nodes.subList(16, 20).forEach(FakeSite.FakeNode::kill);
    site.runMillis(5);
    callEachMilli(100);
    assertThat(answeredBy).hasSize(100).contains(12, 13, 14, 15);

    site.node(19).restart();
    site.runMillis(500);
    answeredBy.clear();
    callEachMilli(100);
    assertThat(answeredBy).containsOnly(13, 14, 15, 19);
  }

  @Test
  void callsMoveToTheFrontsThatTheLeaderNames() {
    callEachMilli(100);
    site.fronts = 1 << 2 | 1 << 5 | 1 << 7 | 1 << 11 | 1 << 19;
    callEachMilli(100);
    assertThat(answeredBy).hasSize(200);

    answeredBy.clear();
    callEachMilli(100);
    assertThat(answeredBy).containsOnly(2, 5, 7, 11, 19);
  }

  @Test
  void theLastFollowersStandInForNamedFrontsThatAreDownOrUnlisted() {
    site.node(5).kill();
    site.fronts = 1 << 2 | 1 << 5 | 1 << 7 | 1L << 40;
    site.runMillis(500);
    callEachMilli(100);
    assertThat(answeredBy).hasSize(100).containsOnly(2, 7, 18, 19);
  }

  @Test
  void aClientKeepsToOneFrontAndToItsPaceWhileAFrontAsksForAGap() {
    site.node(17).batchGapNanos = 10 * MS;
    callEachMilli(100);
    answeredBy.clear();
    site.batchSizes.clear();

    callEachMilli(200);

    assertThat(answeredBy).hasSize(200);
    assertThat(Set.copyOf(answeredBy)).hasSize(1);
    assertThat(site.batchSizes.stream().filter(size -> size > 0)).hasSizeBetween(19, 22);
  }

  @Test
  void aPacedClientLeavesItsFrontSoonAfterThatFreezes() {
    site.nodes.forEach(node -> node.batchGapNanos = 10 * MS);
    callEachMilli(100);
    site.node(answeredBy.get(answeredBy.size() - 1)).pause();
    answeredBy.clear();

    callEachMilli(1000);

    assertThat(answeredBy).hasSizeGreaterThan(950);
  }

  @Test
  void aFrontCannotMakeAClientWaitLongerThan25Millis() {
    site.node(17).batchGapNanos = Long.MAX_VALUE;
    callEachMilli(100);

    assertThat(dispatcher.batchGapNanos()).isEqualTo(25 * MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 17, 18, 19})
  void aRetryAvoidsTheFrontThatLeftItsCallUndecided(int faulty) {
    site.node(faulty).reachesLeader = false;
    var retrier = new Retrier(dispatcher, site, new SplittableRandom(1));
    List<Reply> replies = new ArrayList<>();
    retrier.call(Call.redeem("acme", "job", 1), site.nanos() + 10_000 * MS, replies::add);
    site.runMillis(300);
    assertThat(replies).containsExactly(FakeSite.YES);
  }

  @Test
  void aNodeThatGotOnePinnedCallIsSeldomProbedInADividedSite() {
    dispatcher.noteDivided();
    call(5, 100);
    site.runMillis(10_500);
    assertThat(answeredBy).containsExactly(5);
    assertThat(site.node(5).probes).isEqualTo(5);
    assertThat(site.node(19).probes).isGreaterThan(40);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 300, 600, 1900})
  void aPinnedCallKeepsItsTimeAtANodeThatIsSeldomProbed(int quietMillis) {
    dispatcher.noteDivided();
    call(5, 100);
    site.runMillis(quietMillis);
    long deadlineNanos = site.nanos() + 5_000 * MS; // A sixth is kept back for slewed clocks.
    call(5, 6_000);
    site.runMillis(20);
    assertThat(answeredBy).containsExactly(5, 5);
    assertThat(site.admitted.get(1).deadlineNanos())
        .isBetween(deadlineNanos - 50 * MS, deadlineNanos);
  }

  private void call(int pinnedTo, long timeoutMillis) {
    var listener =
        new AttemptListener() {
          @Override
          public void answered(int node, Reply reply) {
            answeredBy.add(node);
          }

          @Override
          public void unanswered(int node, Silence why) {}
        };
    dispatcher.attempt(
        Call.redeem("acme", "job", 1), pinnedTo, site.nanos() + timeoutMillis * MS, listener);
  }

  private void callEachMilli(int millis) {
    for (int i = 0; i < millis; i++) {
      call(ANY_NODE, 100);
      site.runMillis(1);
    }
    site.runMillis(20);
  }
}
