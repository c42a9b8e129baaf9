package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.raft.model.ReplicatedLog.Obstacle;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A majority whose nodes are all well, and all reach each other, must commit. */
class BrokenLinksInASiteTest {
  /** Relays carry the heartbeats, but only the leader sends again what a follower has missed. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void aLeaderOfTwentyThatReachesOnlySixIsReplacedOrServesThroughThem(long seed) {
    Site site = Site.running(seed, 20);
    site.runMillis(300);
    int leader = site.leader();
    Set<Integer> far = new TreeSet<>(site.followers().subList(0, 13));
    site.world
        .wires()
        .cut(
            (from, to) ->
                (from.number() == leader && far.contains(to.number()))
                    || (to.number() == leader && far.contains(from.number())));

    site.runMillis(5000);

    site.awaitEntries(10);
  }

  /**
   * The one follower that has what the two lack is out of their reach, so the leader serves them.
   */
  @Test
  void followersThatCannotReachTheirSourceCopyFromAnother() {
    Site site = Site.running(1, 5);
    int first = site.leader();
    List<Integer> followers = site.followers();
    Set<Integer> far = Set.of(followers.get(0), followers.get(1));
    site.world
        .wires()
        .cut(
            (from, to) ->
                (from.number() == first && far.contains(to.number()))
                    || (to.number() == first && far.contains(from.number())));
    site.awaitEntries(2000);

    site.machine(first).execute(() -> site.log(first).handOver(() -> {}));
    site.awaitMillis("it hands over", () -> site.leader() >= 0 && site.leader() != first);
    int other = site.leader() == followers.get(2) ? followers.get(3) : followers.get(2);
    site.machine(other).killSilently();
    site.runMillis(5000);

    site.awaitEntries(10);
  }

  /**
   * The leader's bare majority includes a full disk, and three sound followers reach each other.
   */
  @Test
  void aLeaderThatCannotCommitMakesWayForAMajorityThatCan() {
    Site site = Site.running(1, 5);
    int leader = site.leader();
    List<Integer> followers = site.followers();
    Set<Integer> far = Set.of(followers.get(0), followers.get(1));
    site.disk(followers.get(2)).setCapacity(0);
    site.world
        .wires()
        .cut(
            (from, to) ->
                (from.number() == leader && far.contains(to.number()))
                    || (to.number() == leader && far.contains(from.number())));

    site.runMillis(5000);

    site.awaitEntries(10);
  }

  /** Its calls to hand over go to a follower that it hears only through a relay. */
  @Test
  void aLeaderWithAFullDiskMakesWayThoughItCannotReachItsSuccessor() {
    Site site = Site.running(1, 12);
    int leader = site.leader();
    int successor = site.followers().getFirst();
    site.world.wires().cut((from, to) -> from.number() == leader && to.number() == successor);
    site.disk(leader).setCapacity(0);

    site.runMillis(5000);

    site.awaitEntries(10);
  }

  /** Relays bring those nodes the entries, so they look fit to take over. */
  @ParameterizedTest
  @ValueSource(ints = {8, 12, 20})
  void aRetiredLeaderLeavesThoughItCannotReachSomeSuccessors(int size) {
    Site site = Site.running(1, size);
    int leader = site.leader();
    List<Integer> rest = site.followers();
    List<Integer> unreached = rest.subList(0, 2);
    site.world
        .wires()
        .cut((from, to) -> from.number() == leader && unreached.contains(to.number()));
    site.runMillis(3000);

    site.want(Set.copyOf(rest));

    site.awaitRecovery();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void aFollowerThatHearsItsLeaderButCannotSendToItIsNotReadyUntilItCan(int size) {
    Site site = Site.running(1, size);
    int leader = site.leader();
    int node = site.followers().getLast();
    var cut = site.world.wires().cut((from, to) -> from.number() == node && to.number() == leader);

    site.runMillis(2500);
    assertThat(site.ready(node)).isFalse();
    assertThat(site.log(node).obstacle()).containsInstanceOf(Obstacle.BrokenLink.class);

    cut.heal();
    site.awaitRecovery();
  }

  /** One broken link between two followers, and no other fault. */
  @Test
  void aNodeOfThreeThatReachesItsLeaderBecomesReady() {
    Site site = Site.running(1, 3);
    int away = site.followers().get(0);
    int other = site.followers().get(1);
    site.machine(away).killSilently();
    site.awaitEntries(2000);
    Set<Integer> ends = Set.of(away, other);
    site.world
        .wires()
        .cut((from, to) -> ends.contains(from.number()) && ends.contains(to.number()));

    site.machine(away).start();

    site.awaitMillis("it catches up from the leader", () -> site.ready(away));
    assertThat(site.leader()).isNotIn(ends);
  }
}
