package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.bugs.KnownBug;
import dev.escrow.world.MemoryDisk;
import dev.escrow.world.Wires;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** While a cut's own IDs are crossing, a balance has its totals before its caller gives up. */
class BalanceBehindABacklogTest {
  private static final long BOUGHT = 1_000_000;
  private static final int JOBS = 40_000;

  /** What the library's first attempt at a read allows, and every attempt of the workloads. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Story story = new Story(3, "iad", "fra", "sin");

  @Test
  void everySiteGetsTheTotalsWithinItsTimeoutAndLaterTheCompleteBalance() {
    Wires.Fault cut = chargeInACut(JOBS);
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

  @Test
  void theSecondReadersCopyYieldsToTheBacklogThatCallersWaitFor() {
    Wires.Fault slow = healOverANarrowLink(150_000);
    story.pass(4000);
    long meanwhile = indexBytes("sin");

    slow.heal();
    story.pass(8000);
    assertThat(indexBytes("sin")).isGreaterThan(indexBytes("iad") * 8 / 10);
    assertThat(meanwhile).isLessThan(indexBytes("sin") / 2);
  }

  /** The simulator charges little for a backlog, so a narrow link stands in for a real node. */
  @Test
  @Tag("long")
  @ExpectedToFail(withExceptions = KnownBug.class)
  void theBalanceIsCompleteTenSecondsAfterTheHealHoweverLongTheBacklog() {
    var _ = healOverANarrowLink(300_000);
    story.pass(10_000);
    boolean isInTime = balanceAt("sin").complete();

    story.pass(20_000);
    assertThat(balanceAt("sin").complete()).isTrue();
    KnownBug.showsIf(!isInTime, "it waits until every ID of the cut has been compared");
  }

  private Wires.Fault healOverANarrowLink(int jobs) {
    Wires.Fault cut = chargeInACut(jobs);
    Wires.Fault slow =
        story.world.wires().throttle((from, to) -> from.site() == 1 && to.site() == 0, 300_000);
    cut.heal();
    return slow;
  }

  private long indexBytes(String site) {
    MemoryDisk disk = story.cluster.node(story.leader(site)).machine().disk();
    return disk.pathsUnder("index/").stream().mapToLong(disk::syncedSize).sum();
  }

  private Wires.Fault chargeInACut(int jobs) {
    story.buy("fra", story.mintedId("fra"), BOUGHT).gets("yes", 500);
    story.pass(3000);
    Wires.Fault cut = story.isolate("fra");
    story.pass(2000);
    for (int job = 1; job <= jobs; job++) {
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
