package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import dev.escrow.raft.model.ReplicatedLog.Obstacle.Outgrown;
import dev.escrow.raft.model.ReplicatedLog.Obstacle.Silence;
import dev.escrow.raft.model.ReplicatedLog.Obstacle.Unconfirmed;
import dev.escrow.raft.model.ReplicatedLog.Obstacle.Unfounded;
import dev.escrow.world.MemoryDisk;
import dev.escrow.world.NodeFailedException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A minority that goes back to old disks and an old list of nodes must not start the site. */
class OldImagesTest {
  @ParameterizedTest
  @CsvSource({"1, 2", "2, 4", "3, 6", "4, 8", "20, 40"})
  void aSiteGrowsUntilItsFoundersWouldBeAMinority(int size, int most) {
    Site site = Site.running(1, size);
    site.start(Site.range(size, most + 1));
    moveTo(site, Site.range(0, most));

    site.want(Site.range(0, most + 1));
    site.awaitEntries(400);

    assertThat(members(site)).hasSize(most);
    assertThat(site.outgrown()).contains(new Outgrown(List.copyOf(site.founders)));
  }

  @Test
  void twentyBecomeSixtyOnceOneOfThemIsRetired() {
    Site site = Site.running(2, 20);
    List<MemoryDisk.Snapshot> images = takeImages(site, 20);
    site.start(Site.range(20, 61));
    site.want(Site.range(0, 60));
    site.awaitEntries(100);
    assertThat(site.outgrown()).contains(new Outgrown(List.copyOf(site.founders)));

    moveTo(site, Site.range(1, 61));

    assertThat(startsFrom(site, images, site.founders, site.founders)).isFalse();
  }

  @Test
  void aRetiredFounderIsNotTakenBackAfterARestartFromCheckpoints() {
    Site site = Site.running(3, 3);
    site.start(Site.range(3, 8));
    moveTo(site, Site.range(1, 8));
    site.awaitEntries(3000);
    site.losePower(Site.range(0, 8));
    site.disk(0).wipe();
    site.start(Site.range(0, 8));
    site.awaitRecovery();

    site.want(Site.range(0, 8));
    site.awaitEntries(400);

    assertThat(members(site)).isEqualTo(Site.range(1, 8));
    assertThat(site.outgrown()).contains(new Outgrown(List.of(0, 1, 2)));
  }

  /** The list has no name that the old one lacks, so its length tells nobody anything. */
  @Test
  void theNodesThatASiteOnceShrankToDoNotStartItAfterItHasTakenTheOthersBack() {
    Site site = Site.running(4, 7);
    moveTo(site, Site.range(4, 7));
    List<MemoryDisk.Snapshot> images = takeImages(site, 7);

    moveTo(site, site.founders);

    assertThat(startsFrom(site, images, Site.range(4, 7), Site.range(4, 7))).isFalse();
  }

  /** By the old list, the nodes that have joined so far are all that the site has. */
  @Test
  void theMembersPartOfTheWayDoNotStartByThemselves() {
    Site site = Site.running(5, 3);
    site.want(Site.range(1, 12));
    site.start(Site.range(3, 4));
    site.awaitMillis("one has joined", () -> members(site).size() == 4);
    site.awaitEntries(100);
    List<MemoryDisk.Snapshot> images = takeImages(site, 4);
    site.start(Site.range(4, 12));
    site.awaitRecovery();

    assertThat(startsFrom(site, images, Site.range(0, 4), Site.range(0, 4))).isFalse();
  }

  /**
   * With the one that was down, two restored nodes are all the founders, and a minority of five.
   */
  @Test
  void aMinorityDoesNotStartWithTheHelpOfAMemberThatMissedTheGrowth() {
    Site site = Site.running(6, 3);
    int down = site.followers().getFirst();
    site.machine(down).kill();
    List<MemoryDisk.Snapshot> images = takeImages(site, 3);
    site.start(Site.range(3, 5));
    site.want(Site.range(0, 5));
    site.awaitMillis("it grows", () -> members(site).size() == 5);
    Set<Integer> others = Site.range(0, 5);
    others.remove(down);
    site.losePower(others);

    site.attended = false;
    site.want(site.founders);
    site.founders.stream()
        .filter(others::contains)
        .forEach(node -> site.disk(node).restore(images.get(node)));
    site.start(site.founders);

    assertThat(comesToVote(site, site.founders)).isFalse();
  }

