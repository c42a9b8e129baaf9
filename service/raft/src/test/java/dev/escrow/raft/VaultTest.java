package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Disk;
import dev.escrow.host.Network.Channel;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.vault.Fragments;
import dev.escrow.raft.vault.Vault;
import dev.escrow.world.MemoryDisk;
import dev.escrow.world.Wires;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites whose teams are too small to hold the floor, so that it rests on fragments. */
@Tag("long")
class VaultTest {
  private static final int PARTS = 2;
  private static final int TEAM_NODES = 3;
  private static final int LENT_PIECE = 7;
  private static final Set<Integer> FIRST_TEAM = Site.range(0, TEAM_NODES);

  private static Site unfounded(long seed, int size) {
    Site site = new Site(seed, size, PARTS);
    site.teamNodes = TEAM_NODES;
    site.entryBytes = 600;
    site.bulk = new Tally.Bulk(5_000, 256, 4);
    return site;
  }

  private static Site trimmed(long seed, int size) {
    return awaitTrimming(awaitTrimming(unfounded(seed, size).found()));
  }

  /** Waits until the log has been trimmed beyond all that it holds now. */
  private static Site awaitTrimming(Site site) {
    site.awaitMillis("there is a sequencer", () -> site.leader() >= 0);
    long index = site.log(site.leader()).progress().appliedIndex();
    site.awaitMillis("the log is trimmed", () -> trimmedIndex(site) > index);
    return site;
  }

  private static long trimmedIndex(Site site) {
    return site.leader() < 0 ? 0 : DividedNode.savedIndex(site.disk(site.leader()), "");
  }

  /** Loses the vaults' messages to those nodes. */
  static Wires.Fault dropParcels(Site site, IntPredicate nodes) {
    return site.world
        .wires()
        .filter((_, to, channel, message) -> nodes.test(to.number()) && isParcel(channel, message));
  }

  private static boolean isParcel(Channel channel, byte[] tagged) {
    return channel == Channel.CATCH_UP && Vault.isParcel(Arrays.copyOfRange(tagged, 1, 2));
  }

  private static Vault.Status vault(Site site, int node) {
    return site.shared(node).vault();
  }

  private static void awaitWhole(Site site) {
    site.awaitMillis(
        "every node has its fragments",
        () ->
            site.wanted().stream()
                .allMatch(node -> vault(site, node).isWhole() && vault(site, node).lacking() == 0));
  }

  private static void rest(Site site) {
    site.loaded = false;
    site.runMillis(2_000);
  }

  private static void destroy(Site site, Collection<Integer> nodes) {
    site.losePower(nodes);
    nodes.forEach(node -> site.disk(node).wipe());
  }

  private static int keeper(Site site, int part) {
    return site.wanted().stream()
        .filter(node -> site.machine(node).isUp() && (vault(site, node).keeps() >> part & 1) != 0)
        .findFirst()
        .orElseThrow();
  }

  private static List<String> fragmentsOn(Site site, int node) {
    return site.disk(node).list(Vault.FOLDER).stream()
        .filter(path -> path.matches(".*\\.\\d+"))
        .toList();
  }

