package dev.escrow.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.log.ReplicatedLog.Obstacle.Outgrown;
import dev.escrow.world.MemoryDisk;
import dev.escrow.world.NodeFailedException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A minority that goes back to old disks and an old list of nodes must not start the site. */
class OldImagesTest {
  @ParameterizedTest
  @CsvSource({"1, 2, 1", "2, 4, 1", "3, 6, 1", "4, 6, 2", "20, 38, 2"})
  void aSiteGrowsUntilItsFoundersWouldBeAMinority(int size, int most, int toRetire) {
    Site site = Site.running(1, size);
    site.start(Site.range(size, most + 1));
    moveTo(site, Site.range(0, most));

    site.want(Site.range(0, most + 1));
    site.awaitEntries(400);

    assertThat(members(site)).hasSize(most);
    assertThat(site.outgrown()).contains(new Outgrown(List.copyOf(site.founders), toRetire));
  }

  @Test
  void twentyBecomeSixtyOnceTwoOfThemAreRetired() {
    Site site = Site.running(2, 20);
    List<MemoryDisk.Snapshot> images = takeImages(site, 20);
    site.start(Site.range(20, 62));
    site.want(Site.range(1, 61));
    site.awaitEntries(100);
    assertThat(site.outgrown()).contains(new Outgrown(List.copyOf(Site.range(1, 20)), 1));

    moveTo(site, Site.range(2, 62));

    assertThat(startsFrom(site, images, Site.range(2, 20), site.founders)).isFalse();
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
    assertThat(site.outgrown()).contains(new Outgrown(List.of(0, 1, 2), 1));
  }

  @Test
  void aSiteThatOnceShrankDoesNotOutgrowTheNodesThatItKept() {
    Site site = Site.running(4, 7);
    moveTo(site, Site.range(4, 7));

    site.want(site.founders);
    site.awaitEntries(400);

    assertThat(members(site)).isEqualTo(Site.range(4, 7));
    assertThat(site.outgrown()).contains(new Outgrown(List.of(4, 5, 6), 1));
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

  /** With that one, two restored nodes would be enough, and two are a minority of five. */
  @Test
  void threeDoNotBecomeFiveWhileOneOfThemIsDown() {
    Site site = Site.running(6, 3);
    int down = site.followers().getFirst();
    site.machine(down).losePower();
    site.want(Site.range(0, 5));
    site.start(Site.range(3, 5));
    site.awaitEntries(1000);
    assertThat(members(site)).hasSize(4);

    site.machine(down).start();
    site.awaitRecovery();
  }

  /** The site keeps its size, but the node that is down would again complete the founders' roll. */
  @Test
  void aFounderIsNotTakenBackWhileAnotherHasMissedTheGrowth() {
    Site site = Site.running(6, 3);
    int down = site.followers().getFirst();
    int retired = site.followers().getLast();
    site.machine(down).losePower();
    Set<Integer> five = Site.range(0, 6);
    five.remove(retired);
    site.start(Site.range(3, 6));
    site.want(five);
    site.awaitMillis("it grows", () -> members(site).equals(five));

    site.want(Site.range(0, 5));
    site.awaitEntries(1000);
    assertThat(members(site)).doesNotContain(retired);

    site.machine(down).start();
    site.awaitRecovery();
  }

  /** They see just what the site would see if it had lost power when the images were taken. */
  @Test
  @ExpectedToFail(
      value = "A retired machine that runs on its old disk, and reaches no newer node, counts",
      withExceptions = AssertionError.class)
  void norDoesItStartWithTheHelpOfARetiredMachine() {
    Site site = Site.running(7, 3);
    List<MemoryDisk.Snapshot> images = takeImages(site, 3);
    site.start(Site.range(3, 8));
    moveTo(site, Site.range(1, 8));

    assertThat(startsFrom(site, images, site.founders, site.founders)).isFalse();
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
    site.loaded = false;
    restored.forEach(node -> site.disk(node).restore(images.get(node)));
    site.want(oldList);
    site.start(restored);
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
