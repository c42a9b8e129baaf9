package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.world.Wires;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** While a cut's own IDs are crossing, a balance has its totals before its caller gives up. */
class BalanceBehindABacklogTest {
  private static final long BOUGHT = 1_000_000;
  private static final int JOBS = 40_000;

  /** What the library's first attempt at a read allows, and every attempt of the workloads. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Story story = new Story(3, "iad", "fra", "sin");

  @Test
  void everySiteGetsTheTotalsWithinItsTimeoutAndLaterTheCompleteBalance() {
    Wires.Fault cut = chargeInACut();
    Wires.Fault slow =
        story.world.wires().throttle((from, to) -> from.site() == 1 && to.site() == 0, 60_000);
    cut.heal();
    story.pass(2000);

    for (String site : List.of("iad", "fra", "sin")) {
      Story.Asked read = balanceAt(site);
      assertThat(read.reply())
          .as("the balance at %s", site)
          .isInstanceOfSatisfying(
              Reply.PartialBalance.class,
              partial -> {
                assertThat(partial.totals().orElseThrow().redeemed()).isEqualTo(JOBS);
                assertThat(partial.totals().orElseThrow().unchecked()).isPositive();
              });
      assertThat(read.tookMillis()).isLessThan(TIMEOUT.toMillis());
    }

    slow.heal();
    story.pass(3000);
    assertThat(balanceAt("sin").complete()).isTrue();
  }

  private Wires.Fault chargeInACut() {
    story.buy("fra", story.mintedId("fra"), BOUGHT).gets("yes", 500);
    story.pass(3000);
    Wires.Fault cut = story.isolate("fra");
    story.pass(2000);
    for (int job = 1; job <= JOBS; job++) {
      var _ = story.redeem("fra", story.ownId(), 1);
      if (job % 100 == 0) {
        story.pass(2);
      }
    }
    story.pass(100);
    return cut;
  }

  private Story.Asked balanceAt(String site) {
    return story.ask(story.follower(site, 1), Call.balance(Story.ACCOUNT), TIMEOUT);
  }
}
