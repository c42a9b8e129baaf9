package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.bugs.KnownBug;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Wires;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Late answers from random seeds and real processes, each reduced to one cause. Every case has a
 * twin without that cause, which passes. See journal/bug-traced-late-answers.md.
 */
class TracedLateAnswersTest {
  private static final int ACCOUNTS = 2_000;

  @Test
  void aFarSiteGetsAllThatIsLeftInTime() {
    assertThat(millisToDrainAfter("other", 997)).isLessThanOrEqualTo(500);
  }

  @Test
  void aFarSiteGetsAllThatIsLeftInTimeJustAfterItHasChargedADuplicate() {
    assertThat(millisToDrainAfter("job", 998)).isLessThanOrEqualTo(500);
  }

  private static long millisToDrainAfter(String secondId, long left) {
    var story = new Story(1, "gru", "syd");
    expect("yes", story.buy("gru", story.ownId(), 1_000));
    story.pass(1_000);
    expect("yes", story.redeem("syd", story.ownId(), 1));
    story.pass(2_000);
    expect("yes", story.redeem("gru", "job", 1));
    expect("yes", story.redeem("syd", secondId, 1));

    return expect("yes", story.redeem("syd", story.ownId(), left)).tookMillis();
  }

  @Test
  void aCutStandsIfAWokenLeaderReadsItsOldDatagramsAtOnce() {
    assertThat(answersAsALeaderWakesAndReadsAfter(0)).containsOnly("cut_off");
  }

  @Test
  @ExpectedToFail(
      value = "a node that wakes takes what it reads after its second tick for new",
      withExceptions = KnownBug.class)
  void aCutStandsIfAWokenLeaderTakes50MillisToReadItsOldDatagrams() {
    var answers = answersAsALeaderWakesAndReadsAfter(50);
    assertThat(answers).contains("cut_off").isSubsetOf("cut_off", "unavailable");
    KnownBug.showsUpTo(50, Collections.frequency(answers, "unavailable"), "calls have no verdict");
  }

  /** The simulated node reads all at once, so the steward's last datagrams are held on the wire. */
  private static List<String> answersAsALeaderWakesAndReadsAfter(long readMillis) {
    var story = new Story(3, "fra", "iad", "ord");
    NodeRef old = story.leader("ord");
    var sleeper = new NodeId(old.site(), old.node());
    long pauseMillis = 3_300;
    story.cluster.setPaused(old, true);
    story.world.schedule(pauseMillis * 1_000_000, () -> story.cluster.setPaused(old, false));
    story.pass(50);
    if (readMillis > 0) {
      long heldMillis = pauseMillis + readMillis - 100;
      story
          .world
          .wires()
          .degrade((from, to) -> from.site() == 0 && to.equals(sleeper), heldMillis * 1_000_000, 0);
    }
    story.pass(50);
    story.isolate("fra");
    story.pass(3_000);

    List<NodeRef> leaders = List.of(story.leader("iad"), story.leader("ord"));
    List<Story.Asked> asked = new ArrayList<>();
    for (int step = 0; step < 40; step++) {
      leaders.forEach(at -> asked.add(story.ask(at, Call.redeem(Story.ACCOUNT, story.ownId(), 1))));
      story.pass(40);
    }
    expect("cut_off", asked.getFirst());
    expect("cut_off", asked.getLast());
    return asked.stream().map(Story.Asked::answer).toList();
  }

  @Test
  void aHandOverMakesNoFarCallLate() {
    assertThat(millisAcrossAHandOverThatStalls(20)).isLessThanOrEqualTo(500);
  }

  @Test
  void aHandOverWhoseSuccessorStallsFor70MillisMakesNoFarCallLate() {
    assertThat(millisAcrossAHandOverThatStalls(70)).isLessThanOrEqualTo(500);
  }

  /** The longest of several calls from a site far from the steward, which hands over. */
  private static long millisAcrossAHandOverThatStalls(long stallMillis) {
    var story = new Story(3, "fra", "iad", "syd");
    expect("yes", story.buy("fra", story.ownId(), 1_000));
    story.pass(1_000);
    List<Story.Asked> asked = new ArrayList<>();
    for (int step = 0; step < 8; step++) {
      asked.add(story.redeem("syd", story.ownId(), 5_000));
      story.pass(20);
    }
    story.handOver("fra");
    story.overwork(story.follower("fra", 1), stallMillis);
    story.overwork(story.follower("fra", 2), stallMillis);

    return longestMillis("insufficient", asked);
  }

  @Test
  void aBusyStewardSellsInTimeASecondAfterItsLeaderDies() {
    assertThat(millisToSellAfterAFailover(0)).isLessThanOrEqualTo(500);
  }

  @Test
  void aBusyStewardSellsInTimeThoughItsNewLeadersConnectionsAreSlow() {
    assertThat(millisToSellAfterAFailover(1_000)).isLessThanOrEqualTo(500);
  }

  /** The simulator has no congestion windows, so a queue behind a small one is given as a delay. */
  private static long millisToSellAfterAFailover(long queueMillis) {
    var story = new Story(3, "fra", "iad", "sin");
    for (int account = 0; account < ACCOUNTS; account++) {
      story.ask(story.leader("fra"), Call.purchase("account-" + account, story.ownId(), 50));
      story.pass(1);
    }
    story.pass(3_000);
    story.cutPower(story.leader("fra"));
    Wires wires = story.world.wires();
    wires.filter(
        (from, to, channel, _) -> {
          if (from.site() == 0 && to.site() != 0 && channel == Channel.SITES) {
            Wires.Fault queue =
                wires.degrade((a, b) -> a.equals(from) && b.equals(to), queueMillis * 1_000_000, 0);
            story.world.schedule(0, queue::heal);
          }
          return false;
        });
    story.pass(600);

    // The calls that the failover has saved up make more news than a few datagrams hold.
    for (int account = 0; account < ACCOUNTS; account++) {
      story.ask(story.leader("fra"), Call.purchase("account-" + account, story.ownId(), 50));
    }
    List<Story.Asked> purchases = new ArrayList<>();
    for (int step = 0; step < 400; step++) {
      for (int call = 0; call < 30; call++) {
        NodeRef at = story.leader(List.of("fra", "iad", "sin").get(call % 3));
        story.ask(at, Call.redeem("account-" + (30 * step + call) % ACCOUNTS, story.ownId(), 1));
      }
      if (step >= 50 && step % 25 == 0) {
        purchases.add(story.buy("fra", story.ownId(), 1));
      }
      story.pass(10);
    }
    return longestMillis("yes", purchases);
  }

  /** A call that is told to retry has had no verdict in any time. */
  private static long longestMillis(String verdict, List<Story.Asked> asked) {
    return asked.stream()
        .mapToLong(
            each ->
                each.answer().equals("unavailable")
                    ? Long.MAX_VALUE
                    : expect(verdict, each).tookMillis())
        .max()
        .orElseThrow();
  }

  /** Any other answer is no expected failure. */
  private static Story.Asked expect(String answer, Story.Asked asked) {
    if (!asked.answer().equals(answer)) {
      throw new IllegalStateException("the answer is " + asked.answer());
    }
    return asked;
  }
}
