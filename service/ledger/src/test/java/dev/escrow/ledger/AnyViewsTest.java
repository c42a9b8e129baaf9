package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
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
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Every answer is right even if each site has its own idea of who is cut off, and streams arrive a
 * record at a time. The books are exact even if retention periods pass meanwhile.
 */
class AnyViewsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 12_000);
  private static final int STEWARD = 0;
  private static final Key ACME = Sites.key("acme");
  private static final long OVER_A_DAY_MILLIS = 25 * 3_600_000L;

  @Test
  @Tag("long")
  void everyAnswerIsRight() {
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        new Game(seed).play();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  /** Its times are the steps of the game. */
  private static final class Call {
    final String id;
    final Request request;
    final long units;
    final int site;
    final int sent;
    final Pending pending;
    int answered = -1;

    Call(String id, Request request, long units, int site, int sent, Pending pending) {
      this.id = id;
      this.request = request;
      this.units = units;
      this.site = site;
      this.sent = sent;
      this.pending = pending;
    }

    boolean isFirstYes() {
      return pending.answer instanceof Yes yes && !yes.replayed();
    }

    @Override
    public String toString() {
      return "%s for %d at %d, steps %d to %d: %s"
          .formatted(id, units, site, sent, answered, pending.answer);
    }
  }

  private static final class Game {
    private final SplittableRandom random;
    private final Whimsy whimsy;
    private final Sites sites;
    private final boolean daysPass;
    private final int amountsPerId;
    private final int idsAtATime;
    private final List<Call> calls = new ArrayList<>();
    private int step;
    private int day;

    Game(int seed) {
      random = new SplittableRandom(seed);
      whimsy = new Whimsy(random.split());
      List<Placement> placements = List.of(whimsy, new EvenSplit(), new Layered());
      sites =
          new Sites(
              3 + random.nextInt(2), random.nextBoolean() ? 250 : 50, placements.get(seed % 3));
      daysPass = random.nextInt(3) == 0;
      amountsPerId = random.nextBoolean() ? 1 : 3;
      idsAtATime = 2 + random.nextInt(5);
    }

    void play() {
      int chances = 25 * (2 + random.nextInt(4));
      for (int steps = 40 + random.nextInt(200); step < steps; step++) {
        act(random.nextInt(sites.count()), step == 0 ? 0 : random.nextInt(chances));
        noteAnswers().forEach(this::checkCutOff);
      }
      whimsy.calm = true;
      sites.heal();
      sites.runUntilQuiet();
      sites.elapse(60);
      sites.runUntilQuiet();
      noteAnswers();
      assertThat(calls).allMatch(call -> call.answered >= 0);

      long left = cost(Request.Purchase.class, _ -> true) - cost(Request.Redeem.class, _ -> true);
      long held = sites.heldEverywhere(ACME);
      assertThat(held).isEqualTo(left);
      if (!daysPass) {
        calls.forEach(this::check);
      }
      if (held > 0) {
        var rest = new Request.Redeem(ACME, Sites.own("rest"), held);
        assertThat(sites.settle(random.nextInt(sites.count()), rest)).isInstanceOf(Yes.class);
      }
    }

    private void act(int site, int dice) {
      int others = (1 << sites.count()) - 1 & ~(1 << site);
      String job = day + "job" + (step / 40 + random.nextInt(idsAtATime));
      if (dice < 2) {
        String name = "order" + step;
        RequestId id = site == STEWARD ? Sites.own(name) : sites.minted(name, site);
        long units = 1L + random.nextInt(20);
        send(site, name, new Request.Purchase(ACME, "acme", id, units, site), units);
      } else if (dice < 14) {
        boolean minted = random.nextInt(5) == 0;
        String name = minted ? job + " minted for " + site : job;
        RequestId id = minted ? sites.minted(name, site) : Sites.own(name);
        long units = 1L + Math.floorMod(name.hashCode() * 7, 6) + random.nextInt(amountsPerId);
        send(
            site, name, new Request.Redeem(ACME, id, units, minted && random.nextBoolean()), units);
      } else if (dice < 16) {
        sites.see(site, random.nextBoolean() ? 0 : random.nextInt() & others, 0);
      } else if (dice < 18) {
        sites.see(site, 0, random.nextInt() & others);
      } else if (dice == 18) {
        sites.elapse(random.nextInt(400));
      } else if (dice == 19 && daysPass && random.nextBoolean()) {
        day++;
        sites.elapse(OVER_A_DAY_MILLIS);
      } else if (dice == 20) {
        send(STEWARD, job, new Request.Lookup(ACME, Sites.own(job)), 0);
      } else if (dice == 21) {
        sites.reload(site);
      } else {
        int to = (site + 1 + random.nextInt(sites.count() - 1)) % sites.count();
        sites.deliverOneRecordAndCharge(site, to, random.nextInt(4) == 0 ? Lane.BULK : Lane.URGENT);
      }
    }

    private void send(int site, String id, Request request, long units) {
      Pending pending =
          random.nextBoolean() ? sites.sendBesideFrames(site, request) : sites.send(site, request);
      calls.add(new Call(id, request, units, site, step, pending));
    }

    private List<Call> noteAnswers() {
      List<Call> fresh =
          calls.stream().filter(call -> call.answered < 0 && call.pending.answer != null).toList();
      for (Call call : fresh) {
        call.answered = step;
      }
      return fresh;
    }

    private void checkCutOff(Call call) {
      if (call.pending.answer == No.CUT_OFF) {
        assertThat(sites.ledger(call.site).view().cut()).as("%s", call).isNotZero();
      }
    }

    private Stream<Call> yeses(Class<? extends Request> kind) {
      return calls.stream().filter(call -> kind.isInstance(call.request) && call.pending.isYes());
    }

    private long cost(Class<? extends Request> kind, Predicate<Call> counts) {
      Map<String, Long> byId = new HashMap<>();
      yeses(kind).filter(counts).forEach(call -> byId.merge(call.id, call.units, Math::max));
      return byId.values().stream().mapToLong(units -> units).sum();
    }

    private void check(Call call) {
      if (call.request instanceof Request.Purchase) {
        return;
      }
      List<Call> same = yeses(Request.Redeem.class).filter(o -> o.id.equals(call.id)).toList();
      var others = assertThat(same).as("%s", call);
      switch (call.pending.answer) {
        case Yes yes when yes.replayed() ->
            others.anyMatch(o -> o.isFirstYes() && o.site == yes.site() && o.units == yes.units());
        case Yes _ -> others.noneMatch(o -> o.site == call.site && o.answered < call.answered);
        case No.ID_REUSED -> others.anyMatch(o -> o.units != call.units);
        case No.NOT_CHARGED -> others.noneMatch(o -> o.isFirstYes() && o.sent < call.sent);
        case No.CUT_OFF, No.INSUFFICIENT ->
            others.noneMatch(
                o ->
                    o.isFirstYes()
                        && o.sent < call.sent
                        && o.site == call.site
                        && o.units == call.units);
        case null, default -> {}
      }
      if (call.pending.answer == No.INSUFFICIENT) {
        checkInsufficient(call, same);
      } else if (call.pending.isYes() && call.request instanceof Request.Redeem) {
        assertThat(sites.settle(call.site, call.request)).as("%s", call).isInstanceOf(Yes.class);
      }
    }

    private void checkInsufficient(Call call, List<Call> same) {
      long bought = cost(Request.Purchase.class, o -> o.answered < call.sent);
      Map<String, Long> spent = new HashMap<>();
      for (Call other : calls) {
        if (other.sent <= call.answered && !other.id.equals(call.id)) {
          long charged = cost(Request.Redeem.class, o -> o.id.equals(other.id));
          spent.merge(other.id, Math.min(other.units, charged), Math::max);
        }
      }
      long left = bought - spent.values().stream().mapToLong(units -> units).sum();
      assertThat(left).as("%s", call).isLessThan(call.units);
      assertThat(same).as("%s", call).noneMatch(o -> o.answered < call.sent);
    }
  }
}
