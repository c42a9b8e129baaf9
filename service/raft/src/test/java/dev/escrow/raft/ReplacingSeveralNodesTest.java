package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/**
 * One edit retires some nodes and adds as many. The site is as large afterwards as before, so it
 * must survive the loss of a minority of that many disks while the newcomers have yet to join.
 */
class ReplacingSeveralNodesTest {
  @Test
  void twoShortPausesDoNotLeaveOneDiskWithTheOnlyCopy() {
    Site site = Site.running(1, 3);
    int leader = site.leader();
    List<Integer> retiring = site.followers();
    site.founders = Site.range(0, 5);
    site.want(Set.of(leader, 3, 4));

    retiring.forEach(node -> pause(site, node));
    site.awaitEntries(100);

    int acknowledged = site.history.length();
    site.wipeAndRestart(leader);
    site.start(Site.range(3, 5));
    site.runMillis(5000);

    assertThat(Site.range(0, 5).stream().mapToInt(node -> site.tally(node).count).max().orElse(0))
        .as("the most entries that any node has, after one disk was lost")
        .isGreaterThanOrEqualTo(acknowledged);
  }

  @Test
  void elevenOfTwentyStillSyncEachEntry() {
    Site site = Site.running(1, 20);
    int leader = site.leader();
    List<Integer> retiring = site.followers().subList(0, 10);
    Set<Integer> wanted = new TreeSet<>(Site.range(0, 30));
    retiring.forEach(wanted::remove);
    site.founders = Site.range(0, 30);
    site.want(wanted);

    retiring.forEach(node -> pause(site, node));

    assertThat(site.log(leader).progress().members().size() / 2 + 1)
        .as("the disks that an entry needs")
        .isGreaterThanOrEqualTo(11);
  }

  private static void pause(Site site, int node) {
    site.machine(node).pause();
    site.runMillis(300);
    site.machine(node).resume();
    site.runMillis(1000);
  }
}
