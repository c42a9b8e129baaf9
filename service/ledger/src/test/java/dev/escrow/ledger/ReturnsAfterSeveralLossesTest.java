package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Roster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A few IDs are charged at several sites, and their copies reach readers. Sites are cut off and
 * heal, and the steward and up to two more are lost and fenced, at any moments. No right may be
 * made, counting those that the lost sites held. See journal/bug-duplicate-returned-twice.md.
 */
@Tag("long")
class ReturnsAfterSeveralLossesTest {
  private static final int SITES = 6;
  private static final int STEWARD = 0;
  private static final Key ACME = Sites.key("acme");
  private static final long UNITS = 5;

  @Test
  void noDuplicateIsReturnedTwice() {
    forEachSeed(1_500, Game::play);
  }

  /** Payers are lost ahead of the steward, sites may restate in between, and amounts differ. */
  @Test
  void noDuplicateIsReturnedTwiceIfTheStewardIsLostLater() {
    forEachSeed(600, Game::playInAnyOrder);
  }

  private static void forEachSeed(int seeds, Consumer<Game> rules) {
    int first = Integer.getInteger("first", 0);
    for (int seed = first; seed < first + Integer.getInteger("seeds", seeds); seed++) {
      try {
        rules.accept(new Game(new SplittableRandom(seed)));
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private record Attempt(int job, int site, long units, Pending pending) {}

  private static final class Game {
    private final SplittableRandom random;
    private final Sites sites;
    private final List<Attempt> attempts = new ArrayList<>();
    private final long bought;
    private int lost;
    private int cut;
    private boolean amountsDiffer;

    /** Whether a steward's news of void payments is slow to reach its heir. */
    private boolean heirLags;

    Game(SplittableRandom random) {
      this.random = random;
      sites = new Sites(SITES, 50, new EvenSplit());
      bought = UNITS * SITES * random.nextInt(1, 8);
    }

    void play() {
      buy();
      for (int victim = STEWARD, losses = random.nextInt(1, 4); losses > 0; losses--) {
        lose(victim);
        victim = random.nextBoolean() ? steward() : anyBut(lost);
      }
      finish();
      assertThatNoRightWasMade();
    }

    void playInAnyOrder() {
      amountsDiffer = random.nextBoolean();
      heirLags = random.nextBoolean();
      buy();
      for (int losses = random.nextInt(2, 4); losses > 0; losses--) {
        boolean isStewardsTurn = losses == 1 || (lost != 0 && random.nextBoolean());
        int victim = isStewardsTurn ? steward() : anyBut(lost | 1 << STEWARD);
        if (!isStewardsTurn && random.nextBoolean()) {
          int job = anyJob();
          int other = anyBut(lost);
          for (int payer : random.nextBoolean() ? List.of(victim, other) : List.of(other, victim)) {
            redeem(payer, job);
            sites.deliver(payer, steward(), Lane.BULK);
          }
          if (random.nextBoolean()) {
            sites.elapse(500); // Otherwise its copies never leave.
            IntStream.range(0, SITES).forEach(keeper -> sites.deliver(victim, keeper, Lane.BULK));
          }
        }
        lose(victim);
        if (!heirLags && random.nextBoolean()) {
          sites.runUntilSettled();
          act();
        }
      }
      finish();
      assertThatNoRightWasMade();
      if (!amountsDiffer) {
        retryWhatSurvivorsCharged();
      }
    }

    private void buy() {
      sites.settle(
          STEWARD, new Request.Purchase(ACME, "acme", Sites.own("order"), bought, STEWARD));
      act();
    }

    private int steward() {
      return sites.topology.with(new Roster(SITES, lost)).stewardOf(ACME);
    }

    private void lose(int victim) {
      lost |= 1 << victim;
      sites.cutOff(lost | cut);
      act();
      if (random.nextBoolean()) {
        fenceTheLost();
        act();
      }
    }

    private void finish() {
      cut = 0;
      sites.cutOff(lost);
      fenceTheLost();
      act();
      sites.cutOff(lost);
      sites.runUntilSettled();
    }

    private void assertThatNoRightWasMade() {
      Map<Integer, Long> costs = new HashMap<>();
      attempts.stream()
          .filter(each -> each.pending.isYes())
          .forEach(each -> costs.merge(each.job, each.units, Math::max));
      long cost = costs.values().stream().mapToLong(units -> units).sum();
      assertThat(cost + sites.heldEverywhere(ACME)).isLessThanOrEqualTo(bought);
    }

    private void retryWhatSurvivorsCharged() {
      long held = sites.heldEverywhere(ACME);
      for (Attempt first : List.copyOf(attempts)) {
        if (new Answer.Yes(UNITS, first.site, false).equals(first.pending.answer)
            && (lost >> first.site & 1) == 0) {
          redeem(anyBut(lost), first.job);
          sites.runUntilSettled();
          assertThat(attempts.getLast().pending.answer).isInstanceOf(Answer.Yes.class);
          assertThat(sites.heldEverywhere(ACME)).as("after a retry").isEqualTo(held);
        }
      }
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
          case 0, 1, 2, 3 -> redeem(site, anyJob());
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
      int slow = heirLags ? STEWARD * SITES + sites.topology.configuration().heirOf(0) : -1;
      for (int link = 0; link < SITES * SITES; link++) {
        for (Lane lane : Lane.ALL) {
          if (random.nextInt(4) > 0
              && link != slow
              && sites.deliver(link / SITES, link % SITES, lane)
              && random.nextBoolean()) {
            sites.confirm(link / SITES, link % SITES, lane);
          }
        }
      }
    }

    private int anyJob() {
      return random.nextInt(1 + attempts.size() / 4);
    }

    private void redeem(int site, int job) {
      long units = amountsDiffer ? random.nextLong(1, UNITS + 1) : UNITS;
      var request = new Request.Redeem(ACME, Sites.own("job" + job), units);
      attempts.add(new Attempt(job, site, units, sites.send(site, request)));
    }
  }
}
