package dev.escrow.simulator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.workload.faults.NodeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class FloodedSiteTest {
  private Story story = new Story(3, "iad");

  /** Slow disks let this site carry about 240,000 a second. */
  @Test
  void followersKeepTheExcessFromTheirLeader() {
    story.buy("iad", story.ownId(), 10_000_000).gets("yes", 100);
    for (int node = 0; node < 3; node++) {
      story.cluster.setSyncDelay(new NodeRef(0, node), 48_000_000);
    }
    flood(1000);

    Map<String, List<Story.Asked>> byAnswer =
        flood(1000).stream().collect(groupingBy(Story.Asked::answer));
    assertThat(byAnswer).containsOnlyKeys("yes", "overloaded");
    assertThat(byAnswer.get("yes"))
        .hasSizeGreaterThan(150_000)
        .allMatch(yes -> yes.tookMillis() < 450);
    // The leader would refuse within a round trip. A follower first waits for room.
    assertThat(byAnswer.get("overloaded"))
        .allMatch(no -> no.tookMillis() > 100 && no.tookMillis() < 200);
  }

  @Test
  void anotherSiteKeepsItsExcessToo() {
    story = new Story(3, "iad", "fra");
    story.buy("iad", story.ownId(), 10_000_000).gets("yes", 200);
    for (int node = 0; node < 3; node++) {
      story.cluster.setSyncDelay(new NodeRef(0, node), 48_000_000);
    }
    List<Story.Asked> asked = new ArrayList<>();
    for (int milli = 0; milli < 2000; milli++) {
      for (int i = 0; i < 320; i++) {
        asked.add(
            story.ask(story.leader("fra"), Call.redeem(Story.ACCOUNT, story.mintedId("iad"), 1)));
      }
      story.pass(1);
    }

    Map<String, List<Story.Asked>> byAnswer =
        asked.subList(asked.size() / 2, asked.size()).stream()
            .collect(groupingBy(Story.Asked::answer));
    assertThat(byAnswer).containsOnlyKeys("yes", "overloaded");
    assertThat(byAnswer.get("yes")).hasSizeGreaterThan(100_000);
    // The far leader would refuse within a round trip. The sender first waits for room.
    assertThat(byAnswer.get("overloaded")).allMatch(no -> no.tookMillis() >= 120);
  }

  @Test
  void aPartitionDoesNotMakeItThrowAwayItsWork() {
    story = new Story(3, "iad", "fra");
    story.buy("iad", story.ownId(), 10_000_000).gets("yes", 200);
    story.isolate("fra");
    story.pass(2000);
    for (int node = 0; node < 3; node++) {
      story.cluster.setSyncDelay(new NodeRef(0, node), 48_000_000);
    }
    flood(1000);

    Map<String, Long> counts =
        flood(1000).stream().collect(groupingBy(Story.Asked::answer, counting()));
    assertThat(counts).containsOnlyKeys("yes", "overloaded");
    assertThat(counts.get("yes")).isGreaterThan(150_000);
  }

  /** Only a flood puts several entries in flight, and no random seed has one. */
  @Test
  void aLeaderThatDiesWithSeveralEntriesInFlightLosesNoYesAndChargesNothingTwice() {
    int bought = 60_000;
    story.buy("iad", story.ownId(), bought).gets("yes", 100);
    for (int node = 0; node < 3; node++) {
      story.cluster.setSyncDelay(new NodeRef(0, node), 48_000_000);
    }
    List<NodeRef> followers = List.of(story.follower("iad", 1), story.follower("iad", 2));
    List<String> ids = Stream.generate(story::ownId).limit(bought).toList();
    List<Story.Asked> firsts = new ArrayList<>();
    for (String id : ids) {
      firsts.add(story.ask(followers.get(firsts.size() % 2), Call.redeem(Story.ACCOUNT, id, 1)));
      story.pass(firsts.size() % 300 == 0 ? 1 : 0);
    }
    story.cutPower(story.leader("iad"));
    story.pass(3000);
    assertThat(firsts.stream().map(Story.Asked::answer)).contains("yes");

    List<Story.Asked> retries = new ArrayList<>();
    for (String id : ids) {
      retries.add(story.ask(followers.getFirst(), Call.redeem(Story.ACCOUNT, id, 1)));
      story.pass(retries.size() % 10 == 0 ? 1 : 0);
    }
    for (int i = 0; i < bought; i++) {
      assertThat(retries.get(i).answer()).isEqualTo("yes");
      if (!firsts.get(i).answer().equals("unavailable")) {
        assertThat(retries.get(i).replayed()).isEqualTo(firsts.get(i).answer().equals("yes"));
      }
    }
    story.redeem("iad", story.ownId(), 1).gets("insufficient", 500);
  }

  private List<Story.Asked> flood(int millis) {
    List<Story.Asked> asked = new ArrayList<>();
    List<NodeRef> followers = List.of(story.follower("iad", 1), story.follower("iad", 2));
    for (int milli = 0; milli < millis; milli++) {
      for (int i = 0; i < 320; i++) {
        asked.add(story.ask(followers.get(i % 2), Call.redeem(Story.ACCOUNT, story.ownId(), 1)));
      }
      story.pass(1);
    }
    return asked;
  }
}
