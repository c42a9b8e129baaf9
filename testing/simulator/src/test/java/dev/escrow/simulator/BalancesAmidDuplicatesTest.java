package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.simulator.Story.Asked;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two far sites charge every job of one account, so that it always has duplicates on their way. */
class BalancesAmidDuplicatesTest {
  private static final int GAP_MILLIS = 10;

  private record Read(Asked asked, long jobsBefore) {}

  @Test
  void everyBalanceIsCompleteAndCountsEachJobOnce() {
    var story = new Story(3, "iad", "fra", "sin");
    story.buy("iad", story.ownId(), 900_000).answer();
    story.pass(3_000);
    List<Asked> jobs = new ArrayList<>();
    List<Read> reads = new ArrayList<>();
    for (int step = 0; step < 600; step++) {
      String id = story.ownId();
      jobs.add(story.redeem("fra", id, 1));
      story.redeem("sin", id, 1);
      story.pass(GAP_MILLIS);
      if (step % 7 == 0) {
        long answered = jobs.stream().filter(Asked::isAnswered).count();
        reads.add(new Read(story.ask(story.leader("iad"), Call.balance(ACCOUNT)), answered));
      }
    }

    for (Read read : reads) {
      long sentMeanwhile = 2 + read.asked.tookMillis() / GAP_MILLIS;
      assertThat(read.asked.reply())
          .isInstanceOfSatisfying(
              Reply.Balance.class,
              balance ->
                  assertThat(balance.redeemed())
                      .isBetween(read.jobsBefore, read.jobsBefore + sentMeanwhile));
    }
  }
}
