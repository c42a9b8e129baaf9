package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Network.Channel;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Reach;
import dev.escrow.node.status.NodeStatus;
import org.junit.jupiter.api.Test;

class OtherRulesTest {
  @Test
  void aSiteThatSpeaksUnderOtherRulesIsNotHeardAndRaisesAnAlarm() {
    var story = new Story(1, "iad", "fra");
    var upgrade =
        story
            .world
            .wires()
            .filter(
                (from, _, channel, packet) -> {
                  if (from.site() == 1
                      && (channel == Channel.SITES || channel == Channel.EXPRESS)) {
                    packet[0] = ProtocolVersion.NEWEST + 1;
                  }
                  return false;
                });
    story.pass(1000);
    assertThat(status(story).reach().get("fra")).isNotEqualTo(Reach.UP);
    assertThat(status(story).alarms()).singleElement().asString().contains("ignoring site fra");

    upgrade.heal();
    story.pass(11_000);
    assertThat(status(story).reach().get("fra")).isEqualTo(Reach.UP);
    assertThat(status(story).alarms()).isEmpty();
  }

  private static NodeStatus status(Story story) {
    return requireNonNull(story.cluster.site(0).getFirst().running()).node().status();
  }
}
