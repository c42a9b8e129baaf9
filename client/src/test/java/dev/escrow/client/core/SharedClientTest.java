package dev.escrow.client.core;

import static dev.escrow.client.core.FakeSite.YES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** One account's retries leave room in a client for other accounts' calls. */
class SharedClientTest {
  private static final int MAX_OPEN_CALLS = 1_000;

  private final FakeSite site = new FakeSite(3);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Retrier retrier =
      new Retrier(new Dispatcher("iad", 3, site, site, random), site, random);
  private final SiteRouter router = new SiteRouter(Map.of("iad", retrier), site, 0, MAX_OPEN_CALLS);
  private int jobs;

  @Test
  void anAccountWhoseCallsAllFailTakesHalfOfTheRoomUntilTheyAreDecided() {
    site.decide =
        call -> call.account().equals("hot") ? new Reply.Problem(Code.UNAVAILABLE, "") : YES;

    List<Reply> hot = callEveryMilli("hot", 2_000);
    int open = 2_000 - hot.size();

    assertThat(open).isBetween(490, 510);
    assertThat(hot).allMatch(r -> r instanceof Reply.Problem p && p.code() == Code.OVERLOADED);
    assertThat(callEveryMilli("modest", 100)).hasSize(100).containsOnly(YES);

    site.decide = call -> YES;
    site.runMillis(3_000);
    assertThat(hot).filteredOn(YES::equals).hasSize(open);
    assertThat(callEveryMilli("hot", 100)).hasSize(100).containsOnly(YES);
  }

  private List<Reply> callEveryMilli(String account, int count) {
    List<Reply> replies = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Call call = Call.redeem(account, "job-" + jobs++, 1);
      router.call(call, site.nanos() + SECONDS.toNanos(10), replies::add);
      site.runMillis(1);
    }
    site.runMillis(50);
    return replies;
  }
}
