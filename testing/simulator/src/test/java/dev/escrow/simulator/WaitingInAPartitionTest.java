package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.bugs.KnownBug;
import dev.escrow.simulator.Story.Asked;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Machine;
import dev.escrow.world.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How long a call waits while some site is cut off, and what its caller is then told. */
class WaitingInAPartitionTest {
  /** The steward is iad. It is 121 ms from gru and back, and 236 ms from sin. */
  private Story story = new Story(3, "iad", "gru", "sin", "jnb");

  /** See journal/bug-cut-off-with-enough-in-reach.md. */
  @ParameterizedTest
  @ValueSource(strings = {"ord", "gru", "dub"})
  void aForwardedTopUpCanBeSpentAtAThirdSiteRightAfterItsYes(String seller) {
    List<String> inReach = List.of("ord", "gru", "dub", "fra");
    var story = new Story(1, "iad", "ord", "gru", "dub", "fra");
    story.isolate("iad");
    story.pass(3000);
    List<String> answers = new ArrayList<>();
    for (String forwarder : inReach) {
      for (String spender : inReach) {
        if (Stream.of(seller, forwarder, spender).distinct().count() == 3) {
          Call topUp = Call.purchase(ACCOUNT, story.mintedId(seller), 5000);
          story.ask(story.leader(forwarder), topUp.awaitingDecision()).gets("yes", 2000);
          Call job = Call.redeem(ACCOUNT, story.ownId(), 5000);
          answers.add(story.ask(story.leader(spender), job.awaitingDecision()).answer());
          story.pass(1000);
        }
      }
    }

    assertThat(answers).containsOnly("yes");
  }

  @Test
  void aStewardThatRepliesWithin150MsIsWaitedFor() {
    story = new Story(3, "iad", "gru", "jnb");
    cutOff("jnb");
    for (NodeRef node : leaderAndFollower("gru")) {
      story.ask(node, purchase()).gets("yes", 150);
    }
  }

  @Test
  void aCallerWhoAwaitsADecisionGetsAFarSitesYesOrRefusal() {
    addASiteNearTheSteward();
    cutOff("jnb");
    for (NodeRef node : leaderAndFollower("sin")) {
      story.ask(node, purchase()).gets("unavailable", 200);
      Asked bought = story.ask(node, purchase().awaitingDecision());
      bought.gets("yes", 300);
      assertThat(bought.replayed()).isFalse();
      Call tooMuch = Call.redeem(ACCOUNT, story.mintedId("iad"), 1000);
      story.ask(node, tooMuch.awaitingDecision()).gets("cut_off", 750);
    }
  }

  @ParameterizedTest
  @CsvSource({"jnb, iad", "jnb, gru", "iad, gru"})
  void aRefusalThatCameTooLateIsNotRepeatedAfterATopUpElsewhere(String away, String seller) {
    addASiteNearTheSteward();
    cutOff(away);
    String id = story.ownId();
    story.redeem("sin", id, 10).gets("unavailable", 200);
    story.pass(1000);
    // Without iad, the second witness of gru's sale is over 150 ms away.
    Call topUp = Call.purchase(ACCOUNT, story.mintedId(seller), 10).awaitingDecision();
    story.ask(story.leader(seller), topUp).gets("yes", away.equals("iad") ? 400 : 200);
    story.pass(250);

    assertThat(story.redeem("sin", id, 10).answer()).isNotEqualTo("cut_off");
    story.pass(700);
    story.redeem("sin", id, 10).gets("yes", 200);
  }

  @ParameterizedTest
  @CsvSource({"jnb", "iad"})
  void topUpsThatCannotCoverARequestDoNotCostItsRetryTheRefusal(String away) {
    cutOff(away);
    String id = story.ownId();
    story.redeem("sin", id, 100).gets("unavailable", 200);
    for (int i = 0; i < 10; i++) {
      story.buy("gru", story.mintedId("gru"), 1);
      story.pass(100);
    }

    story.redeem("sin", id, 100).gets("cut_off", 200);
  }

  /** See journal/bug-kept-refusal-after-a-top-up.md. */
  @Test
  void aKeptRefusalIsNotRepeatedRightAfterAFarTopUp() {
    cutOff("jnb");
    String id = story.ownId();
    story.redeem("sin", id, 10);
    story.pass(1200);
    story.buy("gru", story.mintedId("gru"), 10).answer();

    assertThat(story.redeem("sin", id, 10).answer()).isNotEqualTo("cut_off");
  }

