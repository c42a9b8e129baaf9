package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A new leader takes an old cut for silence at first, which must not make an order invalid. */
class FenceAfterFailoverTest {
  private final Story story = new Story(3, "iad", "fra", "sin");

  @Test
  void aFenceOfALongDeadSiteIsUnavailableUntilItSucceeds() {
    var _ = story.isolate("sin");
    story.pass(12_000);
    var follower = requireNonNull(story.cluster.node(story.follower("iad", 1)).running());
    story.cutPower(story.leader("iad"));

    List<Reply> replies = new ArrayList<>();
    for (int order = 0; order < 50; order++) {
      follower.loop().execute(() -> follower.node().orders().fence("sin", false, replies::add));
      story.pass(100);
    }

    assertThat(replies)
        .noneMatch(reply -> reply instanceof Reply.Problem no && no.code() != Code.UNAVAILABLE);
    assertThat(replies.getLast()).isInstanceOf(Reply.Yes.class);
  }
}
