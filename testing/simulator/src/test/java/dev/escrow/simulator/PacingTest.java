package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.host.Network.Channel;
import dev.escrow.simulator.Story.Asked;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Hardware;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** How often a site of 20 makes entries, and how its followers' calls fit in between them. */
@Tag("long")
class PacingTest {
  private static final Hardware SLOW = Hardware.withPacketCost(Duration.ofNanos(400_000));

  private static final Function<Story, Call> REDEMPTION = PacingTest::redemption;

  /** It has no ID, whose lookup costs packets that are no part of the pacing. */
  private static final Function<Story, Call> READ = PacingTest::read;

  @Test
  void theBusierItsLeaderTheFewerEntriesASiteMakes() {
    assertThat(entriesPerSecond(site(Hardware.INSTANT))).isBetween(320L, 340L);
    assertThat(entriesPerSecond(site(SLOW))).isBetween(83L, 170L);
  }

  @Test
  void aPauseIsSoonForgotten() {
    Story story = site(Hardware.withPacketCost(Duration.ofNanos(1_000)));
    long usual = entriesPerSecond(story);
    NodeRef leader = story.leader("iad");

    story.overwork(leader, 400);

    assertThat(entriesPerSecond(story)).isGreaterThan(usual * 95 / 100);
    assertThat(story.leader("iad")).isEqualTo(leader);
  }

  @Test
  void aSecondCoreIsSpentOnMoreEntries() {
    assertThat(entriesPerSecond(site(Hardware.TWO_CORE)))
        .isGreaterThan(entriesPerSecond(site(Hardware.ONE_CORE)) * 3 / 2);
  }

  @Test
  void aBusyFollowerSendsOneMessageForEachEntry() {
    Story story = site(SLOW);
    NodeRef front = front(story, 0);
    var messages = new AtomicInteger();
    call(story, front, READ);
    story
        .world
        .wires()
        .filter(
            (from, _, channel, _) -> {
              messages.addAndGet(channel == Channel.CALLS && from.number() == front.node() ? 1 : 0);
              return false;
            });
    long before = entries(story);

    call(story, front, READ);

    assertThat(messages.get()).isLessThanOrEqualTo((int) (entries(story) - before) * 11 / 10);
  }

  /** Untimed batches would wait for anything up to a whole gap, of about 7 ms here. */
  @Test
  void aFollowersCallsWaitForItsBatchAndNotForTheEntryToo() {
    Story story = site(SLOW);
    double direct = meanWaitMillis(story, story.leader("iad"), READ);

    for (int nth = 0; nth < 4; nth++) {
      assertThat(meanWaitMillis(story, front(story, nth), READ)).isLessThan(direct + 4.5);
    }
  }

  /** Asking six owners takes 12 packets and a round trip, about 7 ms here. */
  @Test
  void aFollowersRedemptionsWaitForTheirLookupsAndNotForALaterEntry() {
    Story story = site(SLOW);

    for (int nth = 0; nth < 4; nth++) {
      NodeRef front = front(story, nth);
      double readMillis = meanWaitMillis(story, front, READ);
      List<Asked> asked =
          story.everyMilli(2000, _ -> story.ask(front, Call.redeem(ACCOUNT, story.ownId(), 1)));
      asked.forEach(call -> call.gets("yes", 100));
      assertThat(asked.stream().mapToDouble(Asked::tookMillis).average().orElseThrow())
          .isLessThan(readMillis + 9);
    }
  }

  /** The leader's own callers wait for owners too. */
  @Test
  void aFollowersRedemptionsWaitLittleLongerThanThoseAtTheLeader() {
    Story story = site(SLOW);
    double direct = meanWaitMillis(story, story.leader("iad"), REDEMPTION);

    for (int nth = 0; nth < 4; nth++) {
      assertThat(meanWaitMillis(story, front(story, nth), REDEMPTION)).isLessThan(direct + 5.5);
    }
  }

  private static Call redemption(Story story) {
    return Call.redeem(ACCOUNT, story.ownId(), 1);
  }

  private static Call read(Story unused) {
    return Call.localBalance(ACCOUNT);
  }

  private static Story site(Hardware hardware) {
    var story = new Story(hardware, 20, "iad");
    story.buy("iad", story.ownId(), 1_000_000).answer();
    return story;
  }

  private static NodeRef front(Story story, int nth) {
    return new NodeRef(0, 19 - nth == story.leader("iad").node() ? 15 : 19 - nth);
  }

  /** Two calls in each millisecond of a second: one at the node, and one at the leader. */
  private static List<Asked> call(Story story, NodeRef at, Function<Story, Call> kind) {
    return story.everyMilli(
        1000,
        _ -> {
          story.ask(story.leader("iad"), kind.apply(story));
          return story.ask(at, kind.apply(story));
        });
  }

  /** Single seconds differ by 3 ms, with how a front's batches happen to fall among the entries. */
  private static double meanWaitMillis(Story story, NodeRef at, Function<Story, Call> kind) {
    call(story, at, kind);
    List<Asked> asked = new ArrayList<>();
    for (int second = 0; second < 3; second++) {
      asked.addAll(call(story, at, kind));
    }
    asked.forEach(call -> call.gets("yes", 100));
    return asked.stream().mapToDouble(Asked::tookMillis).average().orElseThrow();
  }

  private static long entriesPerSecond(Story story) {
    call(story, front(story, 0), REDEMPTION);
    long before = entries(story);
    call(story, front(story, 0), REDEMPTION);
    return entries(story) - before;
  }

  private static long entries(Story story) {
    var leader = story.cluster.site(0).get(story.leader("iad").node());
    return requireNonNull(leader.running()).node().status().progress().appliedIndex();
  }
}
