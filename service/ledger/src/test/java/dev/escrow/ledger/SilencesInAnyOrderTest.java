package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.placement.Layered;
import dev.escrow.ledger.steward.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sites fall silent in turn, and sell, lend and spend without the steward meanwhile. A request is
 * told {@code insufficient} only if the balance was too small at some step while it was open.
 */
class SilencesInAnyOrderTest {
  private static final int SEEDS = Integer.getInteger("seeds", 1_500);
  private static final int SITES = 4;
  private static final Key ACME = Sites.key("acme");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("long")
  void noRefusalIsWrong(boolean unitsVary) {
    int refusedInASilence = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        refusedInASilence += new Game(seed, unitsVary).play();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(refusedInASilence).isGreaterThan(SEEDS);
  }

  /** Its times are the steps of the game. */
  private static final class Call {
    final String id;
    final boolean buys;
    final long units;
    final int sent;
    final Pending pending;
    int answered = -1;

    Call(String id, boolean buys, long units, int sent, Pending pending) {
      this.id = id;
      this.buys = buys;
      this.units = units;
      this.sent = sent;
      this.pending = pending;
    }

    @Override
    public String toString() {
      return "%s for %d, steps %d to %d".formatted(id, units, sent, answered);
    }
  }

  private static final class Game {
    private final SplittableRandom random;
    private final Whimsy whimsy;
    private final Sites sites;
    private final int mostUnits;

    /** Whether an ID may be sent again with other units. */
    private final boolean unitsVary;

    private final List<Integer> members = new ArrayList<>(List.of(0, 1, 2, 3));
    private final List<Call> calls = new ArrayList<>();
    private int steward;
    private int silent;
    private int step;
    private int refusedInASilence;

    Game(int seed, boolean unitsVary) {
      this.unitsVary = unitsVary;
      random = new SplittableRandom(seed);
      whimsy = new Whimsy(random.split());
      List<Placement> placements = List.of(whimsy, new EvenSplit(), new Layered());
      sites = new Sites(SITES, random.nextBoolean() ? 250 : 50, placements.get(seed % 3));
      mostUnits = 1 + random.nextInt(5);
    }

    int play() {
      if (random.nextInt(3) == 0) {
        loseTheSteward();
      }
      int joinStep = random.nextInt(4) == 0 ? random.nextInt(300) : -1;
      int chances = 40 * (1 + random.nextInt(4));
      for (; step < 600; step++) {
        if (step == joinStep) {
          members.add(sites.join());
        }
        act(anyMember(), random.nextInt(chances));
        noteAnswers();
      }
      whimsy.calm = true;
      members.forEach(site -> sites.see(site, 0, 0));
      silent = 0;
      sites.runUntilSettled();
      noteAnswers();
      calls.stream().filter(call -> call.pending.answer == No.INSUFFICIENT).forEach(this::check);
      return refusedInASilence;
    }

    private void loseTheSteward() {
      sites.elapse(0);
      sites.isolate(0);
      members.removeFirst();
      assertThat(sites.send(1, new Request.Fence(0, false)).isYes()).isTrue();
      sites.runUntilSettled();
      steward = sites.ledger(1).topology().stewardOf(ACME);
    }

    private int anyMember() {
      return members.get(random.nextInt(members.size()));
    }

    private void act(int site, int dice) {
      if (dice < 1) {
        String id = "order" + step;
        long units = 1L + random.nextInt(mostUnits);
        var order = new Request.Purchase(ACME, "acme", sites.minted(id, site), units, site);
        calls.add(new Call(id, true, units, step, sites.send(site, order)));
      } else if (dice < 5) {
        String job = "job" + (step / 40 + random.nextInt(4));
        boolean minted = random.nextInt(3) == 0;
        String name = minted ? job + " minted for " + site : job;
        long units = 1L + Math.floorMod(name.hashCode() * 7 + (unitsVary ? step : 0), mostUnits);
        RequestId id = minted ? sites.minted(name, site) : Sites.own(name);
        var request = new Request.Redeem(ACME, id, units);
        calls.add(new Call(name, false, units, step, sites.send(site, request)));
      } else if (dice < 9 && site != steward) {
        fallsSilent(site);
      } else if (dice < 15) {
        sites.elapse(random.nextInt(30));
      } else if (dice == 15) {
        sites.reload(site);
      } else {
        int other = site == steward || random.nextInt(4) == 0 ? anyMember() : steward;
        Lane lane = random.nextInt(4) == 0 ? Lane.BULK : Lane.URGENT;
        sites.deliverOneRecordAndCharge(site, other, lane);
        sites.deliverOneRecordAndCharge(other, site, lane);
      }
    }

    /** The last to have fallen silent is back. This one may take the steward for cut off. */
    private void fallsSilent(int site) {
      if (silent != 0) {
        sites.see(Integer.numberOfTrailingZeros(silent), 0, 0);
      }
      silent = 1 << site;
      sites.see(steward, silent, 0);
      if (random.nextBoolean()) {
        sites.see(site, 0, 1 << steward | (random.nextInt(1 << SITES) & ~silent));
      }
    }

    private void noteAnswers() {
      for (Call call : calls) {
        if (call.answered < 0 && call.pending.answer != null) {
          call.answered = step;
          refusedInASilence += silent != 0 && call.pending.answer == No.INSUFFICIENT ? 1 : 0;
        }
      }
    }

    private Stream<Call> yeses() {
      return calls.stream().filter(call -> call.pending.isYes());
    }

    private void check(Call refused) {
      assertThat(yeses())
          .as("%s", refused)
          .noneMatch(call -> call.id.equals(refused.id) && call.answered < refused.sent);
      assertThat(IntStream.rangeClosed(refused.sent, refused.answered))
          .as("%s", refused)
          .anyMatch(moment -> leastBalance(moment, refused.id) < refused.units);
    }

    /**
     * A purchase counts from its yes on, and another ID's charge from its first attempt for those
     * units.
     */
    private long leastBalance(int moment, String id) {
      Map<String, Long> changes = new HashMap<>();
      yeses()
          .filter(call -> call.buys && call.answered < moment)
          .forEach(call -> changes.put(call.id, call.units));
      yeses()
          .filter(call -> !call.buys && !call.id.equals(id))
          .filter(
              call ->
                  calls.stream()
                      .anyMatch(
                          o -> o.id.equals(call.id) && o.units == call.units && o.sent <= moment))
          .forEach(call -> changes.merge(call.id, -call.units, Math::min));
      return changes.values().stream().mapToLong(units -> units).sum();
    }
  }
}
