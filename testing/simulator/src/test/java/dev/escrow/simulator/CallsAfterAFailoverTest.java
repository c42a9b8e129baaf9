package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.bugs.KnownBug;
import dev.escrow.client.core.Retrier;
import dev.escrow.client.core.SiteRouter;
import dev.escrow.workload.faults.NodeRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client whose home is iad has a job that fra has charged. */
class CallsAfterAFailoverTest {
  private static final Duration TURN = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Call JOB = Call.redeem(ACCOUNT, "job", 7);

  private final Story story = new Story(3, "iad", "fra");
  private SiteRouter client;

  CallsAfterAFailoverTest() {
    story.buy("fra", "order", 100).gets("yes", 1000);
    story.pass(2000);
    client = newClient();
  }

  private SiteRouter newClient() {
    Map<String, Retrier> sites = new LinkedHashMap<>();
    List.of("iad", "fra").forEach(site -> sites.put(site, story.library(site)));
    return new SiteRouter(sites, story.timers(), TURN.toNanos(), 100);
  }

  /** See journal/bug-cancel-spoils-a-paid-id.md. */
  @Test
  void itsRetryGetsTheYesAfterACancelThatCameTooLate() {
    story.ask(story.leader("fra"), JOB).gets("yes", 1000);
    story.pass(1000);
    assertThat(call(Call.cancel(ACCOUNT, JOB.id()), PATIENCE))
        .isEqualTo(new Reply.Cancellation(false, 7, "fra"));

    assertThat(Rig.text(call(JOB, PATIENCE))).isEqualTo("replayed");
  }

  /** See journal/bug-refused-after-a-failover.md. */
  @Test
  void itsRetryIsNotRefusedAtHomeAfterTheYesCameTooLate() {
    chargeAtFraInACut();

    assertThat(Rig.text(call(JOB, PATIENCE))).isEqualTo("replayed");
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void norIsARetryThroughAnotherClient() {
    chargeAtFraInACut();
    client = newClient();

    assertThat(KnownBug.showsAs("cut_off", Rig.text(call(JOB, PATIENCE))))
        .isIn("replayed", "unavailable");
  }

  private void chargeAtFraInACut() {
    assertThat(Rig.text(call(Call.getHold(ACCOUNT, "fra", "none"), PATIENCE)))
        .as("a call that connects to fra")
        .isEqualTo("not_found");
    story.cutOneWay("iad", "fra");
    story.cutOneWay("fra", "iad");
    story.pass(3000);
    long atHome = ((Reply.LocalBalance) call(Call.localBalance(ACCOUNT), PATIENCE)).held();
    if (atHome > 0) {
      story.redeem("iad", "other-jobs", atHome).gets("yes", 500);
    }
    failOverAndMissTheAnswer();
    assertThat(story.ask(story.leader("fra"), JOB).replayed()).as("fra has charged it").isTrue();
  }

  /** Home is silent for its turn, and the call's time ends while fra is committing it. */
  private void failOverAndMissTheAnswer() {
    List<NodeRef> home = IntStream.range(0, 3).mapToObj(nth -> story.follower("iad", nth)).toList();
    home.forEach(node -> story.cluster.setPaused(node, true));
    var slow = story.delayOneWay("fra", "fra", 30);
    assertThat(Rig.text(call(JOB, TURN.plusMillis(50)))).isEqualTo("unavailable");
    slow.heal();
    home.forEach(node -> story.cluster.setPaused(node, false));
    story.pass(5000);
  }

  private Reply call(Call call, Duration timeout) {
    List<Reply> replies = new ArrayList<>();
    client.call(call, story.world.nanos() + timeout.toNanos(), replies::add);
    story.world.runUntil(() -> !replies.isEmpty(), timeout.plusSeconds(1));
    return replies.getFirst();
  }
}
