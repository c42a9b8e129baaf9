package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A node whose state machine is behind with its writes applies no more until it has caught up. */
class BackPressureTest {
  private static final int ENTRIES_IN_FLIGHT = 2;

  private final Site site = Site.running(1, 3);

  private void assertAppliesNothingUntilRelieved(int node) {
    Tally tally = site.tally(node);
    int count = tally.count;
    tally.congested = true;
    site.awaitEntries(1000);
    assertThat(tally.count).isLessThanOrEqualTo(count + ENTRIES_IN_FLIGHT);

    tally.congested = false;
    site.awaitRecovery();
  }

  @Test
  void aCongestedFollowerIsLeftBehind() {
    assertAppliesNothingUntilRelieved(site.followers().getFirst());
  }

  @Test
  void aCongestedLeaderHandsOver() {
    assertAppliesNothingUntilRelieved(site.leader());
  }

  @Test
  void aSiteWaitsWhileAllOfItsNodesAreCongested() {
    site.founders.forEach(node -> site.tally(node).congested = true);
    site.assertStalled();

    site.founders.forEach(node -> site.tally(node).congested = false);
    site.awaitRecovery();
  }

  @Test
  void aNodeThatIsCatchingUpStopsFetchingWhileItIsCongested() {
    var large = new Site(1, 3);
    large.settings = RaftLog.Settings.DEFAULT;
    large.entryBytes = 20_000;
    int away = large.found().followers().getFirst();
    large.machine(away).kill();
    int had = large.history.length();
    large.awaitEntries(1000);
    large.machine(away).start();
    large.awaitMillis("it has begun to catch up", () -> large.tally(away).count > had);

    large.tally(away).congested = true;
    large.runMillis(1000);
    assertThat(large.tally(away).count).isLessThan(had + 50);

    large.tally(away).congested = false;
    large.awaitRecovery();
  }
}