  /** See journal/bug-cut-off-after-a-release.md. */
  @Test
  void aKeptRefusalIsNotRepeatedRightAfterAFarRelease() {
    var near = new Story(3, "dub", "fra", "syd", "jnb");
    near.isolate("jnb");
    near.pass(2000);
    Call order = Call.purchase(ACCOUNT, "order", 10).awaitingDecision();
    near.ask(near.leader("dub"), order).gets("yes", 2000);
    Call hold = Call.hold(ACCOUNT, "held", 10, 3_600).awaitingDecision();
    near.ask(near.leader("dub"), hold).gets("yes", 2000);
    near.redeem("syd", "job", 10);
    near.pass(1200);
    near.ask(near.leader("dub"), Call.release(ACCOUNT, "dub", "held")).gets("yes", 200);

    assertThat(near.redeem("syd", "job", 10).answer()).isNotEqualTo("cut_off");
  }

  /** The seller's witnesses are within 95 ms, so its yes would be 38 ms ahead of its news. */
  @ParameterizedTest
  @CsvSource({"fra", "dub"})
  void aKeptRefusalIsNotRepeatedRightAfterATopUpThatANearSiteHasWitnessed(String takenAt) {
    var near = new Story(3, "dub", "fra", "syd", "jnb", "iad");
    near.isolate("jnb");
    near.pass(2000);
    near.redeem("syd", "job", 10);
    near.pass(1200);
    near.buy(takenAt, near.mintedId("fra"), 10).gets("yes", 150);

    assertThat(near.redeem("syd", "job", 10).answer()).isNotEqualTo("cut_off");
  }

