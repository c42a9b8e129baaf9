package dev.escrow.simulator;

import static dev.escrow.ledger.model.Topology.DEFAULT_RETENTION_SECONDS;
import static dev.escrow.node.Node.Settings.DEFAULT;
import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.bugs.KnownBug;
import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Placement;
import dev.escrow.node.Node;
import dev.escrow.simulator.Story.Asked;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Wires;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What {@code testing/blackbox/run} found on real processes, retold in virtual time. */
class FoundByTheCheckTest {
  @Test
  void aFreezeWaitsForASiteThatIsOnlySlowToReach() {
    var story = new Story(1, "fra", "iad", "sin");
    for (String other : List.of("fra", "iad")) {
      story.delayOneWay(other, "sin", 450);
      story.delayOneWay("sin", other, 450);
    }
    story.pass(10_000);

    Call freeze = Call.freeze(ACCOUNT).awaitingDecision();
    Asked asked = story.ask(story.leader("iad"), freeze, Duration.ofSeconds(10));

    assertThat(asked.reply()).extracting("complete").isEqualTo(true);
  }

  @Test
  @ExpectedToFail(value = "The freeze takes 2.3 s", withExceptions = KnownBug.class)
  void aRefundOrAFreezeIsAnsweredInTwoSecondsWhileALinkFlaps() {
    var story = new Story(1, "fra", "iad", "sin");
    story.buy("fra", story.ownId(), 900).answer();
    String id = story.ownId();
    story.redeem("iad", id, 10).answer();

    Wires.Fault cut = story.isolate("iad");
    story.pass(20);
    List<Asked> asked =
        Stream.of(Call.refund(ACCOUNT, id, 5), Call.freeze(ACCOUNT))
            .map(call -> story.ask(story.leader("iad"), call, Duration.ofSeconds(10)))
            .toList();
    for (int flap = 0; flap < 4; flap++) {
      story.pass(800);
      cut.heal();
      story.pass(400);
      cut = story.isolate("iad");
    }
    cut.heal();

    assertThat(asked).map(Asked::answer).isSubsetOf("yes", "unavailable");
    assertThat(asked.getFirst().tookMillis()).isLessThan(2_000);
    KnownBug.showsUpTo(500, Math.max(0, asked.getLast().tookMillis() - 1_999), "ms too late");
  }

  @Test
  void anOnlyAttemptThatWasCommittingWhenItsLeaderDiedIsNotCalledAReplay() {
    var story = new Story(3, "iad");
    story.buy("iad", story.ownId(), 1000).answer();
    NodeRef follower = story.follower("iad", 1);
    List<Asked> asked = story.everyMilli(50, _ -> redeemOne(story, follower, story.ownId()));
    story.cutPower(story.leader("iad"));

    assertThat(asked).noneMatch(Asked::replayed);
  }

  @Test
  void anAttemptThatWasCommittingWhenItsLeaderDiedGetsItsOwnYes() {
    var story = new Story(3, "iad");
    story.buy("iad", story.ownId(), 1000).answer();
    NodeRef follower = story.follower("iad", 1);
    List<Asked> asked = story.everyMilli(50, _ -> redeemOne(story, follower, story.ownId()));
    story.cutPower(story.leader("iad"));

    asked.forEach(call -> call.gets("yes", 1000));
    assertThat(asked).noneMatch(Asked::replayed);
  }

  @Test
  void aRequestThatIsParkedWhenItsLeaderDiesGetsItsOwnYes() {
    var story = new Story(3, "iad", "ord");
    story.buy("iad", story.ownId(), 1).answer();
    Asked parked = redeemOne(story, story.follower("ord", 1), story.ownId());
    story.pass(15);
    story.cutPower(story.leader("ord"));

    parked.gets("yes", 500);
    assertThat(parked.replayed()).isFalse();
  }

  /** An election and a far steward do not both fit in 500 ms, so this one may need a retry. */
  @Test
  void aRequestThatIsParkedFarFromItsStewardWhenItsLeaderDiesIsChargedOnce() {
    var story = new Story(3, "iad", "syd");
    story.buy("iad", story.ownId(), 1).answer();
    NodeRef asker = story.follower("syd", 1);
    String id = story.ownId();
    Asked parked = redeemOne(story, asker, id);
    story.pass(50);
    story.cutPower(story.leader("syd"));

    assertThat(parked.answer()).isIn("yes", "unavailable");
    assertThat(parked.replayed()).isFalse();
    redeemOne(story, asker, id).gets("yes", 1500 - parked.tookMillis());
    redeemOne(story, asker, story.ownId()).gets("insufficient", 500);
  }