  @Test
  void machinesWhoseDisksGoBackWhileTheyStayUpDoNotStart() {
    Site site = Site.running(8, 3);
    List<MemoryDisk.Snapshot> images = takeImages(site, 3);
    site.start(Site.range(3, 8));
    moveTo(site, Site.range(1, 8));
    Site.range(0, 8).forEach(node -> site.machine(node).kill());

    site.attended = false;
    site.want(site.founders);
    site.founders.forEach(node -> site.disk(node).restore(images.get(node)));
    site.start(site.founders);

    assertThat(comesToVote(site, site.founders)).isFalse();
  }

  /** Reading an old log, or waiting for a while, must not earn a machine a mark. */
  @Test
  void restoredMachinesWhoseProcessesAreRestartedDoNotStart() {
    Site site = Site.running(9, 3);
    site.start(Site.range(3, 5));
    moveTo(site, Site.range(2, 5));
    List<MemoryDisk.Snapshot> images = takeImages(site, 5);
    site.start(Site.range(5, 10));
    moveTo(site, Site.range(3, 10));
    Set<Integer> restored = Site.range(2, 5);
    assertThat(startsFrom(site, images, restored, restored)).isFalse();

    restored.forEach(node -> site.machine(node).kill());
    site.start(restored);

    assertThat(comesToVote(site, restored)).isFalse();
  }

  /** Two of the three have never restarted, but one of those has been replaced by another. */
  @Test
  void aReplacedMachineDoesNotStartBesideARetiredOne() {
    Site site = Site.running(10, 3);
    replaceNodeOne(site);
    site.machine(0).kill();
    List<MemoryDisk.Snapshot> images = takeImages(site, 3);
    growToSevenAndLosePower(site);

    site.disk(2).restore(images.get(2));
    site.start(site.founders);

    assertThat(comesToVote(site, site.founders)).isFalse();
  }

  /** Its own attempts to start are numbered like its replacement's, and may be the higher. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aReplacedMachineThatHasBeenTryingMeanwhileDoesNotStart(long seed) {
    Site site = Site.running(seed, 3);
    replaceNodeOne(site);
    site.machine(0).kill();
    List<MemoryDisk.Snapshot> images = takeImages(site, 3);
    growToSevenAndLosePower(site);
    for (int attempt = 0; attempt < 5; attempt++) {
      site.machine(1).start();
      site.runMillis(200);
      site.machine(1).kill();
    }

    site.disk(2).restore(images.get(2));
    site.start(site.founders);

    assertThat(comesToVote(site, site.founders)).isFalse();
  }

  @Test
  void aReplacedMachineWhoseReplacementIsOnNoOldDiskDoesNotStart() {
    Site site = Site.running(14, 3);
    List<MemoryDisk.Snapshot> images = takeImages(site, 3);
    replaceNodeOne(site);
    site.machine(0).kill();
    growToSevenAndLosePower(site);

    List.of(0, 2).forEach(node -> site.disk(node).restore(images.get(node)));
    site.start(site.founders);

    assertThat(comesToVote(site, site.founders)).isFalse();
  }

  /** Their logs admit other nodes' runs from before they joined, which proves nothing of theirs. */
  @Test
  void laterMembersWhoseDisksGoBackWhileTheyStayUpDoNotStart() {
    Site site = new Site(15, 3);
    site.settings = RaftLog.Settings.DEFAULT;
    site.found();
    site.wipeAndRestart(site.followers().getFirst());
    site.awaitRecovery();
    Set<Integer> restored = Site.range(3, 6);
    site.start(restored);
    moveTo(site, restored);
    site.awaitEntries(100);
    List<MemoryDisk.Snapshot> images = takeImages(site, 6);
    site.start(Site.range(6, 10));
    moveTo(site, Site.range(3, 10));
    Site.range(0, 10).forEach(node -> site.machine(node).kill());

    site.attended = false;
    site.want(restored);
    restored.forEach(node -> site.disk(node).restore(images.get(node)));
    site.start(restored);

    assertThat(comesToVote(site, restored)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 20})
  void aSiteWhoseProcessesAreAllKilledStartsByItselfIfHalfOfItsMachinesStayedUp(int size) {
    Site site = Site.running(11, size);
    site.attended = false;
    site.founders.forEach(node -> site.machine(node).kill());
    site.losePower(Site.range(0, size / 2));

    site.start(site.founders);

    site.awaitRecovery();
  }

