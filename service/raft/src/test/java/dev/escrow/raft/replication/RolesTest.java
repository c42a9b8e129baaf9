package dev.escrow.raft.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.raft.Site;
import dev.escrow.world.Hardware;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class RolesTest {
  /** The slowest of these machines take four times as long as the fastest. */
  private static final Hardware UNEVEN = new Hardware(false, 10_000, 1_500, 0, 0, 1, 4, 0);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theFastestMachinesLeadAndAreTheRelaysAndFronts(long seed) {
    Site site = unevenSite(seed, 20);
    site.runMillis(6_000);

    List<Integer> followers = byMeasuredSpeed(site, site.followers());
    assertThat(1.25 * figure(site, followers.getFirst()))
        .isGreaterThan(figure(site, site.leader()));
    var relays = FanOutTest.observeRelays(site);
    List<Integer> fastest = new ArrayList<>(followers.subList(0, 8));
    assertThat(relays).hasSize(3).isSubsetOf(fastest).containsAll(followers.subList(0, 2));
    fastest.removeAll(relays);
    for (int node : site.wanted()) {
      assertThat(fronts(site, node)).hasSameElementsAs(fastest);
    }
  }

  @Test
  void aNewLeaderKeepsTheFrontsOfTheLast() {
    Site site = unevenSite(1, 20);
    site.runMillis(6_000);
    int first = site.leader();
    Set<Integer> before = fronts(site, first);

    site.machine(first).kill();
    site.runMillis(2_000);

    assertThat(site.leader()).isNotEqualTo(first).isNotIn(before);
    assertThat(fronts(site, site.leader())).isEqualTo(before);
  }

  @Test
  void aFrontThatDiesIsReplacedByTheNextFastestFollower() {
    Site site = unevenSite(1, 20);
    site.runMillis(6_000);
    List<Integer> followers = byMeasuredSpeed(site, site.followers());

    site.machine(followers.get(3)).killSilently();
    site.runMillis(600);

    assertThat(fronts(site, site.leader())).hasSameElementsAs(followers.subList(4, 9));
  }

  @Test
  void aFastRelayThatHasStalledDoesNotRelayAgainForHalfAMinute() {
    Site site = unevenSite(1, 20);
    site.runMillis(6_000);
    int relay = byMeasuredSpeed(site, site.followers()).getFirst();

    site.machine(relay).pause();
    site.runMillis(200);
    site.machine(relay).resume();
    site.runMillis(25_000);
    assertThat(FanOutTest.observeRelays(site)).hasSize(3).doesNotContain(relay);

    site.runMillis(6_000);
    assertThat(FanOutTest.observeRelays(site)).contains(relay);
  }

  @Test
  void fastMachinesWithSlowDisksAreEachGivenTheLeadAtMostOnce() {
    Site site = unevenSite(1, 9);
    List<Integer> fastest = byMeasuredSpeed(site, List.copyOf(site.wanted())).subList(0, 3);
    // A node would report a slower disk itself, and not be given the lead at all.
    fastest.forEach(node -> site.disk(node).slowDown(45_000_000));

    List<Integer> leaders = leadersDuring(site, 60);

    assertThat(leaders.stream().filter(fastest::contains)).isNotEmpty().doesNotHaveDuplicates();
    assertThat(site.leader()).isNotIn(fastest);
  }

  @Test
  void aSiteOfSevenKeepsASlowLeader() {
    Site site = unevenSite(1, 7);
    int slowest = byMeasuredSpeed(site, List.copyOf(site.wanted())).getLast();
    for (int tries = 0; tries < 50 && site.leader() != slowest; tries++) {
      int leader = site.leader();
      site.machine(leader).pause();
      site.runMillis(1_500);
      site.machine(leader).resume();
      site.runMillis(500);
    }

    assertThat(leadersDuring(site, 10)).containsExactly(slowest);
    assertThat(fronts(site, slowest)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"3, DISK", "3, PROCESSOR", "20, DISK", "20, PROCESSOR"})
  void aSlowLeaderHandsOverWithinTwoSeconds(int size, Slowness slowness) {
    assertThatASlowLeaderHandsOver(Site.running(1, size), slowness);
  }

  @ParameterizedTest
  @CsvSource({"3, DISK", "3, PROCESSOR", "20, DISK", "20, PROCESSOR"})
  void aSlowLeaderAmongUnevenMachinesHandsOverWithinTwoSeconds(int size, Slowness slowness) {
    assertThatASlowLeaderHandsOver(unevenSite(1, size), slowness);
  }

  private static void assertThatASlowLeaderHandsOver(Site site, Slowness slowness) {
    site.runMillis(6_000);
    int slow = site.leader();

    suffer(site, List.of(slow), slowness, 2_000);

    assertThat(site.leader()).isNotIn(slow, -1);
  }

  @ParameterizedTest
  @EnumSource
  void aSlowRelayAndASlowFrontLoseTheirRolesWithinTwoSecondsAndGetThemBackLater(Slowness slowness) {
    Site site = unevenSite(1, 20);
    site.runMillis(6_000);
    List<Integer> followers = byMeasuredSpeed(site, site.followers());
    List<Integer> slow = List.of(followers.get(0), followers.get(3));

    suffer(site, slow, slowness, 2_000);

    assertThat(fronts(site, site.leader())).hasSize(5).doesNotContainAnyElementsOf(slow);
    assertThat(FanOutTest.observeRelays(site)).hasSize(3).doesNotContainAnyElementsOf(slow);
    site.runMillis(32_000);
    assertThat(FanOutTest.observeRelays(site)).contains(slow.getFirst());
    assertThat(fronts(site, site.leader())).contains(slow.getLast());
  }

  @ParameterizedTest
  @EnumSource
  void aSiteWhoseMachinesAreAllSlowKeepsItsLeader(Slowness slowness) {
    Site site = Site.running(1, 3);
    suffer(site, List.copyOf(site.wanted()), slowness, 3_000);
    long term = site.log(site.leader()).term();

    suffer(site, List.copyOf(site.wanted()), slowness, 40_000);

    assertThat(site.log(site.leader()).term()).isEqualTo(term);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 20})
  void ifEachLeaderIsStarvedInTurnTheLeadMovesOnlyOnce(int size) {
    Site site = Site.running(1, size);
    long term = site.log(site.leader()).term();

    for (int round = 0; round < 400; round++) {
      int leader = site.leader();
      suffer(site, leader < 0 ? List.of() : List.of(leader), Slowness.PROCESSOR, 100);
    }

    assertThat(site.log(site.leader()).term()).isEqualTo(term + 1);
  }

  @ParameterizedTest
  @CsvSource({"3, 80", "3, 300", "20, 300"})
  void aLeaderWhoseWritesBlockHandsOverThoughAnotherHasJustLed(int size, long millis) {
    Site site = Site.running(1, size);
    int first = site.leader();
    site.machine(first).execute(() -> site.log(first).handOver(() -> {}));
    site.runMillis(2_000);
    int slow = site.leader();

    blockWrites(site, Set.of(slow), millis);
    site.runMillis(4_000);

    assertThat(site.leader()).isNotIn(slow, -1);
  }

  @Test
  void aSiteWhoseWritesAllBlockKeepsItsLeader() {
    Site site = Site.running(1, 3);
    blockWrites(site, site.wanted(), 80);
    site.runMillis(3_000);

    assertThat(leadersDuring(site, 40)).hasSize(1);
  }

  private static void blockWrites(Site site, Set<Integer> nodes, long millis) {
    site.onWrite =
        node -> {
          if (nodes.contains(node)) {
            site.machine(node).block(millis * 1_000_000);
          }
        };
  }

  @Test
  void aLeaderThatIsLateThroughItsOwnWorkKeepsTheLead() {
    Site site = Site.running(1, 3);
    int leader = site.leader();

    for (int round = 0; round < 50; round++) {
      site.machine(leader).overwork(60_000_000);
      site.runMillis(100);
    }

    assertThat(site.leader()).isEqualTo(leader);
  }

  @Test
  void aRestartedNodeIsNoFrontForHalfAMinute() {
    Site site = Site.running(1, 9);
    site.runMillis(100);
    int front = fronts(site, site.leader()).stream().max(Integer::compare).orElseThrow();
    site.machine(front).kill();
    site.start(List.of(front));
    site.runMillis(25_000);

    assertThat(site.ready(front)).isTrue();
    assertThat(fronts(site, site.leader())).doesNotContain(front);
    site.runMillis(7_000);
    assertThat(fronts(site, site.leader())).contains(front);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aLeaderDoesNotHandOverToANodeThatHasJustRestarted(int nth) {
    Site site = Site.running(1, 3);
    List<Integer> followers = site.followers();
    site.machine(followers.get(nth)).kill();
    site.start(List.of(followers.get(nth)));
    site.runMillis(2_000);

    site.machine(site.leader()).execute(() -> site.log(site.leader()).handOver(() -> {}));
    site.runMillis(500);

    assertThat(site.leader()).isEqualTo(followers.get(1 - nth));
  }

  @Test
  void aFastLeaderThatWasDeposedByMistakeLeadsAgainWithinAMinute() {
    int fast = 0;
    var site = new Site(1, 9);
    site.world.setHardware(UNEVEN);
    site.start(List.of(fast));
    site.world.setHardware(UNEVEN.slowedBy(8));
    site.start(Site.range(1, 9));
    site.runMillis(8_000);
    assertThat(site.leader()).isEqualTo(fast);

    site.machine(fast).pause();
    site.runMillis(500);
    site.machine(fast).resume();
    site.runMillis(500);

    assertThat(site.leader()).isNotEqualTo(fast);
    assertThat(leadersDuring(site, 45)).endsWith(fast);
  }

  @Test
  void relaysThatAreAllLateAtOnceKeepTheirRole() {
    Site site = unevenSite(1, 20);
    site.runMillis(6_000);
    Set<Integer> relays = FanOutTest.observeRelays(site);

    relays.forEach(node -> site.machine(node).pause());
    site.runMillis(150);
    relays.forEach(node -> site.machine(node).resume());
    site.runMillis(1_000);

    assertThat(FanOutTest.observeRelays(site)).isEqualTo(relays);
  }

  enum Slowness {
    /** Each sync takes 60 ms. */
    DISK,
    /** The process is frozen for 60 ms of every 100. */
    PROCESSOR
  }

  private static void suffer(Site site, List<Integer> nodes, Slowness slowness, int millis) {
    if (slowness == Slowness.DISK) {
      nodes.forEach(node -> site.disk(node).slowDown(60_000_000));
      site.runMillis(millis);
      nodes.forEach(node -> site.disk(node).slowDown(-60_000_000));
      return;
    }
    for (int passed = 0; passed < millis; passed += 100) {
      nodes.forEach(node -> site.machine(node).pause());
      site.runMillis(60);
      nodes.forEach(node -> site.machine(node).resume());
      site.runMillis(40);
    }
  }

  private static Site unevenSite(long seed, int size) {
    var site = new Site(seed, size);
    site.world.setHardware(UNEVEN);
    return site.found();
  }

  private static List<Integer> leadersDuring(Site site, int seconds) {
    List<Integer> leaders = new ArrayList<>();
    for (int step = 0; step < 20 * seconds; step++) {
      int leader = site.leader();
      if (leader >= 0 && (leaders.isEmpty() || leaders.getLast() != leader)) {
        leaders.add(leader);
      }
      site.runMillis(50);
    }
    return leaders;
  }

  private static List<Integer> byMeasuredSpeed(Site site, List<Integer> nodes) {
    return nodes.stream().sorted(Comparator.comparingDouble(node -> figure(site, node))).toList();
  }

  private static double figure(Site site, int node) {
    return site.machine(node).processor().referenceNanos();
  }

  private static Set<Integer> fronts(Site site, int node) {
    long bits = site.log(node).fronts();
    return Set.copyOf(
        IntStream.range(0, Long.SIZE).filter(n -> (bits >>> n & 1) != 0).boxed().toList());
  }
}
