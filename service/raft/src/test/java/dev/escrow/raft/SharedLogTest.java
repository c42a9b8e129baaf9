package dev.escrow.raft;

import static dev.escrow.raft.model.ReplicatedLog.NOBODY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.model.ReplicatedLog.Obstacle;
import dev.escrow.raft.model.ReplicatedLog.Restriction;
import dev.escrow.raft.shared.Forgeries;
import dev.escrow.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site whose parts share its log, watched by each part's {@link History}. */
@Tag("long")
class SharedLogTest {
  private static final int PARTS = 3;

  /** With the wires' jitter. */
  private static final long MEAN_HOP_NANOS = 210_000;

  private static Site running(long seed, int size) {
    return new Site(seed, size, PARTS).found();
  }

  private static List<Long> epochs(Site site) {
    return IntStream.range(0, site.parts).mapToObj(part -> primaryOf(site, part).term()).toList();
  }

  private static ReplicatedLog primaryOf(Site site, int part) {
    return site.tally(site.primary(part), part).log;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 20})
  void everyPartHasOneBackedPrimaryThatStays(int size) {
    Site site = running(size, size);
    site.runMillis(15_000);
    List<Long> epochs = epochs(site);
    for (int millis = 0; millis < 5_000; millis++) {
      site.runMillis(1);
      for (int part = 0; part < PARTS; part++) {
        assertThat(primaryOf(site, part).backed()).isTrue();
        assertThat(primaryOf(site, part).majorityOverdueNanos()).isZero();
      }
    }
    assertThat(epochs(site)).isEqualTo(epochs);
    site.awaitRecovery();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 20})
  void answersResumeWithinHalfASecondOfLosingAPrimaryOrTheSequencer(int size) {
    for (int seed = 0; seed < 24; seed++) {
      Site site = running(seed, size);
      site.runMillis(1_000 + seed);
      Machine lost = site.machine(seed % 2 == 0 ? site.leader() : site.primary(seed % PARTS));
      boolean exits = seed % 4 < 2;
      if (exits) {
        lost.kill();
      } else {
        lost.losePower();
      }
      site.runMillis(10);
      long millis = 10 + site.awaitEntries(3);
      assertThat(millis).as("seed %d", seed).isLessThan(exits ? 150 : 500);
    }
  }

  @Test
  void aCommitAddsTwoHopsAndNoneAtTheSequencer() {
    Site site = running(1, 3);
    site.runMillis(10_000);
    site.loaded = false;
    Map<Boolean, Long> nanosByNearness = new TreeMap<>();
    for (int part = 0; part < PARTS; part++) {
      site.runMillis(100);
      nanosByNearness.put(site.primary(part) == site.leader(), commitNanos(site, part));
    }
    Site undivided = Site.running(1, 3);
    undivided.loaded = false;
    undivided.runMillis(100);
    long plainNanos = commitNanos(undivided, 0);

    assertThat(nanosByNearness).containsOnlyKeys(false, true);
    assertThat(nanosByNearness.get(true)).isCloseTo(plainNanos, within(50_000L));
    assertThat(nanosByNearness.get(false))
        .isCloseTo(plainNanos + 2 * MEAN_HOP_NANOS, within(50_000L));
  }

  /** The mean of many, each on an idle site. */
  private static long commitNanos(Site site, int part) {
    return LongStream.range(0, 100).map(_ -> oneCommitNanos(site, part)).sum() / 100;
  }

  private static long oneCommitNanos(Site site, int part) {
    site.runMillis(31);
    int node = site.primary(part);
    Tally tally = site.tally(node, part);
    int before = tally.count;
    long startNanos = site.world.nanos();
    site.machine(node).execute(() -> tally.offer(50));
    assertThat(site.world.runUntil(() -> tally.count > before, Duration.ofSeconds(1))).isTrue();
    return site.world.nanos() - startNanos;
  }

  @Test
  void primariesOutlastTheirSequencerAndStayBackedThroughItsExit() {
    Site site = running(2, 5);
    site.runMillis(15_000);
    List<Long> epochs = epochs(site);

    site.machine(site.leader()).kill();
    for (int millis = 0; millis < 1_000; millis++) {
      site.runMillis(1);
      assertThat(IntStream.range(0, PARTS)).allMatch(part -> primaryOf(site, part).backed());
    }

    assertThat(epochs(site)).isEqualTo(epochs);
    site.awaitEntries(10);
  }

  @Test
  void anHeirBeginsItsEpochBeforeItIsBriefedAndIsBackedAtOnce() {
    Site site = running(3, 5);
    site.runMillis(1_000);
    int node = site.primary(1);
    ReplicatedLog old = primaryOf(site, 1);
    long epoch = old.term();

    site.handOverPart(node, 1);
    assertThat(site.world.runUntil(() -> !old.leads(), Duration.ofMillis(20))).isTrue();
    ReplicatedLog heir = site.tally(old.successor(), 1).log;

    assertThat(heir.term()).isEqualTo(epoch + 1);
    assertThat(heir.leads()).isFalse();
    assertThat(site.awaitMillis("the heir leads", heir::leads)).isLessThan(10);
    assertThat(site.awaitMillis("the heir is backed", heir::backed)).isLessThan(30);
  }

  @Test
  void aNodeThatHandsOverLeadsNothingAfterwards() {
    Site site = running(4, 2);
    site.runMillis(10_000);
    int node = site.leader();
    assertThat(primaries(site)).contains(node);
    List<Integer> leaders = new ArrayList<>();

    site.handOver(node, () -> leaders.add(site.leader()));

    assertThat(site.awaitMillis("it is done", () -> !leaders.isEmpty())).isLessThan(100);
    site.awaitEntries(3);
    assertThat(site.leader()).isEqualTo(1 - node);
    assertThat(primaries(site)).containsOnly(1 - node);
  }

  @Test
  void dutiesSpreadOverALargeSiteAgainAfterRestarts() {
    Site site = running(5, 20);
    for (int round = 0; round < 3; round++) {
      Machine machine = site.machine(site.primary(round));
      machine.kill();
      site.runMillis(300);
      machine.start();
    }
    site.runMillis(45_000);

    List<Integer> busy = new ArrayList<>(primaries(site));
    assertThat(busy).as("spared nodes").allMatch(node -> node % 3 == 2);
    busy.add(site.leader());
    for (int part = 0; part < PARTS; part++) {
      int of = part;
      List<Integer> fronts = Members.ofBits(primaryOf(site, part).fronts()).nodes();
      assertThat(fronts).hasSize(2).allMatch(node -> site.runs(node, of));
      busy.addAll(fronts);
    }
    assertThat(busy).doesNotHaveDuplicates();
  }

  @Test
  void aBusyPrimaryKeepsItsPlaceAndAHungOneLosesItWhileOtherPartsGoOn() {
    Site site = running(6, 5);
    site.runMillis(15_000);
    List<Long> epochs = epochs(site);
    int node = site.primary(0);

    site.stall(node, 0, 500);
    site.runMillis(1_000);
    site.machine(node).block(500_000_000);
    site.runMillis(1_000);
    assertThat(epochs(site)).isEqualTo(epochs);

    site.stall(node, 0, 5_000);
    site.runMillis(10);
    assertThat(site.awaitEntries(3)).isBetween(700L, 850L);
    assertThat(epochs(site)).containsExactly(epochs.get(0) + 1, epochs.get(1), epochs.get(2));
    site.awaitRecovery();
  }

  @Test
  void aSequencerThatWasHeldUpDoesNotBlameThePrimaries() {
    Site site = running(7, 5);
    site.runMillis(15_000);
    List<Long> epochs = epochs(site);

    site.machine(site.leader()).block(400_000_000);
    site.runMillis(2_000);

    assertThat(epochs(site)).isEqualTo(epochs);
  }

  @Test
  void aPrimaryThatTheSequencerCannotReachDirectlyMakesWay() {
    Site site = running(8, 20);
    site.runMillis(15_000);
    int sequencer = site.leader();
    int node = site.primary(0);

    site.dropping((from, to) -> from == sequencer && to == node);

    site.awaitMillis("another is backed", () -> isLedByAnother(site, node));
    assertThat(site.leader()).isEqualTo(sequencer);
  }

  private static boolean isLedByAnother(Site site, int node) {
    return site.primary(0) != node && site.primary(0) >= 0 && primaryOf(site, 0).backed();
  }

  @Test
  void aBackupThatCannotReachItsPrimaryIsNotReady() {
    Site site = running(9, 5);
    site.runMillis(15_000);
    int primary = site.primary(0);
    int node =
        site.followers().stream()
            .filter(each -> each != primary && site.runs(each, 0))
            .findFirst()
            .orElseThrow();
    ReplicatedLog backup = site.tally(node, 0).log;

    var cut = site.dropping((from, to) -> from == node && to == primary);
    site.runMillis(2_000);

    assertThat(backup.ready()).isFalse();
    assertThat(backup.obstacle()).contains(new Obstacle.BrokenLink());
    cut.heal();
    site.awaitRecovery();
  }

  @Test
  void aBackupHearsItsPrimaryInTimeAndAPrimaryItsTeam() {
    Site site = running(10, 20);
    site.runMillis(15_000);
    ReplicatedLog primary = primaryOf(site, 0);
    List<Integer> team = primary.members();
    team.forEach(node -> site.tally(node).summary = new byte[] {node.byteValue()});

    for (int millis = 0; millis < 2_000; millis++) {
      site.loaded = millis < 1_000;
      site.runMillis(1);
      assertThat(team).allMatch(node -> site.tally(node).log.leaderSilenceNanos() < 55_000_000);
    }

    assertThat(team).hasSize(16);
    assertThat(primary.summaries()).map(summary -> (int) summary[0]).isEqualTo(team);
    assertThat(primary.followersInTouch()).hasSize(15);
  }

  @Test
  void aPartWhosePrimaryHangsIsSilentWhileItsSiteIsHeard() {
    Site site = running(11, 3);
    site.stall(site.primary(1), 1, 700);
    ReplicatedLog backup = site.tally((site.primary(1) + 1) % 3, 1).log;

    site.runMillis(400);

    assertThat(backup.leader()).isEqualTo(NOBODY);
    assertThat(backup.leaderSilenceNanos()).isGreaterThan(300_000_000);
    assertThat(backup.siteSilenceNanos()).isLessThan(55_000_000);
  }

  /** The site checks every 2 ms that no two are backed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPrimaryThatOnlySeemsToHaveExitedIsOutwaited(boolean withItsSequencer) {
    for (int seed = 0; seed < 6; seed++) {
      wallOffAPrimary(running(seed, 5), withItsSequencer);
    }
  }

  private static void wallOffAPrimary(Site site, boolean withItsSequencer) {
    site.runMillis(15_000);
    int node = site.primary(0);
    ReplicatedLog old = primaryOf(site, 0);

    site.wallOff(withItsSequencer ? Set.of(node, site.leader()) : Set.of(node));

    site.awaitMillis("another leads", () -> site.primary(0) != node);
    assertThat(old.backed()).isTrue();
    assertThat(site.awaitMillis("it is backed", () -> isLedByAnother(site, node))).isLessThan(220);
  }

  @Test
  void primariesStayAndCommitOnASiteThatIsTooSlowToBackThem() {
    Site site = running(17, 20);
    site.runMillis(15_000);
    List<Long> epochs = epochs(site);

    var slow = site.world.wires().degrade((_, _) -> true, 60_000_000, 0);
    site.runMillis(3_000);

    assertThat(primaryOf(site, 0).backed()).isFalse();
    site.awaitEntries(10);
    slow.heal();
    site.runMillis(1_000);
    assertThat(epochs(site)).isEqualTo(epochs);
    assertThat(primaryOf(site, 0).backed()).isTrue();
  }

  @Test
  void aPrimaryThatHearsNobodyStopsLeading() {
    Site site = running(18, 5);
    site.runMillis(15_000);
    ReplicatedLog primary = primaryOf(site, 0);

    site.unplug(Set.of(site.primary(0)));

    assertThat(site.awaitMillis("it resigns", () -> !primary.leads())).isLessThanOrEqualTo(1_500);
  }

  @Test
  void aPrimaryWhoseStoreIsCongestedHandsOver() {
    Site site = running(16, 5);
    site.runMillis(15_000);
    int node = site.primary(0);

    site.tally(node).congested = true;

    assertThat(site.tally(node).log.paused()).isTrue();
    assertThat(site.awaitMillis("another is backed", () -> isLedByAnother(site, node)))
        .isLessThan(700);
  }

  @Test
  void aSuspendedPrimaryResigns() {
    Site site = running(12, 5);
    site.runMillis(15_000);
    int node = site.primary(0);
    assertThat(site.leader()).isNotEqualTo(node);

    site.machine(node).execute(() -> site.log(node).restrict(Restriction.SUSPENDED));

    assertThat(site.awaitMillis("another is backed", () -> isLedByAnother(site, node)))
        .isLessThan(100);
    assertThat(site.tally(node).log.ready()).isFalse();
  }

  /** An offer that the primary did not make stands for one that it made after its image. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPrimaryThatHasForgottenAnOfferResignsAndAppliesItAsABackup(boolean hearsNotices) {
    Site site = running(13, 20);
    site.runMillis(15_000);
    int node = site.primary(0);
    NodeId sequencer = new NodeId(0, site.leader());
    ReplicatedLog primary = primaryOf(site, 0);
    long epoch = primary.term();
    site.loaded = false;
    site.runMillis(100);
    List<byte[]> forged = new ArrayList<>();
    site.world
        .wires()
        .filter(
            (from, to, _, message) -> {
              if (from.number() == node && forged.isEmpty()) {
                Forgeries.withOtherRecord(message, PARTS, () -> site.history.newEntry(50))
                    .ifPresent(forged::add);
                return !forged.isEmpty();
              }
              return !hearsNotices && to.number() == node && from.equals(sequencer);
            });

    site.machine(node).execute(() -> site.tally(node).offer(50));
    site.runMillis(1);
    site.machine(node).send(sequencer, Channel.LOG, forged.getFirst());
    site.runMillis(100);

    assertThat(primary.term()).isEqualTo(epoch + 1);
    assertThat(site.tally(node).count).isEqualTo(site.history.length());
  }

  @Test
  void aNodeKnowsWhomToCallForAPartThatItDoesNotRun() {
    Site site = running(14, 20);
    site.runMillis(15_000);

    assertThat(site.runs(2, 1)).isFalse();
    assertThat(site.shared(2).primary(1)).isEqualTo(site.primary(1));
    assertThat(site.shared(2).fronts(1)).isNotZero().isEqualTo(primaryOf(site, 1).fronts());
  }

  private static List<Integer> primaries(Site site) {
    return IntStream.range(0, site.parts).mapToObj(site::primary).toList();
  }
}
