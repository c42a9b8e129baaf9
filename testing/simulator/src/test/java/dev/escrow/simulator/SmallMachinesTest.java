package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Network;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Hardware;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Twelve large sites, on machines that could handle only so many packets. */
@Tag("long")
class SmallMachinesTest {
  /** Twice what a packet and its acknowledgement cost the one-core machines of BENCHMARKS.md. */
  private static final Duration PACKET_COST = Duration.ofNanos(260_000);

  private static final List<String> SITES = Story.NETWORK.sites();

  private final Story story =
      new Story(Hardware.withPacketCost(PACKET_COST), 20, SITES.toArray(String[]::new));
  private final Map<NodeId, Integer> packets = new HashMap<>();
  private final Map<NodeId, Set<NodeId>> dialled = new HashMap<>();

  @Test
  void leadersThatAllStallAtOnceDoNotKeepEachOtherBusy() {
    story.world.wires().filter(this::count);
    int calm = mostPacketsInASecond();
    var leaders = SITES.stream().map(story::leader).toList();

    leaders.forEach(leader -> story.overwork(leader, 600));
    story.pass(3_500);

    assertThat(mostPacketsInASecond()).isLessThan(calm * 11 / 10);
    assertThat(SITES.stream().map(story::leader)).isEqualTo(leaders);
    assertEverySiteServes();
  }

  @Test
  void electionsEverywhereAtOnceAreOverInASecond() {
    SITES.stream().map(story::leader).toList().forEach(story::cutPower);
    story.pass(1_000);

    assertEverySiteServes();
  }

  @Test
  void whenTheSpokesmanDiesTooAnotherTakesOverBeforeItsSiteIsMissed() {
    var leader = story.leader("fra");
    story.overwork(leader, 700);
    story.pass(300);

    story.cutPower(new NodeRef(leader.site(), leader.node() == 4 ? 3 : 4));

    for (int millis = 0; millis < 350; millis += 5) {
      story.pass(5);
      assertThat(story.ledger("iad").view().notUp()).isZero();
    }
  }

  /** Each connection costs a handshake, and they would all come at the heal. */
  @Test
  void aLeaderThatIsCutOffTriesFewOfAFarSitesNodes() {
    var leader = story.leader("syd");
    story.isolate("syd");
    story.pass(2_000);
    story.world.wires().filter(this::count);
    story.pass(1_000);

    assertThat(dialled.get(new NodeId(leader.site(), leader.node())))
        .filteredOn(to -> to.site() == 0)
        .hasSizeLessThanOrEqualTo(Network.GATEWAYS + 3);
  }

  private void assertEverySiteServes() {
    story.buy(SITES.getFirst(), story.ownId(), 1_000).gets("yes", 500);
    SITES.stream()
        .map(site -> story.redeem(site, story.ownId(), 1))
        .toList()
        .forEach(asked -> asked.gets("yes", 500));
  }

  private int mostPacketsInASecond() {
    packets.clear();
    story.pass(1_000);
    return packets.values().stream().max(Integer::compare).orElseThrow();
  }

  private boolean count(NodeId from, NodeId to, Channel channel, byte[] message) {
    Stream.of(from, to).forEach(node -> packets.merge(node, 1, Integer::sum));
    if (!channel.isDatagram()) dialled.computeIfAbsent(from, _ -> new HashSet<>()).add(to);
    return false;
  }
}
