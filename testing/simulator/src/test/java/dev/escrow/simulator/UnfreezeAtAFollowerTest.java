package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;

import dev.escrow.api.Call;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/bug-an-unfreeze-seemed-older-than-its-freeze.md. */
class UnfreezeAtAFollowerTest {
  /** A door holds a freeze's yes for 30 ms, and dates a call up to 20 ms too early. */
  private static final int HELD_MILLIS = 10;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aPlainUnfreezeThatFollowsItsFreezeIsServedAtAnyNode(int sites) {
    var story = sites == 1 ? new Story(3, "iad") : new Story(3, "iad", "ord");
    story.buy("iad", story.ownId(), 1000).answer();
    story.pass(3000);
    for (int pair = 0; pair < 9; pair++) {
      story.ask(story.follower("iad", pair / 3), Call.freeze(ACCOUNT)).gets("yes", 500);
      story.pass(HELD_MILLIS);
      story.ask(story.follower("iad", pair % 3), Call.unfreeze(ACCOUNT)).gets("yes", 500);
      story.pass(230 + pair * 7L);
    }
  }
}
