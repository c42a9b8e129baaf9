package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A few IDs are charged at several sites, which hold so little that they also ask, call for help
 * and pledge. The steward is lost at any moment. No right may be made, counting those that it held.
 */
@Tag("long")
class ReturnsInAnyOrderTest {
  private static final int STEWARD = 0;
  private static final Key ACME = Sites.key("acme");
  private static final long UNITS = 5;

  @Test
  void noDuplicateIsReturnedByBothAStewardAndItsHeir() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 3_000); seed++) {
      try {
        new Game(new SplittableRandom(seed)).play();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private record Attempt(int job, Pending pending) {}

  private static final class Game {
    private final SplittableRandom random;
    private final Sites sites;
    private final List<Attempt> attempts = new ArrayList<>();
    private long bought;

    Game(SplittableRandom random) {
      this.random = random;
      Placement lendingNothing =
          new EvenSplit() {
            @Override
            public void place(Book book) {}
          };
      sites = new Sites(4, random.nextInt(4) == 0 ? 50 : 300, lendingNothing);
    }

    void play() {
      for (int site = 1; site < sites.count(); site++) {
        long units = UNITS * random.nextInt(1, 3);
        sites.settle(
            site,
            new Request.Purchase(ACME, "acme", sites.minted("order" + site, site), units, site));
        bought += units;
      }
      steps(random.nextInt(20, 120), STEWARD);
      sites.isolate(STEWARD);
      sites.send(1, new Request.Fence(STEWARD, false));
      steps(random.nextInt(100), STEWARD + 1);
      sites.runUntilSettled();

      long jobs =
          attempts.stream()
              .filter(each -> each.pending.isYes())
              .map(Attempt::job)
              .distinct()
              .count();
      assertThat(UNITS * jobs + sites.heldEverywhere(ACME)).isLessThanOrEqualTo(bought);
    }

    private void steps(int count, int firstSite) {
      for (int step = 0; step < count; step++) {
        int site = random.nextInt(firstSite, sites.count());
        int other = random.nextInt(firstSite, sites.count());
        Lane lane = random.nextInt(3) == 0 ? Lane.BULK : Lane.URGENT;
        switch (random.nextInt(20)) {
          case 0, 1, 2, 3 -> redeem(site, random.nextInt(1 + attempts.size() / 3));
          case 4 -> sites.reload(site);
          case 5 -> sites.confirm(site, other, lane);
          case 6, 7, 8, 9, 10, 11 -> sites.deliver(site, firstSite, lane);
          default -> sites.deliver(site, other, lane);
        }
      }
    }

    private void redeem(int site, int job) {
      var request = new Request.Redeem(ACME, Sites.own("job" + job), UNITS);
      attempts.add(new Attempt(job, sites.send(site, request)));
    }
  }
}
