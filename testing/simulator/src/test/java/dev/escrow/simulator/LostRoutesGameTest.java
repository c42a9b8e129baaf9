package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.host.NodeId;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Wires;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * At each site a minority of the nodes, often the leader and the first few, die or lose wide-area
 * routes: one way or both, to one site or to all. The rest connect the sites, so none may ever say
 * {@code cut_off}, and all must soon give verdicts in time again.
 */
class LostRoutesGameTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final long SEEDS = Long.getLong("seeds", 40);

  /** An election, and a few of the longest round trips for the new leaders to find each other. */
  private static final int RECOVERY_MILLIS = 2_500;

  @Test
  @Tag("long")
  void aMinorityOfEachSiteCannotCutItOff() {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(LostRoutesGameTest::play);
  }

  /** Its site is slow to replace a leader that has a pulse, and someone must speak meanwhile. */
  @Test
  void aSiteIsHeardWhileItsLeaderIsBusyThoughTheFirstNodesOfBothAreDown() {
    var story = new Story(15, "iad", "fra");
    IntStream.range(0, 6).forEach(node -> story.cutPower(new NodeRef(0, node)));
    IntStream.range(0, 3).forEach(node -> story.cutPower(new NodeRef(1, node)));
    story.pass(3_000);
    story.overwork(story.leader("iad"), 700);

    for (int millis = 0; millis < 700; millis += 5) {
      story.pass(5);
      if (millis >= 400)
        assertThat(story.ledger("fra").view().notUp()).as("%d ms on", millis).isZero();
    }
  }

  @Test
  void aSiteIsHeardEachTimeItsLeaderIsBusyThoughTheFarGatewaysAreDown() {
    var story = new Story(7, "iad", "fra");
    IntStream.range(0, 3).forEach(node -> story.cutPower(new NodeRef(1, node)));
    for (int stall = 0; stall < 30; stall++) {
      story.pass(3_000);
      story.overwork(story.leader("iad"), 500);
      for (int millis = 0; millis < 500; millis += 5) {
        story.pass(5);
        assertThat(story.ledger("fra").view().notUp()).isZero();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void leadersThatLoseTheirRoutesWhileUdpIsBlockedAreNoCutEither(int nodes) {
    var story = new Story(nodes, "iad", "fra");
    story.blockUdp();
    story.pass(3_000);
    List<NodeRef> leaders = List.of(story.leader("iad"), story.leader("fra"));
    leaders.forEach(leader -> loseRoutes(story, leader));

    assertThat(askEverywhere(story, leaders, 12_000))
        .map(Story.Asked::answer)
        .doesNotContain("cut_off");
    askEverywhere(story, leaders, 3_000).forEach(call -> call.gets("insufficient", 500));
  }

  /** Its late packets keep coming for a while, and must not win the traffic back. */
  @Test
  void aFollowerThatGrowsSlowStopsCarryingItsLeadersTraffic() {
    for (String far : List.of("sin", "syd")) {
      for (int nodes : List.of(5, 7)) {
        for (int nth = 1; nth < nodes; nth++) {
          var story = new Story(nodes, far, "gru");
          NodeRef asker = story.leader("gru");
          loseRoutes(story, story.leader(far));
          loseRoutes(story, asker);
          story.pass(3_000);
          story.delayFrom(story.follower(far, nth), 700);
          story.pass(1_000);

          askEverywhere(story, List.of(asker), 3_000)
              .forEach(call -> call.gets("insufficient", 500));
        }
      }
    }
  }

  @Test
  void aLeaderThatHasLostItsRoutesRaisesAnAlarm() {
    var story = new Story(3, "iad", "fra");
    Wires.Fault lost = loseRoutes(story, story.leader("iad"));
    story.pass(12_000);
    assertThat(story.alarms("iad")).singleElement().asString().contains("through other nodes");

    lost.heal();
    story.pass(1_000);
    assertThat(story.alarms("iad")).isEmpty();
  }

  private static Wires.Fault loseRoutes(Story story, NodeRef at) {
    var node = new NodeId(at.site(), at.node());
    return story
        .world
        .wires()
        .cut((a, b) -> a.site() != b.site() && (a.equals(node) || b.equals(node)));
  }

  private static void play(long seed) {
    var dice = new Dice(new SplittableRandom(seed));
    List<String> sites = dice.someOf(Story.NETWORK.sites(), dice.between(2, 4));
    int nodes = dice.oneOf(List.of(3, 5, 9, 15));
    var story = new Story(nodes, sites.toArray(String[]::new));
    story.pass(dice.between(0, 100));
    List<NodeRef> askers =
        sites.stream().map(site -> strike(story, site, sites.size(), nodes, dice)).toList();

    List<Story.Asked> early = askEverywhere(story, askers, RECOVERY_MILLIS);
    List<Story.Asked> later = askEverywhere(story, askers, 3_000);

    assertThat(early).as("seed %d", seed).map(Story.Asked::answer).doesNotContain("cut_off");
    assertThat(later).as("seed %d", seed).map(Story.Asked::answer).containsOnly("insufficient");
    assertThat(later)
        .as("seed %d", seed)
        .map(Story.Asked::tookMillis)
        .allMatch(took -> took <= 500);
  }

  /** Returns a node that it has spared. */
  private static NodeRef strike(Story story, String site, int sites, int nodes, Dice dice) {
    NodeRef leader = story.leader(site);
    List<Integer> order =
        new ArrayList<>(
            dice.chance(0.5)
                ? IntStream.range(0, nodes).boxed().toList()
                : dice.someBelow(nodes, nodes));
    if (dice.chance(0.8)) {
      order.remove(Integer.valueOf(leader.node()));
      order.addFirst(leader.node());
    }
    for (int number : order.subList(0, dice.between(0, nodes / 2))) {
      var node = new NodeId(leader.site(), number);
      int only = dice.chance(0.3) ? dice.between(0, sites - 1) : -1;
      int kind = dice.between(0, 3);
      if (kind == 0) {
        story.cutPower(new NodeRef(leader.site(), number));
      } else {
        story
            .world
            .wires()
            .cut(
                (from, to) ->
                    from.site() != to.site()
                        && (only < 0 || from.site() == only || to.site() == only)
                        && ((kind != 1 && from.equals(node)) || (kind != 2 && to.equals(node))));
      }
    }
    return new NodeRef(leader.site(), order.getLast());
  }

  private static List<Story.Asked> askEverywhere(Story story, List<NodeRef> askers, int millis) {
    List<Story.Asked> asked = new ArrayList<>();
    for (int passed = 0; passed < millis; passed += 25) {
      askers.forEach(at -> asked.add(story.ask(at, Call.redeem(Story.ACCOUNT, story.ownId(), 1))));
      story.pass(25);
    }
    return asked;
  }
}