  /** See journal/bug-kept-refusal-after-a-top-up.md. */
  @Test
  void aKeptRefusalIsNotRepeatedWhenTheNewsOfATopUpIsDelayed() {
    cutOff("jnb");
    String id = story.ownId();
    story.redeem("sin", id, 10);
    story.pass(1200);
    story.delayOneWay("gru", "sin", 100);
    story.buy("gru", story.mintedId("gru"), 10).answer();

    assertThat(story.redeem("sin", id, 10).answer()).isNotEqualTo("cut_off");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 60, 150, 250})
  void underALastingDelayARetryIsRefusedInTimeButNotAfterATopUp(int millis) {
    addASiteNearTheSteward();
    cutOff("jnb");
    story.delayOneWay("gru", "sin", millis);
    story.pass(2000);
    for (int job = 0; job < 20; job++) {
      String id = story.ownId();
      story.redeem("sin", id, 10).gets("unavailable", 200);
      story.pass(1200 + job * 7);
      story.redeem("sin", id, 10).gets("cut_off", 150);
      story.redeem("sin", id, 10).gets("unavailable", 200);
      story.pass(1200);
      String order = story.mintedId("gru");
      if (!story.buy("gru", order, 10).answer().equals("yes")) {
        story.pass(350);
        story.buy("gru", order, 10).gets("yes", 50);
      }

      assertThat(story.redeem("sin", id, 10).onAStream().answer()).isNotEqualTo("cut_off");
      story.pass(1500);
      story.redeem("sin", id, 10).gets("yes", 200);
    }
  }

  @Test
  void aRefusalIsNotRepeatedWhileTheNewsOfATopUpIsLost() {
    addASiteNearTheSteward();
    cutOff("jnb");
    story.redeem("sin", "job", 10);
    story.pass(1200);
    Wires.Fault loss = story.cutOneWay("gru", "sin");
    Asked bought = story.buy("gru", story.mintedId("gru"), 10);
    story.pass(60);
    loss.heal();
    bought.gets("yes", 150);

    assertThat(story.redeem("sin", "job", 10).answer()).isNotEqualTo("cut_off");
  }

  @Test
  void aFarSitesRefusalReachesEveryRetryUntilATopUpThere() {
    cutOff("jnb");
    String id = story.mintedId("sin");
    for (NodeRef node : leaderAndFollower("gru")) {
      story.ask(node, Call.redeem(ACCOUNT, id, 10));
      story.pass(5000);
      story.ask(node, Call.redeem(ACCOUNT, id, 10)).gets("cut_off", 200);
    }
    story.delayOneWay("sin", "gru", 100);
    Call topUp = Call.purchase(ACCOUNT, story.mintedId("sin"), 10).awaitingDecision();
    story.ask(story.leader("sin"), topUp).gets("yes", 500);

    story.redeem("gru", id, 10).gets("unavailable", 200);
    story.pass(1000);
    story.redeem("sin", id, 10).gets("yes", 200);
  }

  /** See journal/bug-far-refusal-without-a-steward.md. */
  @Test
  @ExpectedToFail(
      value = "the far site must first borrow from other far sites",
      withExceptions = KnownBug.class)
  void aFarSitesRefusalReachesTheFirstRetryThoughTheStewardIsCutOff() {
    cutOff("iad");
    String id = story.mintedId("sin");
    story.redeem("gru", id, 10).answer();
    story.pass(500);

    assertThat(story.redeem("gru", id, 10).knownToBeUnavailable().answer()).isEqualTo("cut_off");
  }

  /** The machine wakes with both of its clocks behind, and what was sent meanwhile is lost. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeasedRefusalIsNotRepeatedAfterASuspensionAndATopUp(boolean packetsAreLost) {
    var small = new Story(1, "iad", "gru", "sin", "jnb", "ord");
    small.isolate("jnb");
    small.pass(2000);
    String id = small.mintedId("sin");
    small.redeem("gru", id, 10);
    small.pass(2000);
    small.redeem("gru", id, 10).gets("cut_off", 200);
    NodeRef sleeper = small.leader("gru");
    Machine machine = small.cluster.node(sleeper).machine();
    long suspendedNanos = small.world.nanos();
    machine.pause();
    Wires.Fault loss =
        small.world.wires().filter((_, to, _, _) -> packetsAreLost && to.site() == sleeper.site());
    Call topUp = Call.purchase(ACCOUNT, small.mintedId("sin"), 10).awaitingDecision();
    small.ask(small.leader("sin"), topUp, Duration.ofSeconds(4)).gets("yes", 4000);
    loss.heal();
    long sleptNanos = small.world.nanos() - suspendedNanos;
    machine.stepClock(-sleptNanos / 1_000_000);
    machine.resumeUnaware(sleptNanos);

    assertThat(small.ask(sleeper, Call.redeem(ACCOUNT, id, 10)).answer()).isNotEqualTo("cut_off");
  }

  @Test
  void aRefusalEndsWithATopUpThatTheStewardHeardOfLast() {
    cutOff("jnb");
    story.delayOneWay("gru", "iad", 500);
    story.pass(2000);
    Call topUp = Call.purchase(ACCOUNT, story.mintedId("gru"), 10).awaitingDecision();
    Asked bought = story.ask(story.leader("gru"), topUp);
    story.pass(250);
    String id = story.ownId();
    story.redeem("sin", id, 10).gets("unavailable", 200);
    bought.gets("yes", 1500);
    story.pass(1000);

    assertThat(story.redeem("sin", id, 10).answer()).isNotEqualTo("cut_off");
  }

  @Test
  void aRefusalEndsWithATopUpThatItsSellerCouldNotYetLend() {
    cutOff("iad");
    story.delayOneWay("gru", "jnb", 500);
    story.delayOneWay("sin", "gru", 100);
    story.pass(2000);
    Call topUp = Call.purchase(ACCOUNT, story.mintedId("gru"), 10).awaitingDecision();
    Asked bought = story.ask(story.leader("gru"), topUp);
    story.pass(250);
    String id = story.ownId();
    story.redeem("sin", id, 10).gets("unavailable", 200);
    bought.gets("yes", 1500);
    story.pass(1000);

    assertThat(story.redeem("sin", id, 10).answer()).isNotEqualTo("cut_off");
  }

  @Test
  void aKeptRefusalIsNotRepeatedRightAfterAnOperatorsCredit() {
    var near = new Story(1, "fra", "dub", "syd", "jnb", "sin");
    near.buy("sin", near.mintedId("sin"), 1000).gets("yes", 1000);
    near.cluster.site(4).getFirst().stop(true);
    near.pass(3000);
    var steward = requireNonNull(near.cluster.site(0).getFirst().running());
    steward.loop().execute(() -> steward.node().orders().fence("sin", false, _ -> {}));
    near.pass(15_000);
    long lost = near.ledger("fra").writtenOff(0).losses().getFirst().units();
    near.isolate("jnb");
    near.pass(2000);
    near.redeem("syd", "job", 1000 - lost + 1);
    near.pass(1200);
    List<Reply> replies = new ArrayList<>();
    steward.loop().execute(() -> steward.node().orders().credit(ACCOUNT, lost, replies::add));
    near.world.runUntil(() -> !replies.isEmpty(), Duration.ofSeconds(1));
    assertThat(replies).singleElement().isInstanceOf(Reply.Yes.class);

    assertThat(near.redeem("syd", "job", 1000 - lost + 1).answer()).isNotEqualTo("cut_off");
  }

  @Test
  void aFarSitesWordThatAnIdIsReusedReachesTheRetry() {
    String id = story.mintedId("sin");
    story.buy("sin", story.mintedId("sin"), 10).gets("yes", 500);
    story.redeem("sin", id, 1).gets("yes", 500);
    cutOff("jnb");
    story.redeem("iad", id, 2).gets("unavailable", 200);
    story.pass(500);

    story.redeem("iad", id, 2).gets("id_reused", 200);
  }

  @Test
  void aCallerWhoAwaitsADecisionGetsItAfterAHeal() {
    Wires.Fault cut = cutOff("iad");
    List<Asked> waiting =
        leaderAndFollower("gru").stream().map(node -> await(node, purchase(), 10)).toList();
    story.pass(3000);
    assertThat(waiting).noneMatch(Asked::isAnswered);
    cut.heal();

    waiting.forEach(asked -> asked.gets("yes", 4500));
  }

  @Test
  void aCallWhoseYesACutHeldBackIsAReplayOnlyIfAnotherCallWasCharged() {
    Call earlier = purchase();
    story.ask(story.leader("gru"), earlier).gets("yes", 500);
    List<Asked> only =
        leaderAndFollower("gru").stream().map(node -> await(node, purchase(), 30)).toList();
    Asked retry = await(story.follower("gru", 1), earlier, 30);
    story.pass(30);
    Wires.Fault loss = story.world.wires().filter((from, to, _, _) -> from.site() != to.site());
    story.pass(15_000);
    assertThat(only).noneMatch(Asked::isAnswered);
    loss.heal();

    only.forEach(asked -> asked.gets("yes", 17_000));
    assertThat(only).noneMatch(Asked::replayed);
    assertThat(retry.replayed()).isTrue();
  }

  @Test
  void aCallerWhoAwaitsADecisionIsKeptNoLongerThanItAsked() {
    cutOff("iad");
    for (NodeRef node : leaderAndFollower("gru")) {
      Asked asked = await(node, purchase(), 3);
      asked.gets("unavailable", 3010);
      assertThat(asked.tookMillis()).isGreaterThan(2700);
    }
  }

  @Test
  void nothingIsRetriedForACallerWhoHasHungUp() {
    story.buy("iad", story.mintedId("iad"), 100).answer();
    Wires.Fault cut = cutOff("iad");
    String id = story.mintedId("iad");
    Asked asked = await(story.follower("gru", 1), Call.redeem(ACCOUNT, id, 1), 60);
    story.pass(1000);
    asked.hangUp();
    asked.gets("unavailable", 1500);
    cut.heal();
    story.pass(3000);

    story.ask(story.leader("iad"), Call.lookup(ACCOUNT, id)).gets("not_found", 50);
  }

  @ParameterizedTest
  @CsvSource({"100", "10000"})
  void aCallWhoseCallerVanishedInALongWaitIsNotChargedAfterALookupFoundNothing(int healMillis) {
    story.buy("iad", story.mintedId("iad"), 100).answer();
    Wires.Fault cut = cutOff("iad");
    String id = story.mintedId("iad");
    Asked asked = await(story.follower("gru", 1), Call.redeem(ACCOUNT, id, 1), 60);
    story.pass(5000);
    asked.vanish();
    story.ask(story.leader("iad"), Call.lookup(ACCOUNT, id)).gets("not_found", 50);
    story.pass(healMillis);
    cut.heal();
    story.pass(5000);

    assertThat(asked.answer()).isEqualTo("unavailable");
    story.ask(story.leader("iad"), Call.lookup(ACCOUNT, id)).gets("not_found", 50);
  }

  @Test
  void aLongWaitOnAStreamOutlastsALookupOfItsId() {
    story.buy("iad", story.mintedId("iad"), 100).answer();
    Wires.Fault cut = cutOff("iad");
    String id = story.mintedId("iad");
    Asked asked = await(story.follower("gru", 1), Call.redeem(ACCOUNT, id, 1), 60);
    asked.onAStream();
    story.pass(5000);
    story.ask(story.leader("iad"), Call.lookup(ACCOUNT, id)).gets("not_found", 50);
    story.pass(15_000);
    cut.heal();

    asked.gets("yes", 22_000);
  }

  /** See journal/bug-long-waits-ended-early.md. */
  @Test
  void aPlainCallersLongWaitOutlastsLookupsOfOtherIds() {
    assertThat(waitOverHttpForASlowHolder(1, i -> "other" + i).answer()).isEqualTo("yes");
  }

  @Test
  void aPlainCallersLongWaitOutlastsAFloodOfOtherAccountsLookups() {
    assertThat(waitOverHttpForASlowHolder(2400, i -> "other" + i).answer()).isEqualTo("yes");
  }

  /** See journal/bug-a-flood-ends-a-wait.md. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aPlainCallersLongWaitOutlastsAFloodOfItsOwnAccount() {
    String answer = waitOverHttpForASlowHolder(2400, _ -> ACCOUNT).answer();

    assertThat(KnownBug.showsAs("unavailable", answer)).isEqualTo("yes");
  }

  /** The holder of the units is up, but commits nothing for 50 s. */
  private static Asked waitOverHttpForASlowHolder(
      int lookupsPer100Millis, IntFunction<String> accounts) {
    var slow = new Story(1, "iad", "gru", "sin");
    slow.buy("sin", slow.mintedId("sin"), 100).answer();
    slow.pass(1000);
    slow.cluster.setSyncDelay(slow.leader("sin"), 50_000_000_000L);
    NodeRef gru = slow.leader("gru");
    Call job = Call.redeem(ACCOUNT, slow.ownId(), 100).awaitingDecision();
    Asked asked = slow.ask(gru, job, Duration.ofSeconds(60));
    slow.pass(1000);
    slow.cluster.setSyncDelay(slow.leader("sin"), 0);
    while (!asked.isAnswered()) {
      for (int i = 0; i < lookupsPer100Millis; i++) {
        slow.ask(gru, Call.lookup(accounts.apply(i), slow.mintedId("gru")));
      }
      slow.pass(100);
    }
    return asked;
  }

  @Test
  void callersWhoAwaitADecisionCannotFillANode() {
    cutOff("iad");
    NodeRef node = story.leader("gru");
    List<Asked> waiting = story.everyMilli(5000, _ -> await(node, purchase(), 60));

    assertThat(waiting).filteredOn(asked -> !asked.isAnswered()).hasSize(4096);
  }

  @Test
  void oneAccountsCallersCannotKeepAnothersFromAwaitingADecision() {
    Wires.Fault cut = cutOff("iad");
    NodeRef node = story.leader("gru");
    var _ = story.everyMilli(5000, _ -> await(node, purchase(), 60));
    Asked other = await(node, Call.purchase("other", story.ownId(), 10), 10);
    story.pass(1000);
    cut.heal();

    other.gets("yes", 3000);
  }

  @Test
  void theDetailNamesTheSiteThatIsNeededAndWhatToDo() {
    cutOff("jnb");
    for (NodeRef node : leaderAndFollower("sin")) {
      assertThat(story.ask(node, purchase()).detail())
          .contains("site iad must decide", "same ID", "Prefer: wait");
      assertThat(story.ask(node, Call.redeem(ACCOUNT, story.ownId(), 1000)).detail())
          .contains("steward, site iad", "same ID", "Prefer: wait");
      assertThat(story.ask(node, Call.redeem(ACCOUNT, story.mintedId("jnb"), 1)).detail())
          .contains("site jnb must decide", "out of reach", "same ID");
      assertThat(story.ask(node, Call.lookup(ACCOUNT, "job")).detail())
          .contains("out of reach (jnb)");
    }
    assertThat(story.ask(story.leader("jnb"), purchase()).detail())
        .contains("site iad must decide", "out of reach", "minted IDs");
  }

  /** A top-up in a cut then has two witnesses that are not far. */
  private void addASiteNearTheSteward() {
    story = new Story(3, "iad", "gru", "sin", "jnb", "ord");
  }

  private Wires.Fault cutOff(String site) {
    Wires.Fault cut = story.isolate(site);
    story.pass(2000);
    return cut;
  }

  private List<NodeRef> leaderAndFollower(String site) {
    return List.of(story.leader(site), story.follower(site, 1));
  }

  private Call purchase() {
    return Call.purchase(ACCOUNT, story.ownId(), 10);
  }

  private Asked await(NodeRef node, Call call, int seconds) {
    return story.ask(node, call.awaitingDecision(), Duration.ofSeconds(seconds));
  }
}
