package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.bugs.KnownBug;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Hardware;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One token sends a slow site more writes than it can log, over many accounts. */
class FloodOfWritesTest {
  private static final int ACCOUNTS = 300;

  private final Story story =
      new Story(Hardware.PLAIN_TWO_CORE.withoutStalls().slowedBy(8), 3, "iad");

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, false"})
  void anotherTokensCallsAreNotTurnedAway(boolean floodsLeader, boolean callsLeader) {
    story.buy("iad", story.ownId(), 3_000).answer();
    for (int account = 0; account < ACCOUNTS; account++) {
      story.ask(node(true), Call.purchase("flood-" + account, story.ownId(), 1_000_000));
    }
    story.pass(2_000);
    List<Story.Asked> flood = new ArrayList<>();
    List<Story.Asked> others = new ArrayList<>();
    NodeRef flooded = node(floodsLeader);
    NodeRef called = node(callsLeader);

    for (int milli = 0; milli < 2_000; milli++) {
      for (int i = 0; i < 50; i++) {
        String account = "flood-" + flood.size() % ACCOUNTS;
        flood.add(story.ask(flooded, Call.redeem(account, story.ownId(), 1)));
      }
      if (milli % 10 == 9) {
        others.add(story.askModestly(called, Call.redeem(Story.ACCOUNT, story.ownId(), 1)));
      }
      story.pass(1);
    }

    assertThat(flood.stream().anyMatch(call -> call.answer().equals("overloaded"))).isTrue();
    others.forEach(call -> call.gets("yes", 500));
  }

  /** See journal/bug-one-caller-crowds-out-others.md. The steward, at iad, has a slow disk. */
  @Test
  void norAreThoseThatNeedTheStewardBehindAFloodOfEmptyAccounts() {
    var far = new Story(1, "iad", "gru");
    far.buy("iad", far.ownId(), 1).answer();
    far.cluster.setSyncDelay(far.leader("iad"), 300_000_000L);
    NodeRef door = far.leader("gru");
    List<Story.Asked> others = new ArrayList<>();

    for (int milli = 0; milli < 3_000; milli++) {
      for (int i = 0; i < 20; i++) {
        far.ask(door, Call.redeem("flood-" + (20 * milli + i) % ACCOUNTS, far.ownId(), 1));
      }
      if (milli % 200 == 0) {
        others.add(far.askModestly(door, Call.redeem(Story.ACCOUNT, far.ownId(), 2)));
      }
      far.pass(1);
    }

    assertThat(others).noneMatch(call -> call.answer().equals("overloaded"));
  }

  /** A token is only modest or not, so the steward's room is not shared between two large ones. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aLargeTenantKeepsItsShareOfTheStewardBesideAFloodOfManyAccounts() {
    assertThat(turnedAwayBesideAFloodOf(0)).isZero();

    KnownBug.showsIf(turnedAwayBesideAFloodOf(20) > 0, "the other tenant is turned away");
  }

  private static long turnedAwayBesideAFloodOf(int callsPerMilli) {
    var far = new Story(1, "iad", "gru");
    far.buy("iad", far.ownId(), 1).answer();
    far.cluster.setSyncDelay(far.leader("iad"), 300_000_000L);
    NodeRef door = far.leader("gru");
    List<Story.Asked> tenant = new ArrayList<>();
    for (int milli = 0; milli < 3_000; milli++) {
      for (int i = 0; i < callsPerMilli; i++) {
        far.ask(door, Call.redeem("flood-" + (20 * milli + i) % ACCOUNTS, far.ownId(), 1));
      }
      if (milli % 10 == 0) {
        tenant.add(far.ask(door, Call.redeem(Story.ACCOUNT, far.ownId(), 2)));
      }
      far.pass(1);
    }
    return tenant.stream().filter(call -> call.answer().equals("overloaded")).count();
  }

  private NodeRef node(boolean leader) {
    return leader ? story.leader("iad") : story.follower("iad", 1);
  }
}