  @Test
  void theLoserOfARaceIsNotToldInsufficientWhenACutStopsTheWinner() {
    var story = new Story(3, "iad", "syd", "ord");
    story.buy("iad", story.ownId(), 100).answer();
    Asked winner = story.redeem("syd", story.ownId(), 100);
    story.pass(70);
    story.isolate("syd");
    story.pass(50);
    String id = story.ownId();

    Asked tooMuch = story.redeem("ord", story.ownId(), 101);
    story.redeem("ord", id, 100).gets("unavailable", 260);
    tooMuch.gets("unavailable", 200); // No barrier can pass syd, which may have sold more.
    story.pass(1000);
    story.redeem("ord", id, 100).gets("cut_off", 200);
    assertThat(winner.answer()).isEqualTo("unavailable");
  }

  @Test
  void theLoserOfARaceHearsInTimeFromAnyDistance() {
    for (String loser : List.of("ord", "fra", "jnb")) {
      var settings = new Node.Settings(new NoLoans(), DEFAULT.log(), DEFAULT.store());
      var pooled = new Story(_ -> {}, settings, DEFAULT_RETENTION_SECONDS, 3, "iad", "sin", loser);
      winnerOfARaceForAPurchase(pooled, loser).gets("yes", 300);
    }
  }

  @Test
  void bothRacersHearInTimeThoughThePurchaseIsJustBeingSpread() {
    for (String loser : List.of("ord", "fra", "jnb")) {
      winnerOfARaceForAPurchase(new Story(3, "iad", "sin", loser), loser).gets("yes", 350);
    }
  }

  private static Asked winnerOfARaceForAPurchase(Story story, String loser) {
    story.buy("iad", story.ownId(), 100).answer();
    Asked winner = story.redeem("sin", story.ownId(), 100);
    story.pass(130);
    story.redeem(loser, story.ownId(), 100).gets("insufficient", 400);
    return winner;
  }

  /** Leaves all rights in the pool. */
  private static final class NoLoans implements Placement {
    @Override
    public int notes(int sites) {
      return 0;
    }

    @Override
    public boolean worthReporting(long held, long spent, long requests) {
      return true;
    }

    @Override
    public long gift(long held, long wanted) {
      return wanted;
    }

    @Override
    public void place(Book book) {}
  }

  @Test
  void wheneverACutCatchesFarRacersEitherOneWinsOrNeitherIsCalledInsufficient() {
    for (int cutMillis = 0; cutMillis <= 500; cutMillis += 20) {
      var story = new Story(3, "iad", "sin", "jnb", "gru");
      story.buy("iad", story.ownId(), 100).answer();
      story.pass(3000);
      String id = story.ownId();
      Asked winner = story.redeem("sin", id, 100);
      Asked loser = story.redeem("jnb", story.ownId(), 100);
      story.pass(cutMillis);
      Wires.Fault cut = story.isolate("sin");
      story.pass(2000);
      Asked retry = story.redeem("sin", id, 100);
      story.pass(1000);
      cut.heal();
      story.pass(2000);

      assertThat(List.of(winner.tookMillis(), loser.tookMillis())).allMatch(took -> took <= 500);
      if (loser.answer().equals("insufficient")) {
        assertThat(retry.answer()).isNotEqualTo("cut_off");
        assertThat(story.redeem("sin", id, 100).replayed()).isTrue();
      }
    }
  }

  @Test
  void anIdThatWasToldCutOffWorksAfterATopUp() {
    for (String asker : List.of("iad", "fra")) {
      var story = new Story(3, "iad", "fra", "sin");
      story.buy("iad", story.ownId(), 60).answer();
      story.pass(5000);
      story.isolate("sin");
      story.pass(2000);
      story.redeem("fra", story.mintedId("fra"), 1).answer();
      String id = story.mintedId("iad");
      assertThat(story.redeem(asker, id, 43).answer()).isNotEqualTo("yes");
      story.pass(300);
      story.buy("iad", story.ownId(), 60).answer();

      story.redeem(asker, id, 43).gets("yes", 200);
    }
  }

  @Test
  void aSiteThatLosesItsMajorityRoundALiveLeaderIsSoonSilentAndThenCutOff() {
    var story = new Story(4, "iad", "sin");
    List.of(story.follower("iad", 1), story.follower("iad", 2))
        .forEach(node -> story.cluster.setPaused(node, true));
    story.pass(118); // The last packet has now crossed.
    NodeRef far = story.follower("sin", 1);
    List<Asked> early = story.everyMilli(882, _ -> redeemOne(story, far, story.ownId()));
    List<Asked> later = story.everyMilli(2000, _ -> redeemOne(story, far, story.ownId()));

    early.forEach(asked -> assertThat(asked.tookMillis()).isLessThanOrEqualTo(200));
    later.forEach(asked -> asked.gets("cut_off", 200));
  }

