package dev.escrow.raft;

import static dev.escrow.raft.Site.TWIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Network.Channel;
import dev.escrow.raft.model.ReplicatedLog.Obstacle;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Wire;
import dev.escrow.world.Wires;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two machines run as one node, and at most one of them may count. If both did, each side of a
 * partition would commit, which {@link History} would report.
 */
class TwinsTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 21})
  void aReplacedMachineThatBootsAgainYieldsToItsReplacement(int size) {
    Site site = Site.running(1, size);
    int old = site.followers().getFirst();
    site.machine(old).losePower();
    site.machine(old + TWIN).start();
    site.awaitMillis("it is replaced", () -> site.ready(old + TWIN));
    long term = site.log(site.leader()).term();

    site.machine(old).start();
    for (int tick = 0; tick < 400; tick++) {
      site.runMillis(25);
      assertThat(site.ready(old + TWIN)).isTrue();
      assertThat(site.ready(old)).isFalse();
    }

    assertThat(site.log(old).obstacle()).containsInstanceOf(Obstacle.Rival.class);
    assertThat(site.log(site.leader()).term()).isEqualTo(term);
    splitBetweenTheTwins(site, old);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMachineThatWasOnlyCutOffWhileItWasReplacedNoLongerCounts(boolean leads) {
    Site site = Site.running(1, 3);
    int old = leads ? site.leader() : site.followers().getFirst();
    site.machine(old).pause();
    site.machine(old + TWIN).start();
    site.awaitMillis("it is replaced", () -> site.ready(old + TWIN));

    site.machine(old).resume();

    splitBetweenTheTwins(site, old);
  }

  @Test
  void aSiteThatRestartsWholeStillKnowsWhichMachineWasReplaced() {
    Site site = Site.running(1, 3);
    int old = site.followers().getFirst();
    Wires.Fault away = site.unplug(Set.of(old));
    site.machine(old + TWIN).start();
    site.awaitMillis("it is replaced", () -> site.ready(old + TWIN));
    site.awaitEntries(3000); // The entries and frames of that time are trimmed.
    Set<Integer> rest = Site.range(0, 3);
    rest.remove(old);
    site.losePower(rest);
    site.start(rest);
    site.awaitMillis("they are back", () -> rest.stream().allMatch(site::ready));

    away.heal();

    splitBetweenTheTwins(site, old);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void ofTwoClonesThatStartWithTheirWholeSiteOneIsAdmittedForGood(long seed) {
    Site site = Site.running(seed, 3);
    site.losePower(site.founders);
    site.disk(TWIN).restore(site.disk(0).snapshot());

    site.start(List.of(0, TWIN, 1, 2));
    site.runMillis(2000);

    int winner = site.ready(0) ? 0 : TWIN;
    for (int tick = 0; tick < 800; tick++) {
      site.runMillis(25);
      assertThat(site.ready(winner)).isTrue();
      assertThat(site.ready(TWIN - winner)).isFalse();
    }
    splitBetweenTheTwins(site, 0);
  }

  @Test
  void theHalvesOfAnEvenSiteDoNotEachAdmitATwinOfTheOthersNode() {
    Site site = Site.running(1, 6);
    site.unplug(Set.of(0, 1, 2, 3 + TWIN));

    site.start(List.of(TWIN, 3 + TWIN));

    site.assertStalled();
  }

  @Test
  void aTwinDoesNotStopASiteThatNeedsItsRivalForEveryCommit() {
    Site site = Site.running(1, 3);
    site.machine(site.followers().getLast()).kill();

    site.machine(site.followers().getFirst() + TWIN).start();

    for (int second = 0; second < 10; second++) {
      assertThat(site.awaitEntries(100)).isLessThan(600);
    }
  }

  @Test
  void theMachineThatYieldedTakesOverOnceTheOtherIsStopped() {
    Site site = Site.running(1, 3);
    int node = site.followers().getFirst();
    site.machine(node + TWIN).start();
    site.runMillis(10_000);
    assertThat(site.ready(node + TWIN)).isFalse();

    site.machine(node).kill();

    site.awaitMillis("it takes over", () -> site.ready(node + TWIN));
    assertThat(site.log(node + TWIN).obstacle()).isEmpty();
  }

  /** It never sees the entry that admitted the replacement. */
  @Test
  void aNodeThatCopiesACheckpointLearnsWhichMachineWasReplaced() {
    Site site = Site.running(1, 5);
    int old = site.followers().get(0);
    int absent = site.followers().get(1);
    Wires.Fault away = isolate(site, Set.of(old, absent));
    site.machine(old + TWIN).start();
    site.awaitMillis("it is replaced", () -> site.ready(old + TWIN));
    shrinkTo(site, Set.of(old, absent, site.leader()));
    site.awaitEntries(3000);
    Wires.Fault alone = bringBackOnlyTheAbsent(site, old, away);

    assertTheyCannotDecideAlone(site, old, absent, alone);
  }

  /** No entry admitted the replacement, so the absent node finds none in the log. */
  @Test
  void aNodeThatMissedTheRollCallLearnsWhichMachineWasReplaced() {
    Site site = Site.running(1, 4);
    int old = site.followers().get(0);
    int absent = site.followers().get(1);
    List<Integer> rest = List.of(site.leader(), site.followers().get(2), old + TWIN);
    Wires.Fault away = isolate(site, Set.of(old, absent));
    site.losePower(rest);
    site.start(rest);
    site.awaitMillis("it is replaced", () -> rest.stream().allMatch(site::ready));
    Wires.Fault alone = bringBackOnlyTheAbsent(site, old, away);
    shrinkTo(site, Set.of(old, absent, rest.getFirst()));

    assertTheyCannotDecideAlone(site, old, absent, alone);
  }

  private static void shrinkTo(Site site, Set<Integer> members) {
    site.want(members);
    site.runMillis(2000);
    assertThat(site.log(site.leader()).progress().members()).isEqualTo(members);
  }

  /** What the leader says of the runs outside its log is lost on the way. */
  private static Wires.Fault bringBackOnlyTheAbsent(Site site, int old, Wires.Fault away) {
    away.heal();
    site.world
        .wires()
        .filter(
            (_, _, channel, bytes) ->
                channel == Channel.LOG && Wire.decode(bytes) instanceof Message.Known);
    Wires.Fault alone = isolate(site, Set.of(old));
    site.runMillis(1000);
    return alone;
  }

  /** The replaced machine and the node that was absent are two of the three members. */
  private static void assertTheyCannotDecideAlone(
      Site site, int old, int absent, Wires.Fault alone) {
    isolate(site, Set.of(old, absent));
    alone.heal();
    site.runMillis(5000);

    assertThat(site.ready(old)).isFalse();
    site.awaitEntries(10);
  }

  /** Unlike a cut, this keeps nothing back to be delivered later. */
  private static Wires.Fault isolate(Site site, Set<Integer> nodes) {
    return site.dropping((from, to) -> nodes.contains(from) != nodes.contains(to));
  }

  /** Gives each twin half of the other nodes, and then heals that and does it the other way. */
  private static void splitBetweenTheTwins(Site site, int node) {
    List<Integer> others = site.founders.stream().filter(other -> other != node).toList();
    for (int twin : List.of(node, node + TWIN)) {
      Set<Integer> side = new TreeSet<>(others.subList(0, others.size() / 2));
      side.add(twin);
      Wires.Fault split = site.unplug(side);
      site.runMillis(5000);
      split.heal();
      site.runMillis(3000);
      site.awaitEntries(10);
      assertThat(site.ready(node)).isNotEqualTo(site.ready(node + TWIN));
    }
  }
}
