package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Request.HoldCall;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.placement.Layered;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * One site is cut off, and never has a unit. So a {@code cut_off} is as true as an {@code
 * insufficient} must be: the balance was too small at some moment of the call.
 */
class CutOffInAnyOrderTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final int AWAY = 3;
  private static final Key ACME = Sites.key("acme");

  private Sites sites = cutOffSites(0);

  private static Sites cutOffSites(int seed) {
    var sites = new Sites(4, 50, seed % 2 == 0 ? new NoLoans() : new Layered());
    sites.meet();
    sites.isolate(AWAY);
    sites.runUntilQuiet();
    return sites;
  }

  private void buy(int site, long units) {
    RequestId id = site == STEWARD ? Sites.own("order") : sites.minted("order " + site, site);
    assertThat(sites.settle(site, new Request.Purchase(ACME, "acme", id, units, site)))
        .isInstanceOf(Answer.Yes.class);
  }

  private Redeem job(String name, int site, long units) {
    return new Redeem(ACME, sites.minted(name, site), units);
  }

  @Test
  void unitsThatAReleaseHasFreedInReachPayTheNextRequest() {
    buy(WEST, 100);
    sites.settle(WEST, Redeem.hold(ACME, Sites.own("held"), 100, 3_600));
    sites.settle(STEWARD, new Request.Balance(ACME)); // The steward hears of the hold.
    var release = new HoldCall(ACME, Sites.own("held"), WEST, HoldCall.Action.RELEASE, 0);
    assertThat(sites.send(WEST, release).isYes()).isTrue();

    Pending next = sites.send(STEWARD, job("next", STEWARD, 99));
    sites.runUntilQuiet();

    assertThat(next.isYes()).isTrue();
  }

  @Test
  void aGrantThatIsHeldForAStaleRivalRefusesNobody() {
    buy(STEWARD, 1);
    Redeem rival = job("rival", WEST, 1);
    sites.settle(WEST, new Request.Lookup(ACME, rival.id()));
    sites.elapse(10);
    Pending stale = sites.send(WEST, rival.withAge(1_000, 0));
    sites.deliver(WEST, STEWARD, Lane.URGENT);

    Pending next = sites.send(EAST, job("next", EAST, 1));
    finish();

    assertThat(stale.answer).isEqualTo(No.STALE);
    assertThat(next.isYes()).isTrue();
  }

  @Test
  void aGrantThatHasCrossedItsWithdrawalRefusesNobody() {
    buy(STEWARD, 1);
    Pending rival = sites.send(WEST, job("rival", WEST, 1));
    sites.deliver(WEST, STEWARD, Lane.URGENT);
    sites.see(WEST, 0, 1 << STEWARD | 1 << AWAY);
    sites.see(WEST, 0, 1 << AWAY);
    sites.deliver(WEST, STEWARD, Lane.URGENT);
    sites.reload(STEWARD);

    Pending next = sites.send(STEWARD, job("next", STEWARD, 1));
    finish();

    assertThat(rival.answer).isEqualTo(No.UNDECIDED);
    assertThat(next.isYes()).isTrue();
  }

  /** No stale attempt's caller is heard from, so each may hold a grant for a second. */
  private void finish() {
    for (int tick = 0; tick < 20; tick++) {
      sites.runUntilQuiet();
      sites.elapse(400);
    }
    sites.runUntilQuiet();
  }

  /** A first attempt under an ID of its own, and the steps at which things happened to it. */
  private static final class Call {
    final int site;
    final RequestId id;
    final long units;
    final boolean isHold;
    final int sent;
    final List<Pending> attempts = new ArrayList<>();
    int answered = Integer.MAX_VALUE;
    @Nullable Pending close;
    int closed = Integer.MAX_VALUE;
    long captured;

    Call(int site, RequestId id, long units, boolean isHold, int sent) {
      this.site = site;
      this.id = id;
      this.units = units;
      this.isHold = isHold;
      this.sent = sent;
    }

    Redeem request() {
      return isHold ? Redeem.hold(ACME, id, units, 3_600) : new Redeem(ACME, id, units);
    }

    /** The most that it can have kept from the other call, at any moment of that. */
    long unitsKeptFrom(Call other) {
      if (sent > other.answered || attempts.stream().noneMatch(Pending::isYes)) {
        return 0;
      }
      return closed < other.sent ? captured : units;
    }
  }

  @Test
  @Tag("long")
  void noFirstAttemptIsRefusedThatTheSitesInReachCoveredThroughout() {
    int refusals = 0;
    for (int seed = 0; seed < 1_000; seed++) {
      sites = cutOffSites(seed);
      List<Call> calls = play(new SplittableRandom(seed));
      for (Call call : calls) {
        assertThat(call.attempts).as("seed %d", seed).allMatch(each -> each.answer != null);
        if (call.attempts.getFirst().answer == No.CUT_OFF) {
          refusals++;
          long left = 30 - calls.stream().mapToLong(other -> other.unitsKeptFrom(call)).sum();
          assertThat(call.units).as("seed %d, step %d", seed, call.sent).isGreaterThan(left);
        }
      }
    }
    assertThat(refusals).isGreaterThan(1_000);
  }

  private List<Call> play(SplittableRandom random) {
    List.of(STEWARD, EAST, WEST).forEach(site -> buy(site, 10));
    List<Call> calls = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      int site = random.nextInt(AWAY);
      int dice = random.nextInt(calls.isEmpty() ? 1 : 24);
      if (dice < 2) {
        calls.add(begin(site, step, random));
      } else if (dice < 6) {
        followUp(calls.get(random.nextInt(calls.size())), random);
      } else if (dice == 6) {
        sites.elapse(random.nextInt(80));
      } else {
        sites.deliverOneRecord(site, (site + 1 + random.nextInt(2)) % AWAY, Lane.URGENT);
      }
      noteAnswers(calls, step);
    }
    finish();
    noteAnswers(calls, 200);
    return calls;
  }

  private Call begin(int site, int step, SplittableRandom random) {
    RequestId id = sites.minted("job " + step, site);
    var call = new Call(site, id, 1 + random.nextInt(20), random.nextInt(3) > 0, step);
    boolean isStale = !call.isHold && random.nextBoolean();
    if (isStale) {
      sites.send(site, new Request.Lookup(ACME, id));
    }
    call.attempts.add(sites.send(site, call.request().withAge(isStale ? 1_000 : 0, 0)));
    return call;
  }

  private void followUp(Call call, SplittableRandom random) {
    Pending first = call.attempts.getFirst();
    if (first.answer == null) {
      call.attempts.add(sites.send(call.site, call.request()));
    } else if (call.isHold && first.isYes() && call.close == null) {
      call.captured = random.nextInt(2);
      var action = call.captured > 0 ? HoldCall.Action.CAPTURE : HoldCall.Action.RELEASE;
      call.close =
          sites.send(call.site, new HoldCall(ACME, call.id, call.site, action, call.captured));
    }
  }

  private static void noteAnswers(List<Call> calls, int step) {
    for (Call call : calls) {
      if (call.attempts.getFirst().answer != null) {
        call.answered = Math.min(call.answered, step);
      }
      if (call.close != null && call.close.isYes()) {
        call.closed = Math.min(call.closed, step);
      }
    }
  }
}
