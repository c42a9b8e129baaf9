package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.bugs.KnownBug;
import dev.escrow.host.Network.Channel;
import dev.escrow.node.Decoders;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Machine;
import dev.escrow.world.Wires;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  @ExpectedToFail(
      value = "A connection's silence may be a lost packet, so without UDP a cut takes 10 s",
      withExceptions = KnownBug.class)
  void withoutUdpACutGetsItsVerdictAfterItsFirstSecond() {
    var story = new Story(3, "iad", "fra");
    story.blockUdp();
    story.pass(3_000);
    story.isolate("fra");
    story.pass(1_200);

    story.redeem("fra", story.ownId(), 1).knownToBeUnavailable().gets("cut_off", 200);
  }

  @Test
  void aSlowLinkThatLosesUdpIsNoCut() {
    for (int delayMillis : List.of(0, 50, 100, 200, 400, 590)) {
      for (boolean bothWays : List.of(false, true)) {
        var story = new Story(3, "gru", "sin");
        story.delayOneWay("gru", "sin", delayMillis);
        story.delayOneWay("sin", "gru", delayMillis);
        story.pass(5_000);
        dropDatagrams(story, (from, _, _, _) -> bothWays || from.site() == 0);

        assertThat(
                story.everyMilli(
                    3_000, i -> story.redeem(i % 2 == 0 ? "gru" : "sin", story.ownId(), 1)))
            .as("with %d ms added each way", delayMillis)
            .noneMatch(call -> call.answer().equals("cut_off"));
      }
    }
  }

  @Test
  void aLeadersDeathJustAfterUdpIsLostIsNoCut() {
    for (int afterMillis = 400; afterMillis <= 800; afterMillis += 50) {
      for (boolean bothWays : List.of(false, true)) {
        var story = new Story(3, "gru", "sin");
        dropDatagrams(story, (from, _, _, _) -> bothWays || from.site() == 0);
        story.pass(afterMillis);
        story.cutPower(story.leader("gru"));

        assertThat(story.everyMilli(2_000, _ -> story.redeem("sin", story.ownId(), 1)))
            .as("after %d ms", afterMillis)
            .noneMatch(call -> call.answer().equals("cut_off"));
      }
    }
  }

  /** With most links cut, beacons are long, since they pass on the reports of other sites. */
  @Test
  void everyDatagramPassesAPathWhoseMtuIs1280() {
    List<String> sites = Story.NETWORK.sites();
    var story = new Story(1, sites.toArray(String[]::new));
    var sizes = new IntSummaryStatistics();
    dropDatagrams(
        story,
        (_, _, _, bytes) -> {
          sizes.accept(bytes.length);
          return false;
        });
    story.world.wires().cut((a, b) -> a.site() * b.site() > 0 && (a.site() + b.site()) % 3 != 0);
    var random = new SplittableRandom(1);
    for (int i = 0; i < 40_000; i++) {
      String account = "account-" + random.nextInt(5_000);
      story.ask(
          story.leader(sites.get(random.nextInt(sites.size()))),
          i % 2 == 0
              ? Call.purchase(account, story.ownId(), 5)
              : Call.redeem(account, story.ownId(), 5));
      story.pass(i % 20 == 0 ? 1 : 0);
    }

    int ipv6UdpAndSealBytes = 40 + 8 + 32;
    assertThat(sizes.getMax() + ipv6UdpAndSealBytes).isBetween(1_200, 1_280);
  }

  @Test
  void datagramsThatReachOnlyTheFarSitesFollowersAreNotReliedOn() {
    var story = new Story(3, "iad", "syd");
    int leader = story.leader("iad").node();
    dropDatagrams(story, (_, to, _, _) -> to.site() == 0 && to.number() == leader);
    story.pass(3_000);

    story
        .everyMilli(5_000, _ -> story.buy("syd", story.ownId(), 1))
        .forEach(call -> call.gets("yes", 250));
  }

  @Test
  void aPathThatDropsOnlyLongDatagramsDoesNotHoldRightsUpForEver() {
    var story = new Story(3, "iad", "fra");
    List<String> accounts = IntStream.range(0, 40).mapToObj(i -> "account-" + i).toList();
    accounts.forEach(name -> story.ask(story.leader("iad"), Call.purchase(name, "order", 5)));
    story.pass(1_000);
    dropDatagrams(story, (_, _, _, bytes) -> bytes.length > 512);
    Supplier<List<Story.Asked>> redeemAll =
        () ->
            accounts.stream()
                .map(name -> story.ask(story.leader("fra"), Call.redeem(name, "job", 5)))
                .toList();

    var _ = redeemAll.get();
    story.pass(5_000);

    redeemAll.get().forEach(call -> call.gets("yes", 500));
  }

  /** Seed 7 found this. A break takes away the time that forwarding gives a call. */
  @ParameterizedTest
  @ValueSource(longs = {500, 502, 504, 506, 508, 510, 512, 514})
  void datagramsThatOvertakeThoseAnOldLeaderPassesOnAreNoBreak(long handOverMillis) {
    var story = new Story(3, "gru", "sin");
    Machine old = story.cluster.site(0).get(story.leader("gru").node()).machine();
    Set<byte[]> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    story
        .world
        .wires()
        .filter(
            (from, to, channel, bytes) -> {
              boolean passedOn =
                  from.equals(old.id())
                      && to.site() == 0
                      && channel == Channel.SITES
                      && !Decoders.isBriefing(bytes, 2)
                      && seen.add(bytes);
              if (passedOn) story.world.schedule(15_000_000, () -> old.send(to, channel, bytes));
              return passedOn;
            });
    story.world.schedule(handOverMillis * 1_000_000, () -> story.handOver("gru"));
    NodeRef asker = story.follower("gru", 1);

    story
        .everyMilli(
            300,
            _ -> {
              story.pass(4);
              story.buy("sin", story.mintedId("gru"), 1);
              return story.ask(asker, Call.redeem("empty", story.mintedId("sin"), 1));
            })
        .forEach(call -> call.gets("insufficient", 500 + 338));
  }

  /** Drops the chosen datagrams between sites from now on. */
  private static void dropDatagrams(Story story, Wires.Filter chosen) {
    story
        .world
        .wires()
        .filter(
            (from, to, channel, bytes) ->
                channel.isDatagram()
                    && from.site() != to.site()
                    && chosen.drops(from, to, channel, bytes));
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
