package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Network.Channel;
import dev.escrow.raft.model.ReplicatedLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 20})
  void aSiteThatLosesPowerKeepsEveryEntry(int size) {
    Site site = Site.running(size, size);
    for (int round = 0; round < 3; round++) {
      site.awaitEntries(400);
      site.losePower(site.founders);
      site.start(site.founders);
      site.awaitRecovery();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 20})
  void halfOfAnEvenSiteIsNotAMajority(int size) {
    Site site = Site.running(1, size);
    List<Integer> half = site.followers().subList(0, size / 2);
    half.forEach(node -> site.machine(node).pause());
    site.assertStalled();

    site.machine(half.getFirst()).resume();
    site.awaitEntries(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void aKilledLeaderIsReplacedWithinHalfASecond(int size) {
    Site site = Site.running(2, size);
    List<Long> outagesMillis = new ArrayList<>();
    for (int kill = 0; kill < 31; kill++) {
      int leader = site.leader();
      site.machine(leader).killSilently();
      outagesMillis.add(site.awaitEntries(3));
      site.machine(leader).start();
      site.awaitRecovery();
    }
    Collections.sort(outagesMillis);
    assertThat(outagesMillis.get(15)).isLessThan(400);
    assertThat(outagesMillis.getLast()).isLessThan(1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  @Tag("long")
  void nodesThatMissTheirLeaderAtOnceDoNotSplitTheVote(int size) {
    for (int seed = 0; seed < 100; seed++) {
      Site site = Site.running(seed, size);
      site.world.wires().degrade((_, _) -> true, 2_000_000, 0);
      long term = site.log(site.leader()).term();
      site.machine(site.leader()).killSilently();
      site.awaitEntries(3);
      assertThat(site.log(site.leader()).term()).as("seed %d", seed).isEqualTo(term + 1);
    }
  }

  @Test
  void anElectionOnSlowDisksIsGivenTimeToFinish() {
    Site site = Site.running(15, 5);
    site.founders.forEach(node -> site.disk(node).slowDown(300_000_000));
    site.runMillis(1000);
    long term = site.log(site.leader()).term();
    site.machine(site.leader()).killSilently();
    site.awaitMillis("there is a leader", () -> site.leader() != ReplicatedLog.NOBODY);
    assertThat(site.log(site.leader()).term()).isEqualTo(term + 1);
  }

  @Test
  void aLeaderThatDiesJustAfterItsElectionIsReplacedAsSoonAsAnyOther() {
    Site site = Site.running(11, 9);
    for (int kill = 0; kill < 4; kill++) {
      site.machine(site.leader()).losePower();
      assertThat(site.awaitEntries(3)).isLessThan(500);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void anOverworkedLeaderKeepsItsPlace(int size) {
    Site site = Site.running(12, size);
    int leader = site.leader();
    long term = site.log(leader).term();
    int deaf = site.followers().getFirst();
    site.world
        .wires()
        .filter((_, to, channel, _) -> to.number() == deaf && channel == Channel.PULSE);
    for (int stall = 0; stall < 10; stall++) {
      site.machine(leader).overwork(800_000_000);
      site.runMillis(900);
    }
    assertThat(site.leader()).isEqualTo(leader);
    assertThat(site.log(leader).term()).isEqualTo(term);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void followersThatAllStallAtOnceKeepTheirLeader(int size) {
    Site site = Site.running(12, size);
    long term = site.log(site.leader()).term();
    for (int stall = 0; stall < 5; stall++) {
      site.followers().forEach(node -> site.machine(node).overwork(800_000_000));
      site.runMillis(800);
      assertThat(site.awaitEntries(3)).isLessThan(200);
    }
    assertThat(site.log(site.leader()).term()).isEqualTo(term);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void aLeaderThatCanSendButNotHearIsReplacedWithinASecond(int size) {
    Site site = Site.running(12, size);
    int leader = site.leader();
    site.dropping((_, to) -> to == leader);
    site.runMillis(10);
    assertThat(site.awaitEntries(3)).isLessThan(990);
  }

  @Test
  void aMajorityThatReturnsToASilentLeaderCommitsWithinHalfASecond() {
    for (int awayMillis = 400; awayMillis < 2_000; awayMillis += 150) {
      Site site = Site.running(awayMillis, 3);
      List<Integer> followers = site.followers();
      site.machine(followers.getFirst()).killSilently();
      var away =
          site.dropping(
              (from, to) -> from.equals(followers.getLast()) || to.equals(followers.getLast()));
      site.runMillis(awayMillis);
      away.heal();
      assertThat(site.awaitEntries(3)).as("after %d ms", awayMillis).isLessThan(500);
    }
  }

  @Test
  void aSiteThatKeepsReplacingLiveLeadersLearnsToWaitAndLaterForgets() {
    Site site = Site.running(12, 5);
    long term = site.log(site.leader()).term();

    for (int stall = 0; stall < 6; stall++) {
      var leader = site.machine(site.leader());
      leader.pause();
      site.runMillis(700);
      leader.resume();
      site.runMillis(300);
    }

    assertThat(site.log(site.leader()).term()).isEqualTo(term + 2);
    site.runMillis(20_000);
    site.machine(site.leader()).losePower();
    assertThat(site.awaitEntries(3)).isLessThan(500);
  }

  @Test
  void leadersThatWereTrulyOutOfReachCostNoPatience() {
    Site site = Site.running(12, 5);
    for (int fault = 0; fault < 4; fault++) {
      int leader = site.leader();
      var unplugged = site.world.wires().unplug(node -> node.number() == leader);
      site.runMillis(1_000);
      unplugged.heal();
      site.runMillis(500);
    }

    site.machine(site.leader()).losePower();

    assertThat(site.awaitEntries(3)).isLessThan(500);
  }

  @ParameterizedTest
  @CsvSource({"600, 1000", "720, 1000", "800, 500", "1500, 500", "5000, 500"})
  void noRunOfPausesMakesAFailoverLate(int pauseMillis, int failoverMillis) {
    Site site = Site.running(12, 5);
    for (int fault = 0; fault < 5; fault++) {
      var leader = site.machine(site.leader());
      leader.pause();
      site.runMillis(pauseMillis);
      leader.resume();
      site.runMillis(1_000);
    }

    site.machine(site.leader()).losePower();

    assertThat(site.awaitEntries(3)).isLessThan(failoverMillis);
  }

  @Test
  void aLeaderThatMissesItsFollowersReportsAsksOnlyAFewAtATime() {
    Site site = Site.running(12, 60);
    int leader = site.leader();
    var sent = new AtomicInteger();
    site.world.wires().filter((_, to, _, _) -> to.number() == leader);
    site.world
        .wires()
        .filter((from, _, _, _) -> from.number() == leader && sent.incrementAndGet() < 0);

    site.runMillis(250);

    assertThat(sent).as("in ten ticks").hasValueLessThan(200);
  }

  @Test
  void aLeaderWhoseLoopHangsIsReplacedInSpiteOfItsPulse() {
    Site site = Site.running(13, 3);
    site.machine(site.leader()).overwork(10_000_000_000L);
    assertThat(site.awaitEntries(3)).isLessThan(1200);
  }

  @Test
  void aFollowerThatWakesDoesNotDisturbTheLeader() {
    Site site = Site.running(3, 3);
    long term = site.log(site.leader()).term();
    int follower = site.followers().getFirst();
    site.machine(follower).pause();
    site.runMillis(5000);
    site.machine(follower).resume();
    site.awaitRecovery();
    assertThat(site.log(site.leader()).term()).isEqualTo(term);
  }

  @Test
  void aStallOfTheWholeSiteChangesNoLeader() {
    Site site = Site.running(4, 5);
    long term = site.log(site.leader()).term();
    site.founders.forEach(node -> site.machine(node).pause());
    site.runMillis(2000);
    site.founders.forEach(node -> site.machine(node).resume());
    site.runMillis(2000);
    assertThat(site.log(site.leader()).term()).isEqualTo(term);
  }

  @Test
  void aLeaderCutFromItsSiteGivesUpAndLosesItsLastEntries() {
    Site site = Site.running(5, 3);
    int leader = site.leader();
    var cut = site.unplug(Set.of(leader));
    site.runMillis(1000);
    assertThat(site.log(leader).leads()).isFalse();
    assertThat(site.leader()).isNotNegative();
    cut.heal();
    site.awaitRecovery();
  }

  @Test
  void aNodeThatIsStillStartingDoesNotBackItsLeader() {
    Site site = Site.running(14, 3);
    site.awaitEntries(1000);
    int leader = site.leader();
    site.world.wires().filter((_, _, channel, _) -> channel == Channel.CATCH_UP);
    site.wipeAndRestart(site.followers().getFirst());
    site.runMillis(500);
    site.machine(site.followers().getLast()).killSilently();
    site.runMillis(200);
    assertThat(site.log(leader).backed()).isFalse();
  }

  @Test
  void aLeaderWithASlowDiskHandsOverWellWithinASecond() {
    Site site = Site.running(6, 3);
    int slow = site.leader();
    site.disk(slow).slowDown(50_000_000);
    site.runMillis(750);
    assertThat(site.leader()).isNotNegative().isNotEqualTo(slow);
  }

  @Test
  void aSiteOfSlowDisksElectsALeaderAndKeepsIt() {
    Site site = Site.running(7, 5);
    site.founders.forEach(node -> site.disk(node).slowDown(300_000_000));
    site.machine(site.leader()).killSilently();
    site.awaitEntries(5);
    long term = site.log(site.leader()).term();
    site.runMillis(10_000);
    assertThat(site.log(site.leader()).term()).isEqualTo(term);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void aRollingRestartCostsOnlyMilliseconds(int size) {
    Site site = Site.running(8, size);
    for (int restart = 0; restart < 5; restart++) {
      int leader = site.leader();
      var done = new AtomicBoolean();
      site.log(leader).handOver(() -> done.set(true));
      long outageMillis = site.awaitMillis("it hands over", done::get);
      site.machine(leader).killSilently();
      assertThat(outageMillis + site.awaitEntries(1)).isLessThan(30);
      site.machine(leader).start();
      site.awaitRecovery();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aHandOverNeverWaitsForATick(int size) {
    Site site = Site.running(16, size);
    for (int round = 0; round < 50; round++) {
      int leader = site.leader();
      site.runMillis(100 + round);
      site.log(leader).handOver(() -> {});
      assertThat(
              site.awaitMillis(
                  "another leads", () -> site.leader() >= 0 && site.leader() != leader))
          .isLessThan(10);
    }
  }

  @Test
  void aLoneLeaderStepsDownWhenAskedToHandOver() {
    Site site = Site.running(9, 1);
    var done = new AtomicBoolean();
    site.log(0).handOver(() -> done.set(true));
    site.awaitMillis("it hands over", done::get);
    assertThat(site.log(0).leads()).isFalse();
  }

  @Test
  void anEntryCostsEachFollowerOneMessageAndOneAnswer() {
    Site site = new Site(10, 3);
    site.entryEveryNanos = 2_000_000;
    site.found();
    int[] messages = {0};
    site.world.wires().filter((from, to, channel, message) -> ++messages[0] < 0);
    long heartbeats = site.awaitEntries(1000) / 25 + 2;
    assertThat((long) messages[0]).isLessThanOrEqualTo(4 * (1000 + heartbeats));
  }
}