  @Test
  void anElectionIsNotTakenForACut() {
    var story = new Story(4, "iad", "sin");
    NodeRef far = story.follower("sin", 1);
    story.cutPower(story.leader("iad"));
    List<Asked> asked = story.everyMilli(2000, _ -> redeemOne(story, far, story.ownId()));

    assertThat(asked).extracting(Asked::answer).doesNotContain("cut_off");
  }

  @Test
  void aForwardedCallIsSentAgainIfItOrItsAnswerIsLost() {
    for (String loser : List.of("fra", "iad")) {
      var story = new Story(3, "iad", "fra");
      story.buy("iad", story.ownId(), 1000).answer();
      story.world.schedule(
          loser.equals("iad") ? 40_000_000 : 0, () -> story.losePackets(loser, 25));
      story.pass(1);
      Asked forwarded = story.redeem("fra", story.mintedId("iad"), 1);

      forwarded.gets("yes", 500);
      assertThat(forwarded.replayed()).isFalse();
    }
  }

  @Test
  void aHandOverAtEitherEndCostsAForwardedCallNothing() {
    for (String site : List.of("fra", "sin")) {
      var story = new Story(3, "iad", "fra", "sin");
      story.buy("iad", story.ownId(), 1000).answer();
      NodeRef asker = story.follower("fra", 1);
      story.world.schedule(400_000_000, () -> story.handOver(site));
      NodeRef leader = story.leader(site);
      List<Asked> asked =
          story.everyMilli(800, _ -> redeemOne(story, asker, story.mintedId("sin")));

      assertThat(story.leader(site)).isNotEqualTo(leader);
      asked.forEach(call -> call.gets("yes", 500));
      assertThat(asked).noneMatch(Asked::replayed);
    }
  }

  @Test
  void twinsThatWaitThroughAHandOverAreBothToldYes() {
    var story = new Story(3, "iad", "fra", "sin");
    String id = story.mintedId("sin");
    Asked first = story.ask(story.follower("sin", 1), Call.purchase(ACCOUNT, id, 1));
    Asked twin = story.buy("fra", id, 1);
    story.pass(120);
    story.handOver("sin");

    first.gets("yes", 500);
    twin.gets("yes", 500);
    assertThat(List.of(first.replayed(), twin.replayed())).containsExactly(false, true);
  }

  @Test
  void aForwardedCallIsNotRefusedTwiceOverForAHandOverAtItsOwnSite() {
    var story = new Story(3, "iad", "fra", "sin");
    Asked asked = redeemOne(story, story.follower("fra", 1), story.mintedId("sin"));
    story.pass(60);
    story.handOver("fra");
    asked.gets("insufficient", 500 + 168);
  }

  @Test
  void aTrueRetryThatMeetsAHandOverIsReplayed() {
    for (String site : List.of("fra", "sin")) {
      for (String decider : List.of("fra", "sin")) {
        var story = new Story(3, "iad", "fra", "sin");
        story.buy("iad", story.ownId(), 1000).answer();
        NodeRef asker = story.follower("fra", 1);
        List<String> ids = Stream.generate(() -> story.mintedId(decider)).limit(800).toList();
        ids.forEach(id -> redeemOne(story, asker, id));
        story.pass(2000);
        story.world.schedule(400_000_000, () -> story.handOver(site));
        Iterator<String> retries = ids.iterator();
        List<Asked> asked = story.everyMilli(800, _ -> redeemOne(story, asker, retries.next()));

        asked.forEach(call -> call.gets("yes", 500));
        assertThat(asked).allMatch(Asked::replayed);
      }
    }
  }

  @Test
  void aCutOffSiteThatChangesLeaderSaysCutOffWithinASecond() {
    for (long intoTheCutMillis : List.of(0L, 100L, 400L, 2000L)) {
      var story = new Story(3, "iad", "fra", "sin");
      story.isolate("sin");
      story.pass(intoTheCutMillis);
      NodeRef survivor = story.follower("sin", 1);
      story.cutPower(story.leader("sin"));
      story.pass(1000);

      redeemOne(story, survivor, story.ownId()).gets("cut_off", 200);
    }
  }

  private static Asked redeemOne(Story story, NodeRef at, String id) {
    return story.ask(at, Call.redeem(ACCOUNT, id, 1));
  }
}
