package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.node.request.SiteMoment;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.workload.model.Fault;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A proxy holds a call with one node's stamp, and later gives it to another node. */
class StampedCallsTest {
  private static final Call JOB = Call.redeem(ACCOUNT, "job", 5);

  @ParameterizedTest
  @CsvSource({"0,1", "1,0", "1,2"})
  void itIsNotChargedAfterARefusalButARetryWithANewStampIs(int issuer, int receiver) {
    var story = new Story(3, "iad");
    NodeRef from = story.follower("iad", issuer);
    NodeRef to = story.follower("iad", receiver);
    SiteMoment stamp = story.node(from).moment();
    story.ask(from, JOB).gets("insufficient", 500);
    story.pass(1000);
    story.buy("iad", "order", 900).gets("yes", 500);
    story.pass(1000);

    story.askWithStamp(to, JOB, stamp).gets("unavailable", 500);
    story.askWithStamp(to, JOB, story.node(from).moment()).gets("yes", 500);
  }

  @ParameterizedTest
  @CsvSource({"iad,false", "fra,false", "iad,true", "fra,true"})
  void norAfterA404ThatItsNodeWasAwayFor(String decider, boolean thenLeads) {
    var story = new Story(3, "iad", "fra");
    story.buy("iad", "order", 900).gets("yes", 1000);
    NodeRef away = story.follower("iad", 1);
    NodeRef issuer = story.follower("iad", 2);
    story.cluster.stop(away, false);
    story.pass(500);
    story.buy("iad", "more", 900).gets("yes", 1000);
    String id = story.mintedId(decider);
    SiteMoment stamp = story.node(issuer).moment();
    story.pass(1000);
    story.ask(issuer, Call.lookup(ACCOUNT, id)).gets("not_found", 500);
    story.cluster.restart(away, Fault.Disk.INTACT, 0);
    story.pass(5000);
    if (thenLeads) {
      story.cluster.stop(issuer, false);
      story.pass(1000);
      issuer = story.leader("iad");
      story.passTheLead(issuer);
      story.pass(2000);
      assertThat(story.leader("iad")).isEqualTo(away);
    }

    Call job = Call.redeem(ACCOUNT, id, 5);
    story.askWithStamp(away, job, stamp).gets("unavailable", 500);
    story.askWithStamp(away, job, story.node(issuer).moment()).gets("yes", 500);
  }

  @ParameterizedTest
  @CsvSource({"iad,0,1", "iad,1,0", "iad,1,2", "fra,0,1", "fra,1,0", "fra,1,2"})
  void aStampFromJustAfterA404IsFreshAtEveryNode(String decider, int issuer, int receiver) {
    var story = new Story(3, "iad", "fra");
    story.buy("iad", "order", 900).gets("yes", 1000);
    story.pass(10_000);
    NodeRef from = story.follower("iad", issuer);
    String id = story.mintedId(decider);
    story.ask(from, Call.lookup(ACCOUNT, id)).gets("not_found", 500);
    story.pass(2);

    story
        .askWithStamp(
            story.follower("iad", receiver), Call.redeem(ACCOUNT, id, 5), story.node(from).moment())
        .gets("yes", 500);
  }
}
