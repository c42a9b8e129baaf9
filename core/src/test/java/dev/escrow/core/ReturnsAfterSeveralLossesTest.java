package dev.escrow.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.core.Sites.Pending;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * A few IDs are charged at several sites, and their copies reach keepers. Sites are cut off and
 * heal, and the steward and up to two more are lost and fenced, at any moments. No right may be
 * made, counting those that the lost sites held. See journal/bug-duplicate-returned-twice.md.
 */
class ReturnsAfterSeveralLossesTest {
  private static final int SITES = 6;
  private static final int STEWARD = 0;
  private static final Key ACME = Sites.key("acme");
  private static final long UNITS = 5;

  @Test
  void noDuplicateIsReturnedTwice() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 1_500); seed++) {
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
    private final long bought;
    private int lost;
    private int cut;

    Game(SplittableRandom random) {
      this.random = random;
      sites = new Sites(SITES, 50, new EvenSplit());
      bought = UNITS * SITES * random.nextInt(1, 8);
    }

    void play() {
      sites.settle(
          STEWARD, new Request.Purchase(ACME, "acme", Sites.own("order"), bought, STEWARD));
      act();
      for (int victim = STEWARD, losses = random.nextInt(1, 4); losses > 0; losses--) {
        lost |= 1 << victim;
        sites.cutOff(lost | cut);
        act();
        if (random.nextBoolean()) {
          fenceTheLost();
          act();
        }
        int heir = sites.topology.with(new Roster(SITES, lost)).stewardOf(ACME);
        victim = random.nextBoolean() ? heir : anyBut(lost);
      }
      cut = 0;
      sites.cutOff(lost);
      fenceTheLost();
      act();
      sites.cutOff(lost);
      sites.runUntilSettled();

      long jobs =
          attempts.stream()
              .filter(each -> each.pending.isYes())
              .map(Attempt::job)
              .distinct()
              .count();
      assertThat(UNITS * jobs + sites.heldEverywhere(ACME)).isLessThanOrEqualTo(bought);
    }

    private void fenceTheLost() {
      int at = anyBut(lost | cut);
      for (int site = 0; site < SITES; site++) {
        if ((lost >> site & 1) != 0) {
          sites.send(at, new Request.Fence(site, true));
        }
      }
    }

    private int anyBut(int others) {
      return random
          .ints(0, SITES)
          .filter(site -> (others >> site & 1) == 0)
          .findFirst()
          .orElseThrow();
    }

    private void act() {
      for (int step = random.nextInt(25); step > 0; step--) {
        int site = anyBut(lost);
        switch (random.nextInt(12)) {
          case 0, 1, 2, 3 -> redeem(site, random.nextInt(1 + attempts.size() / 4));
          case 4 -> sites.reload(site);
          case 5, 6 -> sites.elapse(500);
          case 7 -> {
            cut = random.nextBoolean() ? 1 << site : 0;
            sites.cutOff(lost | cut);
          }
          default -> deliverMostLinks();
        }
      }
    }

    private void deliverMostLinks() {
      for (int link = 0; link < SITES * SITES; link++) {
        for (Lane lane : Lane.ALL) {
          if (random.nextInt(4) > 0
              && sites.deliver(link / SITES, link % SITES, lane)
              && random.nextBoolean()) {
            sites.confirm(link / SITES, link % SITES, lane);
          }
        }
      }
    }

    private void redeem(int site, int job) {
      var request = new Request.Redeem(ACME, Sites.own("job" + job), UNITS);
      attempts.add(new Attempt(job, sites.send(site, request)));
    }
  }
}
