package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;

import dev.escrow.api.Call;
import dev.escrow.workload.faults.NodeRef;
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
    long stamp = story.node(from).appliedEntries();
    story.ask(from, JOB).gets("insufficient", 500);
    story.pass(1000);
    story.buy("iad", "order", 900).gets("yes", 500);
    story.pass(1000);

    story.askWithStamp(to, JOB, stamp).gets("unavailable", 500);
    story.askWithStamp(to, JOB, story.node(from).appliedEntries()).gets("yes", 500);
  }
}
