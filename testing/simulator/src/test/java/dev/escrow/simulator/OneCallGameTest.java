package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.simulator.Story.Asked;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each ID has one call, of which the nodes make copies as leaders change at both ends and links
 * fail. Its refusal is final, and its yes is no replay.
 */
@Tag("long")
class OneCallGameTest {
  private static final List<String> SITES = List.of("iad", "syd", "fra", "ord");

  @Test
  void theCopiesOfACallActAsOne() {
    int first = Integer.getInteger("first", 0);
    List<String> failures =
        IntStream.range(first, first + Integer.getInteger("seeds", 60))
            .parallel()
            .boxed()
            .flatMap(seed -> new Game(seed).play().stream().map(s -> "seed " + seed + ": " + s))
            .toList();

    assertThat(failures).isEmpty();
  }

  /** In these seeds a purchase was resent while its first copy was still parked. */
  @ParameterizedTest
  @ValueSource(ints = {124, 248, 429})
  void aPurchaseDoesNotReplayItsOwnParkedCopy(int seed) {
    assertThat(new Game(seed).play()).isEmpty();
  }

  private static final class Game {
    private record Made(Call call, Asked asked) {}

    private final SplittableRandom random;
    private final List<String> sites;
    private final Story story;
    private final List<Made> made = new ArrayList<>();

    Game(int seed) {
      random = new SplittableRandom(seed);
      sites = SITES.subList(0, 2 + random.nextInt(3));
      story = new Story(3, sites.toArray(String[]::new));
    }

    List<String> play() {
      for (int faults = 2 + random.nextInt(8); faults > 0; faults--) {
        story.world.schedule(random.nextLong(900_000_000), this::fault);
      }
      for (int i = 0; i < 150; i++) {
        call("account-" + i);
        story.pass(random.nextInt(12));
      }
      story.pass(10_000);
      List<String> failures = new ArrayList<>();
      List<Asked> lookups =
          made.stream()
              .map(m -> story.ask(anyNode(), Call.lookup(m.call.account(), m.call.id())))
              .toList();
      for (int i = 0; i < made.size(); i++) {
        Made each = made.get(i);
        String answer = each.asked.answer();
        if (each.asked.replayed()) {
          failures.add(each.call + " was a replay");
        } else if (each.call.awaitsDecision() && answer.equals("unavailable")) {
          failures.add(each.call + " was never decided");
        } else if (List.of("insufficient", "cut_off").contains(answer)
            && !lookups.get(i).answer().equals("not_found")) {
          failures.add(each.call + " was told " + answer + ", and " + lookups.get(i).answer());
        }
      }
      return failures;
    }

    /** A redemption's account is empty until a top-up that races with it. */
    private void call(String account) {
      String id = random.nextInt(3) == 0 ? story.ownId() : story.mintedId(anySite());
      boolean buying = random.nextInt(3) == 0;
      Call call = buying ? Call.purchase(account, id, 1) : Call.redeem(account, id, 1);
      if (random.nextBoolean()) {
        made.add(
            new Made(
                call.awaitingDecision(),
                story.ask(anyNode(), call.awaitingDecision(), Duration.ofSeconds(8))));
      } else {
        made.add(new Made(call, story.ask(anyNode(), call)));
      }
      if (!buying) {
        Call topUp = Call.purchase(account, story.mintedId(anySite()), 1);
        story.world.schedule(random.nextLong(600_000_000), () -> story.ask(anyNode(), topUp));
      }
    }

    private void fault() {
      int site = random.nextInt(sites.size());
      int other = random.nextInt(sites.size());
      Wires wires = story.world.wires();
      switch (random.nextInt(10)) {
        case 0, 1, 2 -> withLeader(site, story::passTheLead);
        case 3, 4 -> {
          withLeader(site, story::passTheLead);
          briefly(
              20,
              wires.filter(
                  (a, b, channel, _) ->
                      a.site() == site && b.site() == site && channel == Channel.SITES));
        }
        case 5 ->
            withLeader(
                site,
                leader -> {
                  story.cluster.setPaused(leader, true);
                  story.world.schedule(
                      random.nextLong(800_000_000), () -> story.cluster.setPaused(leader, false));
                });
        case 6 ->
            withLeader(
                site,
                leader -> {
                  var alone = new NodeId(site, leader.node());
                  briefly(
                      800,
                      wires.cut(
                          (a, b) -> a.site() == b.site() && (a.equals(alone) || b.equals(alone))));
                });
        case 7 -> briefly(2_500, story.isolate(sites.get(site)));
        case 8 -> story.losePackets(sites.get(site), random.nextInt(300));
        default -> {
          if (site != other) {
            briefly(600, story.delayOneWay(sites.get(site), sites.get(other), random.nextInt(400)));
          }
        }
      }
    }

    private void withLeader(int site, Consumer<NodeRef> fault) {
      story.cluster.leader(site).ifPresent(node -> fault.accept(new NodeRef(site, node)));
    }

    private void briefly(long atMostMillis, Wires.Fault fault) {
      story.world.schedule(random.nextLong(atMostMillis * 1_000_000), fault::heal);
    }

    private String anySite() {
      return sites.get(random.nextInt(sites.size()));
    }

    private NodeRef anyNode() {
      return new NodeRef(random.nextInt(sites.size()), random.nextInt(3));
    }
  }
}