  @Test
  void aSiteThatLostPowerStartsAtTheWordOfAnOperatorWhoListsTheSameNodes() {
    Site site = Site.running(12, 3);
    site.attended = false;
    site.losePower(site.founders);
    site.start(site.founders);
    site.assertStalled();
    assertThat(site.log(0).obstacle()).contains(new Unconfirmed());

    site.founders.forEach(
        node -> assertThat(site.log(node).confirmMembers(Site.range(1, 8))).isPresent());
    site.assertStalled();
    site.founders.forEach(
        node -> assertThat(site.log(node).confirmMembers(site.founders)).isEmpty());

    site.awaitRecovery();
  }

  /** With no node to name, the alarm would blame a full disk. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noAlarmComesBetweenTheEndOfALongWaitAndTheElection(boolean awaitsNode) {
    Site site = Site.running(12, 3);
    site.attended = awaitsNode;
    site.losePower(site.founders);
    site.start(Site.range(0, awaitsNode ? 2 : 3));
    site.runMillis(11_000);

    site.attended = true;
    site.start(Site.range(awaitsNode ? 2 : 3, 3));

    site.awaitRecovery(
        () -> assertThat(site.log(0).obstacle()).isNotEqualTo(Optional.of(new Silence(List.of()))));
  }

  /** The site may have had other members since, and the last node may be an old image. */
  @Test
  void anOperatorsWordDoesNotStartItLongAfterwards() {
    Site site = Site.running(12, 3);
    site.attended = false;
    site.losePower(site.founders);
    site.start(Site.range(0, 2));
    List.of(0, 1)
        .forEach(node -> assertThat(site.log(node).confirmMembers(site.founders)).isEmpty());
    site.runMillis(4000);

    site.machine(2).start();

    assertThat(comesToVote(site, site.founders)).isFalse();
  }

  /**
   * Its nodes see just what those of {@link #oldImagesDoNotStartWithTheHelpOfARetiredMachine} see.
   */
  @Test
  @ExpectedToFail(
      value = "A site that lost power, and reaches no other site, waits for an operator",
      withExceptions = KnownBug.class)
  void aSiteThatLostPowerStartsWithNobodysWord() {
    Site site = Site.running(7, 3);

    KnownBug.showsIf(
        !startsFrom(site, takeImages(site, 3), site.founders, site.founders), "the site waits");
  }

  /** They see just what they saw when the site was new. */
  @Test
  void theFoundersDoNotStartASiteFromImagesThatHoldNoData() {
    Site site = new Site(13, 3);
    List<MemoryDisk.Snapshot> images = takeImages(site, 3);
    site.found();
    site.start(Site.range(3, 8));
    moveTo(site, Site.range(1, 8));

    assertThat(startsFrom(site, images, site.founders, site.founders)).isFalse();
  }

  /** The first machine is only out of reach, and goes on as the site. */
  @Test
  void theReplacementOfASitesOnlyNodeDoesNotFoundASecondSite() {
    Site site = Site.running(19, 1);
    site.attended = false;

    site.machine(Site.TWIN).start();

    assertThat(comesToVote(site, Set.of(Site.TWIN))).isFalse();
    assertThat(site.log(Site.TWIN).obstacle()).contains(new Unfounded());
  }

  /** One sees just what it would in a cut, and the other what it would after a loss of power. */
  @Test
  @ExpectedToFail(
      value = "A copy of a site's only node starts on an operator's word, though the first runs on",
      withExceptions = KnownBug.class)
  void aCopyOfASitesOnlyNodeDoesNotServeBesideIt() {
    Site site = Site.running(20, 1);

    site.disk(Site.TWIN).restore(site.disk(0).snapshot());
    site.machine(Site.TWIN).start();

    KnownBug.showsIf(comesToVote(site, Set.of(Site.TWIN)) && site.ready(0), "both serve");
  }

  /** They see just what the site would see if it had lost power when the images were taken. */
  @Test
  void oldImagesDoNotStartWithTheHelpOfARetiredMachine() {
    Site site = Site.running(7, 3);
    List<MemoryDisk.Snapshot> images = takeImages(site, 3);
    site.start(Site.range(3, 8));
    moveTo(site, Site.range(1, 8));

    assertThat(startsFrom(site, images, site.founders, site.founders)).isFalse();
  }

  /** The newest list is the images' own again, but the site of seven has not yet seen it. */
  @Test
  void anOperatorsWordDoesNotStartOldImagesDuringAnEditThatGoesBackToTheirList() {
    Site site = Site.running(16, 3);
    List<MemoryDisk.Snapshot> images = takeImages(site, 3);
    site.start(Site.range(3, 8));
    moveTo(site, Site.range(1, 8));
    site.losePower(Site.range(0, 8));

    site.want(site.founders);
    site.founders.forEach(node -> site.disk(node).restore(images.get(node)));
    site.start(site.founders);

    assertThat(comesToVote(site, site.founders)).isFalse();
  }

