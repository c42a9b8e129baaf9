package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Network.Channel;
import dev.escrow.world.Machine;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What goes between sites in datagrams, what goes on the connection, and how little of both. */
class DatagramsTest {
  @Test
  void aQuietLinkCostsALeaderFewPackets() {
    var story = new Story(3, "iad", "fra");
    Map<Channel, Integer> sent = countPacketsFrom(0, story);

    story.pass(10_000);

    assertThat(sent).containsEntry(Channel.EXPRESS, 250).containsEntry(Channel.BEACON, 100);
    assertThat(sent.get(Channel.SITES)).isLessThanOrEqualTo(20);
  }

  @Test
  void idsThatOverflowTheDatagramsShareTenPacketsASecond() {
    var story = new Story(3, "iad", "fra");
    story.buy("fra", story.mintedId("fra"), 1_000_000).answer();
    story.pass(2_000);
    Map<Channel, Integer> sent = countPacketsFrom(1, story);

    for (int millis = 0; millis < 2_000; millis++) {
      IntStream.range(0, 5).forEach(_ -> story.redeem("fra", story.ownId(), 1));
      story.pass(1);
    }

    assertThat(sent.get(Channel.SITES)).isBetween(10, 30);
    assertThat(sent.get(Channel.EXPRESS)).isLessThanOrEqualTo(60);
  }

  @Test
  void forwardedCallsCountOnceThoughDatagramsAreLostRepeatedAndReordered() {
    var story = new Story(3, "iad", "fra");
    var random = new SplittableRandom(1);
    Set<byte[]> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    var fault =
        story
            .world
            .wires()
            .filter(
                (from, to, channel, bytes) -> {
                  if (channel != Channel.EXPRESS || !seen.add(bytes)) return false;
                  Machine sender = story.cluster.site(from.site()).get(from.number()).machine();
                  for (int copies = random.nextInt(4); copies > 0; copies--) {
                    story.world.schedule(
                        random.nextLong(80_000_000), () -> sender.send(to, channel, bytes));
                  }
                  return true;
                });
    List<String> orders = Stream.generate(story::ownId).limit(300).toList();
    List<String> jobs = Stream.generate(() -> story.mintedId("iad")).limit(1_000).toList();
    var purchases = story.everyMilli(orders.size(), i -> story.buy("fra", orders.get(i), 1));
    var redemptions = story.everyMilli(jobs.size(), i -> story.redeem("fra", jobs.get(i), 1));
    story.pass(6_000);
    fault.heal();
    story.pass(1_000);

    assertThat(Stream.concat(purchases.stream(), redemptions.stream()))
        .filteredOn(call -> call.answer().equals("yes"))
        .hasSizeGreaterThan(400)
        .noneMatch(Story.Asked::replayed);
    orders.forEach(order -> story.buy("fra", order, 1).gets("yes", 500));
    var retries = story.everyMilli(jobs.size(), i -> story.redeem("fra", jobs.get(i), 1));
    assertThat(retries).filteredOn(call -> call.answer().equals("yes")).hasSize(orders.size());
    for (int i = 0; i < jobs.size(); i++) {
      if (!redemptions.get(i).answer().equals("unavailable")) {
        boolean charged = retries.get(i).answer().equals("yes") && retries.get(i).replayed();
        assertThat(charged).isEqualTo(redemptions.get(i).answer().equals("yes"));
      }
    }
  }

  @Test
  void withoutUdpACutLinkIsStillRoutedRound() {
    var story = new Story(3, "iad", "fra", "dub");
    story.blockUdp();
    story.pass(3_000);
    story.cutOneWay("iad", "fra");
    story.cutOneWay("fra", "iad");
    story.pass(1_000);

    story.buy("fra", story.ownId(), 1).gets("yes", 200);
  }

  /** What leaves on a connection at one moment shares a packet. */
  private static Map<Channel, Integer> countPacketsFrom(int site, Story story) {
    Map<Channel, Integer> sent = new EnumMap<>(Channel.class);
    Set<Long> writes = new HashSet<>();
    story
        .world
        .wires()
        .filter(
            (from, to, channel, _) -> {
              if (from.site() == site
                  && to.site() != site
                  && (channel.isDatagram() || writes.add(story.world.nanos()))) {
                sent.merge(channel, 1, Integer::sum);
              }
              return false;
            });
    return sent;
  }
}
