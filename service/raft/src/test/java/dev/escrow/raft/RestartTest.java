package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.raft.model.ReplicatedLog.Restriction;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes come back with old or empty disks, and are not told so. */
class RestartTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aForgetfulNodeCannotElectAStaleOne(boolean empty) {
    Site site = Site.running(1, 3);
    int leader = site.leader();
    int stale = site.followers().get(0);
    int forgetful = site.followers().get(1);
    var oldDisk = site.disk(forgetful).snapshot();
    site.machine(stale).pause();
    var cut = site.unplug(Set.of(stale));
    site.awaitEntries(100);

    site.losePower(List.of(leader, forgetful));
    if (empty) {
      site.disk(forgetful).wipe();
    } else {
      site.disk(forgetful).restore(oldDisk);
    }
    site.machine(forgetful).start();
    site.machine(stale).resume();
    cut.heal();
    site.assertStalled();
    assertThat(site.ready(forgetful)).isFalse();

    site.machine(leader).start();
    site.awaitRecovery();
  }

  @Test
  void aForgetfulNodeCannotHelpADeposedLeaderCommit() {
    Site site = Site.running(2, 3);
    int deposed = site.leader();
    var unaware = site.dropping((from, to) -> to == deposed);
    site.machine(deposed).pause();
    site.awaitEntries(50);
    int successor = site.leader();
    int forgetful = 3 - deposed - successor;

    var cut = site.dropping((from, to) -> from == successor || to == successor);
    site.runMillis(1);
    site.wipeAndRestart(forgetful);
    unaware.heal();
    site.machine(deposed).resume();
    site.assertStalled();

    cut.heal();
    site.awaitRecovery();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void afterAnOutageTheNodeThatWasBackFirstLeads(int seed) {
    Site site = Site.running(seed, 3);
    site.awaitEntries(10);
    int first = site.leader();
    List<Integer> others = site.followers();
    site.losePower(Site.range(0, 3));

    site.start(List.of(first));
    site.runMillis(3000);
    site.start(others);
    site.awaitRecovery();

    assertThat(site.leader()).isEqualTo(first);
  }

  @Test
  void aNewSiteHasNoOutageToGetOver() {
    Site site = new Site(1, 3);
    site.start(site.founders);

    assertThat(site.awaitEntries(1)).isLessThan(300);
  }

  @Test
  void afterAnOutageCallersComeBeforeCopies() {
    Site site = Site.running(1, 5);
    site.awaitEntries(2000);
    site.losePower(site.founders);
    site.disk(4).wipe();
    site.start(site.founders);

    site.awaitEntries(400);
    assertThat(site.tally(4).count).isZero();
    assertThat(site.awaitMillis("it catches up", () -> site.ready(4))).isLessThan(3000);
  }

  @Test
  void afterAnOutageANodeThatLacksAFewEntriesIsBackWithTheOthers() {
    Site site = Site.running(1, 3);
    site.awaitEntries(100);
    int first = site.followers().getFirst();
    site.losePower(List.of(first));
    site.awaitEntries(5);
    site.losePower(site.founders);
    site.start(site.founders);

    site.awaitEntries(1);
    assertThat(site.awaitMillis("it catches up", () -> site.ready(first))).isLessThan(500);
  }

  @Test
  void aCopyThatCallersNeedIsMadeAtOnce() {
    Site site = Site.running(1, 3);
    List<Integer> followers = site.followers();
    site.losePower(followers.subList(0, 1));
    site.awaitEntries(2000);
    site.losePower(List.of(site.leader(), followers.get(1)));
    site.disk(followers.get(1)).wipe();
    site.start(site.founders);

    assertThat(site.awaitEntries(10)).isLessThan(1500);
  }

  /** Why a roll call has two rounds: an entry can slip between the answers of one. */
  @Test
  void anEntryCommittedDuringARollCallIsNotMissed() {
    Site site = Site.running(6, 5);
    int leader = site.leader();
    int caller = site.followers().get(0);
    int keeper = site.followers().get(1);
    List<Integer> others = site.followers().subList(2, 4);
    var leaderSilent = site.dropping((from, to) -> from == leader && others.contains(to));
    var keeperUnaware = site.dropping((from, to) -> from == leader && to == keeper);
    site.runMillis(20); // Only the caller acknowledges the latest entries.

    var leaderUnaware = site.dropping((from, to) -> from == caller && to == leader);
    site.wipeAndRestart(caller);
    site.runMillis(20); // The keeper answers the roll call without them.

    var keeperSilent = site.dropping((from, to) -> from == keeper && to != leader);
    keeperUnaware.heal();
    site.awaitEntries(1); // The caller's forgotten acknowledgement completes a majority.

    site.machine(keeper).pause();
    site.wipeAndRestart(leader);
    leaderUnaware.heal();
    site.assertStalled();

    keeperSilent.heal();
    leaderSilent.heal();
    site.machine(keeper).resume();
    site.awaitRecovery();
  }

  @Test
  void aRestartedNodeRejoinsWhileAnotherIsDown() {
    Site site = Site.running(3, 5);
    List<Integer> followers = site.followers();
    site.losePower(followers.subList(0, 2));
    site.disk(followers.get(0)).wipe();
    site.machine(followers.get(0)).start();
    site.awaitMillis("it rejoins", () -> site.ready(followers.get(0)));

    site.machine(site.leader()).kill();
    site.awaitEntries(50);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 30, 300})
  void nineOfTwentyLoseTheirDisksAndThenAllLosePower(int millisBetween) {
    Site site = Site.running(millisBetween, 20);
    // Only a bare majority has the latest entries, and nine of its eleven will forget them.
    List<Integer> followers = site.followers();
    var cut = site.unplug(Set.copyOf(followers.subList(0, 9)));
    site.awaitEntries(1000);
    List<Integer> wiped = new ArrayList<>(followers.subList(9, 17));
    wiped.add(site.leader());
    site.losePower(wiped);
    wiped.forEach(node -> site.disk(node).wipe());
    site.start(wiped);
    cut.heal();
    site.runMillis(millisBetween);

    site.losePower(site.founders);
    site.start(site.founders);
    site.awaitRecovery();
  }

  @Test
  void foundersThatAllLoseTheirDisksDoNotFoundTheSiteAgain() {
    Site site = Site.running(4, 3);
    site.want(Site.range(1, 8));
    site.start(Site.range(3, 8));
    site.awaitRecovery();

    site.losePower(Site.range(0, 8));
    site.founders.forEach(node -> site.disk(node).wipe());
    site.start(site.founders);
    site.assertStalled();

    site.start(Site.range(3, 8));
    site.awaitRecovery();
  }

  @Test
  void aNodeThatMayCompleteNoRollCallIsStillAdmittedByALeader() {
    Site site = Site.running(5, 3);
    int node = site.followers().getFirst();
    site.wipeAndRestart(node);
    restrict(site, List.of(node), Restriction.NO_ROLL_CALL);
    site.awaitRecovery();

    site.losePower(site.founders);
    site.start(site.founders);
    restrict(site, site.founders, Restriction.NO_ROLL_CALL);
    site.assertStalled();

    restrict(site, site.founders, Restriction.NONE);
    site.awaitRecovery();
  }

  @Test
  void aSuspendedLeaderStandsDownAndIsNotAdmittedByItsSuccessor() {
    Site site = Site.running(6, 3);
    int leader = site.leader();

    restrict(site, List.of(leader), Restriction.SUSPENDED);
    site.awaitEntries(500);
    assertThat(site.leader()).isNotEqualTo(leader);
    assertThat(site.ready(leader)).isFalse();

    restrict(site, List.of(leader), Restriction.NONE);
    site.awaitRecovery();
  }

  private static void restrict(Site site, Iterable<Integer> nodes, Restriction restriction) {
    nodes.forEach(node -> site.machine(node).execute(() -> site.log(node).restrict(restriction)));
  }
}
