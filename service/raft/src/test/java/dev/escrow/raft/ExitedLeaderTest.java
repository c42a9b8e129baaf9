package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader whose process exits is replaced without a timeout. All times here are simulated. */
class ExitedLeaderTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 20})
  void aKilledLeaderIsReplacedInOneElectionWithin100Millis(int size) {
    for (int seed = 0; seed < 8; seed++) {
      Site site = Site.running(seed, size);
      site.runMillis(seed);
      long term = site.log(site.leader()).term();

      site.machine(site.leader()).kill();

      assertThat(millisUntilLed(site)).as("seed %d", seed).isLessThan(100);
      assertThat(site.log(site.leader()).term()).isEqualTo(term + 1);
    }
  }

  @Test
  void ifTheFirstInLineIsDeadTheSecondStandsWithin100Millis() {
    Site site = Site.running(1, 5);
    site.machine((site.leader() + 1) % 5).losePower();
    site.runMillis(500);

    site.machine(site.leader()).kill();

    assertThat(millisUntilLed(site)).isLessThan(100);
  }

  @Test
  void aVoterThatLearnsOfTheExitAfterTheStrawPollStillElectsTheFirstInLine() {
    Site site = Site.running(2, 3);
    int leader = site.leader();
    site.world
        .wires()
        .degrade(
            (from, to) -> from.number() == leader && to.number() == (leader + 2) % 3, 5_000_000, 0);

    site.machine(leader).kill();

    assertThat(millisUntilLed(site)).isLessThan(50);
    assertThat(site.leader()).isEqualTo((leader + 1) % 3);
  }

  @Test
  void aSiteThatHasLearntToWaitForStalledLeadersDoesNotWaitForAKilledOne() {
    Site site = Site.running(12, 5);
    for (int stall = 0; stall < 3; stall++) {
      var leader = site.machine(site.leader());
      leader.pause();
      site.runMillis(700);
      leader.resume();
      site.runMillis(300);
    }

    site.machine(site.leader()).kill();

    assertThat(millisUntilLed(site)).isLessThan(100);
  }

  @Test
  void aFalseAlarmAtTheFirstInLineDeposesNobody() {
    Site site = Site.running(3, 3);
    int leader = site.leader();
    long term = site.log(leader).term();

    var spared = site.world.wires().cut((_, to) -> to.number() == (leader + 2) % 3);
    site.world.wires().closeConnections(site.machine(leader));
    spared.heal();
    site.runMillis(20);
    assertThat(site.log((leader + 1) % 3).leader()).isNegative();
    site.runMillis(200);

    assertThat(site.log((leader + 1) % 3).leader()).isEqualTo(leader);
    assertThat(site.log(leader).term()).isEqualTo(term);
  }

  private static long millisUntilLed(Site site) {
    return site.awaitMillis("a leader", () -> site.leader() >= 0);
  }
}
