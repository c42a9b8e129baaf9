package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.workload.model.Client;
import dev.escrow.workload.model.Dist;
import dev.escrow.workload.model.Group;
import dev.escrow.workload.model.Stream;
import dev.escrow.workload.model.Target;
import dev.escrow.workload.model.Wan;
import dev.escrow.workload.model.Weights;
import dev.escrow.workload.model.Workload;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShortTimeoutsTest {
  @Test
  void aRedemptionThatOutlastsItsCallersTimeoutSucceedsOnARetry() {
    var story = new Story(3, "iad", "sin", "jnb");
    story.buy("jnb", story.mintedId("jnb"), 900).answer();
    story.pass(2000);
    Call all = Call.redeem(Story.ACCOUNT, story.ownId(), 900);
    Duration timeout = Duration.ofMillis(100);
    Story.Asked first = story.ask(story.follower("sin", 1), all, timeout);
    story.pass(100);
    assertThat(first.isAnswered()).isFalse();
    story.pass(400);

    story.ask(story.follower("sin", 2), all, timeout).gets("yes", 100);
  }

  @Test
  void theAuditReadsBalancesThatTakeLongerThanItsCallersWait() {
    Wan wan = Story.NETWORK;
    var accounts = new Group("all", 100, Dist.constant(5000), Weights.even(wan.size()), List.of());
    Stream load =
        Stream.steady(0, Stream.Op.REDEEM, 50, 2, Dist.constant(1), Stream.IdForm.UUID, List.of());
    var workload =
        new Workload(
            "callers that wait for 400 ms",
            1,
            wan,
            Collections.nCopies(wan.size(), 1),
            2,
            0,
            new Client(400, 50, List.of(Target.ANY_NODE)),
            List.of(accounts),
            List.of(load),
            List.of(),
            1);

    Outcome outcome = new Simulation(Scenario.of(workload, Policies.named(Policies.SHIPPED))).run();

    assertThat(outcome)
        .as(outcome.reason())
        .isInstanceOfSatisfying(
            Outcome.Finished.class, run -> assertThat(run.wasOnlyLate()).isTrue());
  }
}