  @Test
  void oldImagesNameTheNodesThatTheyLackAndJoinTheRealSiteOnceThoseAreUp() {
    Site site = Site.running(16, 3);
    List<MemoryDisk.Snapshot> images = takeImages(site, 3);
    site.start(Site.range(3, 8));
    moveTo(site, Site.range(1, 8));
    site.losePower(Site.range(0, 8));
    site.want(site.founders);
    site.founders.forEach(node -> site.disk(node).restore(images.get(node)));
    site.start(site.founders);
    site.assertStalled();
    assertThat(site.log(0).obstacle()).contains(new Silence(List.of(3, 4, 5, 6, 7)));

    site.start(Site.range(3, 8));

    site.awaitRecovery();
  }

  @Test
  void aNodeThatWasListedAndRetiredDuringTheOutageCanBeDeclaredLost() {
    Site site = Site.running(17, 3);
    site.losePower(site.founders);
    site.want(Site.range(0, 4));
    site.want(site.founders);
    site.start(site.founders);
    site.assertStalled();

    assertThat(site.declareLost(3)).isEmpty();

    site.awaitRecovery();
  }

  /** But for its record of returns, the newest file is the very one that the images had. */
  @Test
  void oldImagesDoNotStartThoughTheEditsSinceHaveOnlyTakenRetiredNodesBack() {
    Site site = Site.running(18, 7);
    Set<Integer> restored = Site.range(4, 7);
    moveTo(site, restored);
    List<MemoryDisk.Snapshot> images = takeImages(site, 7);
    moveTo(site, site.founders);
    site.losePower(site.founders);

    site.want(restored);
    restored.forEach(node -> site.disk(node).restore(images.get(node)));
    site.start(restored);

    assertThat(comesToVote(site, restored)).isFalse();
    assertThat(site.log(4).obstacle()).contains(new Silence(List.of(0, 1, 2, 3)));
    site.loaded = true;
    site.start(Site.range(0, 4));
    site.awaitRecovery();
  }

  @Test
  void aNodeThatCameBackAndLeftAgainIsNotAwaited() {
    Site site = Site.running(18, 4);
    Set<Integer> three = Site.range(0, 3);
    List.of(three, site.founders, three).forEach(members -> moveTo(site, members));
    site.losePower(site.founders);

    site.start(three);

    site.awaitRecovery();
  }

  /** Its first machine stays up. */
  private static void replaceNodeOne(Site site) {
    site.machine(1).kill();
    site.machine(Site.TWIN + 1).start();
    site.awaitMillis("the replacement is ready", () -> site.ready(Site.TWIN + 1));
    site.awaitEntries(10);
  }

  /** Nodes that start afterwards have the first list, and no operator. */
  private static void growToSevenAndLosePower(Site site) {
    site.start(Site.range(3, 8));
    site.want(Site.range(1, 8));
    site.awaitMillis(
        "it grows", () -> site.leader() >= 0 && members(site).equals(Site.range(1, 8)));
    site.losePower(Site.range(2, 8));
    site.machine(Site.TWIN + 1).losePower();
    site.attended = false;
    site.want(site.founders);
  }

  private static void moveTo(Site site, Set<Integer> members) {
    site.want(members);
    site.awaitRecovery();
  }

  private static Set<Integer> members(Site site) {
    return new TreeSet<>(site.log(site.leader()).progress().members());
  }

  private static List<MemoryDisk.Snapshot> takeImages(Site site, int machines) {
    return Site.range(0, machines).stream().map(node -> site.disk(node).snapshot()).toList();
  }

  /** Whether the restored nodes come to vote, while all the others are down. */
  private static boolean startsFrom(
      Site site, List<MemoryDisk.Snapshot> images, Set<Integer> restored, Set<Integer> oldList) {
    site.losePower(site.wanted());
    site.losePower(restored);
    site.attended = false;
    restored.forEach(node -> site.disk(node).restore(images.get(node)));
    site.want(oldList);
    site.start(restored);
    return comesToVote(site, restored);
  }

  private static boolean comesToVote(Site site, Set<Integer> restored) {
    site.loaded = false;
    try {
      site.runMillis(3000);
    } catch (NodeFailedException e) {
      if (String.valueOf(e.getMessage()).endsWith("a term has one leader")) {
        return true; // They have elected another leader for a term that had one.
      }
      throw e;
    }
    return restored.stream().anyMatch(site::ready);
  }
}
