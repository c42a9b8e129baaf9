package dev.escrow.simulator;

import static dev.escrow.simulator.TeamRig.IAD;
import static dev.escrow.simulator.TeamRig.PARTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.feed.EventFeed;
import dev.escrow.node.config.Cluster;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A divided site follows a majority of all its nodes' files, whoever is in a part's team. */
@Tag("long")
class SiteSettingsTest {
  private static final long DAY = 86_400;
  private static final long TYPO = 8;
  private static final long FEW_BYTES = 20_000;

  private final TeamRig site = new TeamRig(21);
  private final List<Integer> all = site.rig.file.members().get(IAD);

  @Test
  void aWholeTeamsFilesDropNeitherIdsNorEvents() {
    site.handOut(site.regulars(), TYPO, FEW_BYTES);
    assertThat(site.redeem("early")).isEqualTo("yes");
    assertThat(site.work(IAD, 0, 100, 200)).containsOnly("yes");
    site.rig.pass(25_000);

    assertThat(site.redeem("early")).isEqualTo("replayed");
    assertThat(feed().lastTrimmedSeq()).isZero();
  }

  @Test
  void aMajorityOfFilesOutsideATeamSetsItsPeriod() {
    site.handOut(site.outsiders(), 2 * DAY, Cluster.DEFAULT_FEED_BYTES);
    site.rig.pass(3_000);

    assertThat(site.leadingNode().ledger().topology().retentionSeconds()).isEqualTo(2 * DAY);
  }

  @Test
  void aThinTeamTakesUpALongerPeriod() {
    site.handOut(all, TYPO, Cluster.DEFAULT_FEED_BYTES);
    site.rig.pass(3_000);
    site.losePower(site.primaryAndOthers(6));
    site.rig.pass(2_000);
    site.handOut(all, DAY, Cluster.DEFAULT_FEED_BYTES);
    site.rig.pass(3_000);
    assertThat(site.redeem("early")).isEqualTo("yes");
    site.rig.pass(25_000);

    assertThat(site.redeem("early")).isEqualTo("replayed");
  }

  @Test
  void aThinTeamTrimsItsFeed() {
    site.handOut(all, DAY, PARTS * FEW_BYTES);
    site.losePower(site.primaryAndOthers(6));
    site.rig.pass(3_000);
    assertThat(site.work(IAD, 0, 100, 200)).containsOnly("yes");

    assertThat(feed().lastTrimmedSeq()).isPositive();
  }

  private EventFeed feed() {
    return site.leadingNode().ledger().site.feed;
  }
}