  /** Tries the lowest and the highest numbers, and some at random. */
  private static void assertDecodesAfterLosingHalf(Site site, Set<Integer> members) {
    site.checkTrimming(_ -> false);
    long index = trimmedIndex(site);
    assertThat(index).isGreaterThan(Position.ORIGIN.index());
    List<Integer> nodes = new ArrayList<>(members);
    Random random = new Random(index);
    for (int turn = 0; turn < 12; turn++) {
      List<Integer> left = nodes.subList(nodes.size() / 2, nodes.size());
      for (int part = 0; part < PARTS; part++) {
        assertThat(new Fragments(part, left, site::disk).rebuild(index)).as("%s", left).isTrue();
      }
      if (turn == 0) {
        Collections.reverse(nodes);
      } else {
        Collections.shuffle(nodes, random);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 60})
  void eitherHalfOfASiteRebuildsEveryPart(int size) {
    Site site = trimmed(1, size);

    assertDecodesAfterLosingHalf(site, site.wanted());
    assertThat(new Fragments(0, site.wanted(), site::disk).ks()).containsOnly(size == 20 ? 9 : 25);
  }

  /** Each node that is out of the keepers' reach takes away some of the slack, and no safety. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 9})
  void nothingIsSealedUntilKAndHalfOfTheSiteHaveFragments(int unreached) {
    Site site = unfounded(2, 20);
    dropParcels(site, node -> node >= 20 - unreached);

    awaitTrimming(site.found());

    assertDecodesAfterLosingHalf(site, site.wanted());
  }

  @Test
  void nothingIsSealedWhileOnlyHalfOfTheSiteGetsFragments() {
    Site site = unfounded(3, 12);
    dropParcels(site, node -> node >= 6);

    site.found().runMillis(15_000);

    assertThat(fragmentsOn(site, 5)).isNotEmpty();
    assertThat(vault(site, 0).sealed()).isZero();
    assertThat(trimmedIndex(site)).isEqualTo(Position.ORIGIN.index());
  }

  @Test
  void aSiteWhoseTeamsAreEverybodyCodesNothing() {
    Site site = unfounded(4, 5);
    site.teamNodes = 5;
    site.world
        .wires()
        .filter(
            (_, _, channel, message) -> {
              History.expect(!isParcel(channel, message), "no vault sends anything");
              return false;
            });
    site.found().losePower(List.of(3, 4));

    awaitTrimming(awaitTrimming(site));

    assertThat(site.founders).allMatch(node -> site.disk(node).list(Vault.FOLDER).isEmpty());
  }

  @Test
  void fragmentsAreDeletedOnceWholeCopiesHoldTheFloorAgain() {
    Site site = unfounded(5, 7);
    site.teamNodes = 4;
    site.found().losePower(List.of(1));
    awaitTrimming(awaitTrimming(site));
    assertThat(fragmentsOn(site, 6)).isNotEmpty();

    site.start(List.of(1));
    site.awaitRecovery();
    awaitTrimming(awaitTrimming(site));

    assertThat(site.founders).allMatch(node -> site.disk(node).list(Vault.FOLDER).isEmpty());
  }

  @Test
  void theLogIsTrimmedWhileTheLargestMinorityIsDownAndOldFilesAreNotSentAgain() {
    Site site = unfounded(6, 20);
    site.bulk = new Tally.Bulk(200_000, 1 << 20, 4);
    awaitTrimming(site.found());
    long heldBytes = vault(site, 7).heldBytes();
    assertThat(heldBytes).isBetween(PARTS * 800_000L / 9, PARTS * 800_000L / 8);

    site.losePower(Site.range(11, 20));
    awaitTrimming(awaitTrimming(site));

    assertDecodesAfterLosingHalf(site, site.wanted());
    assertThat(vault(site, 7).heldBytes()).isLessThan(heldBytes + 10_000);
  }

  @Test
  void filesThatWereCopiedWholeAreCutAgainOnceTheSiteIsBack() {
    Site site = unfounded(7, 20);
    site.bulk = new Tally.Bulk(200_000, 1 << 20, 4);
    site.start(site.founders);
    site.awaitMillis("it is founded", () -> site.founders.stream().allMatch(site::ready));
    site.losePower(Site.range(11, 20));
    awaitTrimming(awaitTrimming(site));
    assertThat(vault(site, 7).heldBytes()).isGreaterThan(PARTS * 800_000L);

    site.start(Site.range(11, 20));
    site.awaitRecovery();
    awaitTrimming(awaitTrimming(site));

    assertThat(vault(site, 7).heldBytes()).isLessThan(PARTS * 800_000L / 7);
  }

  @Test
  void aDestroyedTeamIsRebuiltUnderLoad() {
    Site site = unfounded(8, 12);
    site.stateBytes = 5 << 20;
    site.settings = RaftLog.Settings.DEFAULT.checkpointingEvery(256 << 10);
    awaitTrimming(awaitTrimming(site.found()));

    destroy(site, Site.range(0, 5));
    site.runMillis(500);
    site.start(Site.range(0, 5));
    site.awaitRecovery();

    assertThat(FIRST_TEAM).anyMatch(node -> vault(site, node).rebuiltBytes() > 5 << 20);
    awaitWhole(site);
    assertDecodesAfterLosingHalf(site, site.wanted());
  }

  @Test
  void aSiteStartsAfterAPowerCutThatDestroyedTheFirstTeamAndTheLargestMinority() {
    Site site = trimmed(9, 20);

    site.losePower(site.founders);
    destroy(site, Site.range(0, 9));
    site.start(site.founders);

    site.awaitRecovery();
    assertThat(FIRST_TEAM).anyMatch(node -> vault(site, node).rebuiltBytes() > 0);
    assertDecodesAfterLosingHalf(site, site.wanted());
  }

  @Test
  void aTeamIsDestroyedAgainWhileItIsBeingRebuilt() {
    Site site = unfounded(10, 12);
    site.stateBytes = 5 << 20;
    site.settings = RaftLog.Settings.DEFAULT.checkpointingEvery(256 << 10);
    awaitTrimming(awaitTrimming(site.found()));
    FIRST_TEAM.forEach(site::wipeAndRestart);
    site.awaitMillis("it has begun", () -> vault(site, 0).rebuiltBytes() > 0);

    List.of(0, 1, 2, 6, 7).forEach(site::wipeAndRestart);

    site.awaitRecovery();
    awaitWhole(site);
  }

  @Test
  void everyDiskOfAnIdleSiteCanBeEmptiedAsSoonAsTheLastOnesAreWhole() {
    Site site = trimmed(11, 9);
    rest(site);

    for (int turn = 0; turn < 6; turn++) {
      List<Integer> nodes = IntStream.range(4 * turn, 4 * turn + 4).mapToObj(it -> it % 9).toList();
      nodes.forEach(site::wipeAndRestart);
      site.awaitMillis("they are whole", () -> nodes.stream().allMatch(site::ready));
      assertDecodesAfterLosingHalf(site, site.wanted());
    }

    site.loaded = true;
    site.awaitRecovery();
  }

  @Test
  void aNodeThatHasOnlyOlderFragmentsIsNotWhole() {
    Site site = trimmed(12, 12);
    site.losePower(List.of(11));
    awaitTrimming(awaitTrimming(site));
    Wires.Fault fault = dropParcels(site, node -> node == 11);

    site.start(List.of(11));
    site.runMillis(5_000);

    assertThat(fragmentsOn(site, 11)).isNotEmpty();
    assertThat(site.log(11).ready()).isTrue();
    assertThat(vault(site, 11).isWhole()).isFalse();
    assertThat(vault(site, 11).lackingNanos()).isGreaterThan(4_000_000_000L);
    fault.heal();
    awaitWhole(site);
  }

  @Test
  void aRestartOfAnIdleSiteSendsNoFragmentAndThenItWritesNothing() {
    Site site = trimmed(13, 9);
    rest(site);

    site.losePower(site.founders);
    site.start(site.founders);
    site.runMillis(5_000);
    long index = site.log(0).progress().appliedIndex();
    site.runMillis(20_000);

    assertThat(site.founders).allMatch(node -> vault(site, node).isWhole());
    assertThat(site.founders).allMatch(node -> vault(site, node).sentBytes() == 0);
    assertThat(site.log(0).progress().appliedIndex()).isEqualTo(index);
  }

  @Test
  void damagedFragmentsAndCataloguesAreFoundAndReplaced() {
    Site site = trimmed(14, 9);
    rest(site);
    fragmentsOn(site, 7).forEach(site.disk(7)::corrupt);
    site.runMillis(30_000);
    site.disk(8).list(Vault.FOLDER).stream()
        .filter(path -> path.endsWith("catalogue"))
        .forEach(site.disk(8)::corrupt);
    site.runMillis(30_000);

    assertThat(vault(site, 7).damagedFiles()).isGreaterThanOrEqualTo(PARTS * 4);
    assertThat(vault(site, 8).damagedFiles()).isPositive();
    for (int part = 0; part < PARTS; part++) {
      assertThat(new Fragments(part, List.of(5, 6, 7, 8), site::disk).rebuild(0)).isTrue();
    }
  }

  @Test
  void aTeamIsRebuiltPastDamagedFragments() {
    Site site = trimmed(15, 12);

    for (int node : List.of(3, 4)) {
      fragmentsOn(site, node).forEach(site.disk(node)::corrupt);
    }
    FIRST_TEAM.forEach(site::wipeAndRestart);

    site.awaitRecovery();
    assertThat(FIRST_TEAM).anyMatch(node -> vault(site, node).rebuiltBytes() > 0);
  }

  @Test
  void fragmentsOutliveSomeSecondsOfFailedReadsWhileTheirTeamIsDestroyed() {
    Site site = trimmed(27, 12);
    List<Integer> failing = List.of(6, 7, 8, 9, 10, 11);
    failing.forEach(node -> site.disk(node).failReads(true));
    FIRST_TEAM.forEach(site::wipeAndRestart);
    site.runMillis(5_000);
    List<Integer> ready = failing.stream().filter(site::ready).toList();
    failing.forEach(node -> site.disk(node).failReads(false));

    site.awaitRecovery();
    assertThat(failing).allMatch(node -> vault(site, node).damagedFiles() > 0);
    assertThat(ready).isEmpty();
  }

  /** Its first part has a file of many stripes, and is sealed for the last time. */
  private static Site withLongFragments(long seed) {
    Site site = unfounded(seed, 12);
    site.stateBytes = 5 << 20;
    site.settings = RaftLog.Settings.DEFAULT.checkpointingEvery(256 << 10);
    rest(awaitTrimming(awaitTrimming(site.found())));
    site.runMillis(5_000);
    return site;
  }

  /** Damages one byte of the node's longest fragment of the first part. */
  private static void rot(Site site, int node, int percentIntoIt) {
    MemoryDisk disk = site.disk(node);
    String path =
        fragmentsOn(site, node).stream()
            .filter(it -> it.startsWith(Vault.FOLDER + "0/"))
            .max(Comparator.comparingInt(disk::syncedSize))
            .orElseThrow();
    disk.corrupt(path, disk.syncedSize(path) / 100L * percentIntoIt);
  }

  @Test
  void aTeamIsRebuiltFromTheSoundPiecesOfFragmentsThatAreAllDamaged() {
    Site site = withLongFragments(28);
    destroy(site, FIRST_TEAM);
    Wires.Fault noRebuild = dropParcels(site, _ -> true);
    IntStream.range(3, 12).forEach(node -> rot(site, node, 8 * node));
    site.runMillis(40_000);
    assertThat(Site.range(3, 12)).allMatch(node -> vault(site, node).damagedFiles() == 1);

    noRebuild.heal();
    site.start(FIRST_TEAM);
    site.loaded = true;
    site.awaitRecovery();
  }

  @Test
  void aNodeThatHasFoundDamageIsNotWholeUntilItIsMendedEvenAfterARestart() {
    Site site = unfounded(29, 12);
    site.bulk = new Tally.Bulk(2_000, 1 << 20, 150);
    rest(awaitTrimming(site.found()));
    awaitWhole(site);
    Wires.Fault noMending = dropParcels(site, node -> node == 11);
    List<String> rotten = fragmentsOn(site, 11);
    rotten.forEach(site.disk(11)::corrupt);

    site.runMillis(30_000);
    assertThat(vault(site, 11).damagedFiles()).isEqualTo(rotten.size()).isGreaterThan(200);
    assertThat(site.ready(11)).isFalse();
    site.machine(11).kill();
    site.start(List.of(11));
    site.runMillis(3_000);
    assertThat(site.ready(11)).isFalse();
    assertThat(vault(site, 11).damagedFiles()).as("since it knew them").isZero();

    noMending.heal();
    awaitWhole(site);
  }

  @Test
  void aTeamIsRebuiltFromNodesThatTakeSecondsToLendEachPiece() {
    Site site = trimmed(26, 9);
    Map<String, Long> firstSentNanos = new HashMap<>();
    site.world
        .wires()
        .filter(
            (_, to, channel, message) -> {
              if (!isParcel(channel, message) || message[3] != LENT_PIECE) {
                return false;
              }
              // Each file's pieces are lost until they have been sent for two seconds on end.
              String file = to + Arrays.toString(Arrays.copyOf(message, 20));
              firstSentNanos.keySet().removeIf(it -> it.startsWith(to + "[") && !it.equals(file));
              long now = site.world.nanos();
              return now - firstSentNanos.computeIfAbsent(file, _ -> now) < 2_000_000_000L;
            });

    FIRST_TEAM.forEach(site::wipeAndRestart);

    site.runMillis(30_000);
    site.awaitRecovery();
  }

  @Test
  void aKeepersDamagedFilesAreNeverSealed() {
    Site site = trimmed(16, 9);
    int keeper = keeper(site, 0);
    long damagedIndex = site.log(keeper).progress().appliedIndex();

    for (int turn = 0; turn < 1_500; turn++) {
      site.disk(keeper).list(DividedNode.folderOf(0)).stream()
          .filter(path -> path.endsWith("/state") && site.disk(keeper).syncedSize(path) > 0)
          .forEach(path -> site.disk(keeper).open(path).write(5, ByteBuffer.wrap(new byte[] {-7})));
      site.runMillis(5);
    }

    assertThat(trimmedIndex(site)).isGreaterThan(damagedIndex + 500);
    FIRST_TEAM.forEach(site::wipeAndRestart);
    site.awaitRecovery();
  }

  @Test
  void aSpreadDoesNotWaitForEachAnswerOfAFarNode() {
    Site site = unfounded(25, 9);
    site.bulk = new Tally.Bulk(1_000, 1 << 20, 200);
    site.world.wires().setDelays((from, to) -> from.number() == 8 ? 100_000_000 : 200_000);
    site.found();

    long millis = site.awaitMillis("it is sealed", () -> vault(site, 0).sealed() == 0b11);

    assertThat(millis).isLessThan(200 * 100 / 3);
  }

  /** With that node the team is just a majority, so the floor would rest on its copy. */
  @Test
  void aNodeWhoseDiskHangsHoldsUpNeitherTheFloorNorASpread() {
    Site site = unfounded(30, 11);
    site.teamNodes = 6;
    awaitTrimming(site.found());
    site.disk(site.leader() == 1 ? 2 : 1).slowDown(3_600_000_000_000L);
    site.runMillis(1_000);
    awaitTrimming(awaitTrimming(site));
  }

  @Test
  void anotherKeeperTakesOverFromOneWhoseDiskHangs() {
    Site site = trimmed(31, 12);
    site.disk(keeper(site, 0)).slowDown(3_600_000_000_000L);
    site.runMillis(1_000);
    awaitTrimming(awaitTrimming(site));
  }

  @Test
  void anotherKeeperTakesOver() {
    Site site = trimmed(17, 9);

    site.losePower(List.of(keeper(site, 0)));

    awaitTrimming(awaitTrimming(site));
    assertDecodesAfterLosingHalf(site, site.wanted());
  }

  @Test
  void nodesWithoutRoomGetNoFragmentsAndStillTakeEntries() {
    Site site = unfounded(18, 12);
    site.bulk = new Tally.Bulk(4 << 20, 1 << 20, 1);
    List.of(9, 10, 11).forEach(node -> site.disk(node).setCapacity(900 << 10));
    site.entryBytes = 50;

    site.found();

    for (int millis = 0; millis < 10_000; millis++) {
      site.runMillis(1);
      assertThat(site.disk(11).list(Vault.FOLDER)).as("it begins nothing").isEmpty();
    }

    assertDecodesAfterLosingHalf(awaitTrimming(site), site.wanted());
    assertThat(site.log(11).shortOfDisk()).isFalse();
    List.of(9, 10, 11).forEach(node -> site.disk(node).setCapacity(1L << 40));
    awaitWhole(site);
  }

  /** A site that is out of space makes entries only while its log is trimmed. */
  @Test
  void aSiteWorksThroughNearlyFullDisks() {
    Site site = unfounded(23, 7);
    site.settings = new RaftLog.Settings(256 << 10, 32 << 10, 64 << 10, 0);
    site.found().loaded = false;
    for (int node : site.founders) {
      site.disk(node).setCapacity(4 << 20);
      try (Disk.File filler = site.disk(node).open("filler")) {
        filler.write(0, ByteBuffer.allocate((int) site.disk(node).freeBytes() - (320 << 10)));
      }
    }
    IntStream.range(0, TEAM_NODES).forEach(node -> site.tally(node).cannotWaitForSpace = true);
    int before = site.history.length();

    for (int turn = 0; turn < 4_000; turn++) {
      site.runMillis(5);
      site.loaded = site.tally(site.primary(0)).log.isTrimmed();
      assertThat(site.founders).noneMatch(node -> site.log(node).shortOfDisk());
    }

    assertThat((site.history.length() - before) * 600).isGreaterThan(1 << 20);
    assertDecodesAfterLosingHalf(site, site.wanted());
  }

  @Test
  void theLargestMinorityOfSixtyIsDestroyedAgainWhileItIsBeingMended() {
    Site site = trimmed(24, 60);
    Set<Integer> minority = Site.range(0, 29);
    destroy(site, minority);
    site.start(minority);
    site.awaitMillis("a repair has begun", () -> !fragmentsOn(site, 28).isEmpty());
    assertThat(site.ready(28)).isFalse();

    destroy(site, minority);

    for (int part = 0; part < PARTS; part++) {
      assertThat(new Fragments(part, Site.range(30, 60), site::disk).rebuild(0)).isTrue();
    }
    site.start(minority);
    site.awaitRecovery();
    assertDecodesAfterLosingHalf(site, site.wanted());
  }

  private static void changeMembers(Site site, Set<Integer> goal) {
    site.want(goal);
    site.start(goal.stream().filter(node -> !site.machine(node).isUp()).toList());
    site.awaitMillis(
        "the members change",
        () -> {
          site.checkTrimming(node -> !site.machine(node).isUp());
          return site.leader() >= 0 && site.log(site.leader()).progress().members().equals(goal);
        });
  }

  @Test
  void anIdleSiteCutsItsFilesAgainBeforeItShrinks() {
    Site site = trimmed(19, 20);
    rest(site);

    changeMembers(site, Site.range(0, 8));

    destroy(site, Site.range(8, 20));
    assertDecodesAfterLosingHalf(site, site.wanted());
  }

  @Test
  void aNewcomerJoinsOnlyWithItsFragments() {
    Site site = trimmed(20, 12);
    Wires.Fault fault = dropParcels(site, node -> node >= 12);

    site.want(Site.range(0, 20));
    site.start(Site.range(12, 20));
    for (int turn = 0; turn < 500; turn++) {
      site.runMillis(10);
      site.checkTrimming(_ -> false);
    }

    assertThat(site.log(site.leader()).members()).hasSize(15);
    fault.heal();
    site.awaitRecovery();
    assertDecodesAfterLosingHalf(site, site.wanted());
  }

  @Test
  void aSiteOutgrowsItsTeamsThoughASpreadTakesLongerThanTheirCheckpointsLast() {
    Site site = unfounded(22, 5);
    site.bulk = new Tally.Bulk(5_000, 1 << 20, 100);
    awaitTrimming(site.found());
    assertThat(vault(site, 0).sealed()).isZero();

    changeMembers(site, Site.range(0, 7));

    assertDecodesAfterLosingHalf(site, site.wanted());
  }

  @Test
  void theLargestMinorityIsReplacedUnderLoad() {
    Site site = trimmed(21, 20);
    destroy(site, Site.range(11, 20));
    Set<Integer> goal = new TreeSet<>(Site.range(0, 11));
    goal.addAll(Site.range(20, 29));

    changeMembers(site, goal);

    awaitWhole(site);
    assertDecodesAfterLosingHalf(site, goal);
  }
}
