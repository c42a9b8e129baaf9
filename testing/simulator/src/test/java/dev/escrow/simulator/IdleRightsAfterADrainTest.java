package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.workload.faults.NodeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rights must come to rest once an account is idle, even while a site is retiring. */
class IdleRightsAfterADrainTest {
  private static final List<String> SITES = List.of("iad", "fra", "sin", "ord");
  private static final List<String> ACCOUNTS =
      IntStream.range(0, 30).mapToObj(n -> "a" + n).toList();

  private final Story story = new Story(1, SITES.toArray(String[]::new));

  @Test
  void noRightsMoveAMinuteAfterTheLastCall() {
    for (String account : ACCOUNTS) {
      succeed("fra", Call.purchase(account, "order", 5000));
      succeed("fra", Call.redeem(account, "job", 7));
    }
    story.pass(3000);
    drain(story.leader("fra"));
    for (String account : ACCOUNTS) {
      succeed("sin", Call.redeem(account, "job", 7));
      succeed("iad", Call.purchase(account, "order-2", 10));
    }
    story.pass(60_000);
    long before = transfers();
    story.pass(10_000);

    assertThat(story.ask(story.leader("iad"), Call.balance("a0")).reply())
        .isInstanceOfSatisfying(
            Reply.Balance.class, balance -> assertThat(balance.remaining()).isEqualTo(5003));
    assertThat(transfers()).isEqualTo(before);
  }

  private void succeed(String site, Call call) {
    story.ask(story.leader(site), call).gets("yes", 2000);
  }

  private void drain(NodeRef leader) {
    List<Reply> replies = new ArrayList<>();
    story
        .cluster
        .site(leader.site())
        .get(leader.node())
        .machine()
        .execute(() -> story.node(leader).orders().retire(replies::add));
    story.pass(5000);
    assertThat(replies).singleElement().isInstanceOf(Reply.Yes.class);
  }

  private long transfers() {
    return SITES.stream().mapToLong(site -> story.counter(site, "escrow_transfers_total")).sum();
  }
}
