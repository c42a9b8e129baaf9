package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.ProtocolVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which protocol version a new site follows. */
class FoundingVersionTest {
  @Test
  void everySiteOfANewClusterFollowsTheNewestVersionWithNoOrder() {
    var story = new Story(3, "iad", "fra", "sin");

    assertThat(List.of("iad", "fra", "sin"))
        .map(site -> story.ledger(site).activeVersion())
        .containsOnly(ProtocolVersion.NEWEST);
  }

  @Test
  void aSiteThatMayBeJoiningAcceptsNoVersionBeforeItHasHeardItsCluster() {
    var story = new Story(world -> world.wires().unplug(node -> node.site() == 1), 3, "iad", "fra");

    assertThat(story.ledger("fra").site.upgrade.accepted()).isEqualTo(ProtocolVersion.OLDEST);
  }
}
