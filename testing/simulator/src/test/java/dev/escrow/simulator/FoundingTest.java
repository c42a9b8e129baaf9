package dev.escrow.simulator;

import static dev.escrow.simulator.LoneSite.job;
import static dev.escrow.simulator.LoneSite.range;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Reply;
import dev.escrow.store.Store;
import java.util.List;
import org.junit.jupiter.api.Test;

/** However its cluster file is edited, a site is founded once, and keeps its yeses. */
class FoundingTest {
  private static final List<Integer> OLD = range(0, 3);
  private static final List<Integer> NEW = range(3, 6);

  private final LoneSite site = new LoneSite(1, OLD.size(), Store.Settings.DEFAULTS);

  FoundingTest() {
    site.buy(100);
  }

  @Test
  void newcomersThatReplaceEveryNodeInOneEditWaitForThem() {
    redeemAt(0);
    var cut = site.world.wires().unplug(id -> OLD.contains(id.number()));
    site.editFile(NEW);
    site.handOutFile();
    site.start(NEW);
    assertNoneServes(NEW);

    cut.heal();
    assertYesIsKeptBy(NEW);
  }

  @Test
  void newcomersMayStartBeforeTheOthersHaveReadTheFile() {
    redeemAt(0);
    site.editFile(NEW);
    site.start(NEW);
    assertNoneServes(NEW);

    site.handOutFile();
    assertYesIsKeptBy(NEW);
  }

  @Test
  void theOneNodeThatStaysMayLoseItsDisk() {
    redeemAt(0);
    site.losePower(OLD);
    site.wipe(List.of(2));
    site.editFile(range(2, 5));
    site.start(range(2, 5));
    assertNoneServes(range(2, 5));

    site.start(range(0, 2));
    assertYesIsKeptBy(range(2, 5));
  }

  @Test
  void theFoundersMayComeBackOnEmptyDisks() {
    moveToNewNodes();
    site.wipe(OLD);
    goBackWhileTheNewNodesAreCutOff();
  }

  @Test
  void oneOfThemMayStillHaveItsDiskFromBeforeTheMove() {
    site.losePower(List.of(2));
    moveToNewNodes();
    site.wipe(range(0, 2));
    goBackWhileTheNewNodesAreCutOff();
  }

  @Test
  void aSiteWhoseRetiredNodesAreGoneRecoversFromALossOfPowerAndOfADisk() {
    moveToNewNodes();
    site.losePower(range(0, 6));
    site.wipe(List.of(3));
    site.start(NEW);
    assertYesIsKeptBy(NEW);
  }

  private void moveToNewNodes() {
    site.editFile(NEW);
    site.handOutFile();
    site.start(NEW);
    site.pass(5000);
    redeemAt(3);
  }

  private void goBackWhileTheNewNodesAreCutOff() {
    var cut = site.world.wires().unplug(id -> NEW.contains(id.number()));
    site.editFile(OLD);
    site.handOutFile();
    site.start(OLD);
    assertNoneServes(OLD);

    cut.heal();
    assertYesIsKeptBy(OLD);
  }

  private void redeemAt(int node) {
    assertThat(site.ask(node, job(0))).isEqualTo(new Reply.Yes(1, LoneSite.NAME, false));
  }

  private void assertNoneServes(List<Integer> nodes) {
    site.pass(3000);
    assertThat(nodes).noneMatch(site::serves);
  }

  private void assertYesIsKeptBy(List<Integer> nodes) {
    site.pass(10_000);
    assertThat(nodes).allMatch(site::serves).contains(site.leader());
    assertThat(site.ask(site.leader(), job(0))).isEqualTo(new Reply.Yes(1, LoneSite.NAME, true));
  }
}
