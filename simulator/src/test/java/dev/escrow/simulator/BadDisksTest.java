package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Reply;
import dev.escrow.store.Store;
import org.junit.jupiter.api.Test;

/** Whole nodes, whose log and store share a disk that is full or damaged. */
class BadDisksTest {
  private static final int JOBS = 20_000;

  /** No checkpoint is small enough to be read in full at a restart, as with gigabytes of IDs. */
  private static final Store.Settings LARGE = new Store.Settings(1 << 20, 64 << 10, 4 << 20, 0);

  @Test
  void aRestartOnFullDisksDoesNotTakeTheCheckpointsForDamaged() {
    LoneSite site = withJobs(3);
    site.losePower(site.members());
    site.members().forEach(node -> site.disk(node).setCapacity(0));
    site.start(site.members());
    site.pass(2000);

    site.members().forEach(node -> site.disk(node).setCapacity(1L << 40));
    site.pass(5000);
    assertEveryJobIsRemembered(site);

    // The checkpoints that they started from are gone by now.
    site.losePower(site.members());
    site.start(site.members());
    site.pass(5000);
    assertEveryJobIsRemembered(site);
  }

  @Test
  void oneFullDiskOfFiveDoesNotHoldUpTheSiteAfterALossOfPower() {
    LoneSite site = withJobs(5);
    site.losePower(site.members());
    site.disk(4).setCapacity(0);
    site.start(site.members());
    site.pass(2000);
    assertThat(LoneSite.range(0, 4)).allMatch(site::serves);

    site.disk(4).setCapacity(1L << 40);
    site.pass(2000);
    assertEveryJobIsRemembered(site);
  }

  private static LoneSite withJobs(int nodes) {
    var site = new LoneSite(1, nodes, LARGE);
    site.buy(JOBS);
    assertThat(site.redeem(JOBS)).containsOnly(new Reply.Yes(1, LoneSite.NAME, false));
    return site;
  }

  private static void assertEveryJobIsRemembered(LoneSite site) {
    assertThat(site.members()).allMatch(site::serves);
    assertThat(site.redeem(JOBS)).containsOnly(new Reply.Yes(1, LoneSite.NAME, true));
  }
}
