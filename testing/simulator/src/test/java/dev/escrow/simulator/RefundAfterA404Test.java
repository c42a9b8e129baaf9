package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;

import dev.escrow.api.Call;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A plain caller's refund that is sent well after a 404 is not taken for a stale one. */
class RefundAfterA404Test {
  @ParameterizedTest
  @CsvSource({"iad,0", "iad,1", "fra,0", "fra,1", "sin,0", "sin,1"})
  void itIsPaidAtEverySite(String payer, int nth) {
    var story = new Story(3, "iad", "fra", "sin");
    Call refund = Call.refund(ACCOUNT, "job", 4);
    story.buy("iad", "order", 100).gets("yes", 1000);
    story.pass(2000);
    story.ask(story.follower("sin", nth), refund).gets("not_found", 2000);
    story.pass(500);
    story.redeem(payer, "job", 100).gets("yes", 1000);

    for (String site : List.of("iad", "fra", "sin")) {
      story.ask(story.follower(site, nth), refund).gets("yes", 2000);
    }
  }
}
