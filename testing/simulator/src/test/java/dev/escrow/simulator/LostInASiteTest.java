package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.host.Network.Channel;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Wires;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A connection between a follower and its leader may break, and lose what was written to it. */
class LostInASiteTest {
  private final Story story = new Story(3, "iad");
  private final NodeRef follower = story.follower("iad", 1);

  @ParameterizedTest
  @CsvSource({"true, 10", "false, 10", "true, 3000", "false, 3000"})
  void aCallIsDecidedThoughItOrItsAnswerIsLost(boolean theCall, long lossMillis) {
    story.ask(follower, Call.purchase(Story.ACCOUNT, story.ownId(), 1)).gets("yes", 100);
    Wires.Fault loss =
        story
            .world
            .wires()
            .filter(
                (from, _, channel, _) ->
                    channel == Channel.CALLS && (from.number() == follower.node()) == theCall);
    Call call = Call.redeem(Story.ACCOUNT, story.ownId(), 1).awaitingDecision();
    Story.Asked asked = story.ask(follower, call, Duration.ofSeconds(4));
    story.pass(lossMillis);
    loss.heal();

    asked.gets("yes", lossMillis + Math.min(lossMillis + 100, 600));
    assertThat(asked.replayed()).isFalse();
  }

  @Test
  void eachOfManyCountsOnceThoughAFifthOfTheMessagesAreLost() {
    story.ask(follower, Call.purchase(Story.ACCOUNT, story.ownId(), 2_000)).gets("yes", 100);
    var random = new SplittableRandom(1);
    story
        .world
        .wires()
        .filter((_, _, channel, _) -> channel == Channel.CALLS && random.nextInt(5) == 0);

    List<Story.Asked> asked =
        story.everyMilli(
            2_000, _ -> story.ask(follower, Call.redeem(Story.ACCOUNT, story.ownId(), 1)));

    assertThat(asked).allMatch(call -> call.answer().equals("yes") && !call.replayed());
  }
}
