package dev.escrow.simulator;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.workload.faults.NodeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FloodedSiteTest {
  private final Story story = new Story(3, "iad");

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
