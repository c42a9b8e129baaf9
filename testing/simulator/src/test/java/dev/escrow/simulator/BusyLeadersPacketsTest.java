package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.host.Network.Channel;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Wire;
import dev.escrow.simulator.Story.Asked;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Hardware;
import dev.escrow.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** In a site of 20 whose leader is busy, followers without a duty reach it through their relays. */
class BusyLeadersPacketsTest {
  private final Story story =
      new Story(Hardware.withPacketCost(Duration.ofNanos(400_000)), 20, "iad");
  private final Map<Integer, Integer> relayByFollower = new TreeMap<>();
  private NodeRef leader = new NodeRef(0, 0);

  @BeforeEach
  void keepTheLeaderBusy() {
    story.buy("iad", story.ownId(), 1_000_000).answer();
    leader = story.leader("iad");
    load(500);
    story
        .world
        .wires()
        .filter(
            (from, to, channel, bytes) -> {
              if (channel == Channel.LOG && Wire.decode(bytes) instanceof Message.ForRelay) {
                relayByFollower.put(from.number(), to.number());
              }
              return false;
            });
    load(50);
    redeemAtEachPlainFollower(1).forEach(call -> call.gets("yes", 100));
  }

  @Test
  void followersWithoutADutyExchangeNoCallsOrReportsWithTheLeader() {
    List<Channel> direct = new ArrayList<>();
    List<Integer> plain = plainFollowers();
    story
        .world
        .wires()
        .filter(
            (from, to, channel, _) -> {
              if ((from.number() == leader.node() && plain.contains(to.number()))
                  || (to.number() == leader.node() && plain.contains(from.number()))) {
                direct.add(channel);
              }
              return false;
            });

    redeemAtEachPlainFollower(1).forEach(call -> call.gets("yes", 60));

    assertThat(plain).hasSizeGreaterThan(8);
    assertThat(direct).doesNotContain(Channel.CALLS, Channel.INDEX);
  }

  @Test
  void aRefusalThatNeedsEverySlicesReportComesPromptly() {
    redeemAtEachPlainFollower(2_000_000).forEach(call -> call.gets("insufficient", 200));
  }

  @Test
  void aCallThatIsLostWithItsRelayIsSentAgainDirectly() {
    int node = plainFollowers().getFirst();
    machine(relayByFollower.getOrDefault(node, node)).killSilently();

    Asked call = redeemAt(node, 1);
    load(200);

    call.gets("yes", 200);
  }

  @Test
  void aRelaysDeathHoldsUpNoSliceOfTheIndex() {
    int node = plainFollowers().getFirst();
    List<Asked> refusals = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      if (i == 20) {
        machine(relayByFollower.getOrDefault(node, node)).killSilently();
      }
      refusals.add(redeemAt(leader.node(), 2_000_000));
      load(10);
    }
    load(400);

    refusals.forEach(call -> call.gets("insufficient", 400));
  }

  @Test
  void aCallJustAfterItsNodesPauseIsNotCutShortByOldReadingsOfTheLeadersClock() {
    int node = plainFollowers().getFirst();
    machine(node).pause();
    load(3_000);
    machine(node).resume();
    load(2);

    Asked call = redeemAt(node, 1);
    load(300);

    call.gets("yes", 300);
  }

  private List<Integer> plainFollowers() {
    long fronts = story.node(leader).fronts();
    return relayByFollower.keySet().stream()
        .filter(node -> (fronts >> node & 1) == 0 && !relayByFollower.containsValue(node))
        .toList();
  }

  private List<Asked> redeemAtEachPlainFollower(long units) {
    List<Asked> calls = new ArrayList<>();
    for (int node : plainFollowers()) {
      calls.add(redeemAt(node, units));
      load(20);
    }
    load(200);
    return calls;
  }

  private Asked redeemAt(int node, long units) {
    return story.ask(new NodeRef(0, node), Call.redeem(ACCOUNT, story.ownId(), units));
  }

  private void load(int millis) {
    story.everyMilli(millis, _ -> redeemAt(leader.node(), 1));
  }

  private Machine machine(int node) {
    return story.cluster.site(0).get(node).machine();
  }
}
