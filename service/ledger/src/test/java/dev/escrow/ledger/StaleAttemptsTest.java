package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.holder.RecentRefusals;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Confirmation;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.model.RequestId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A redemption that reaches the log after a later call for its ID was refused is not charged. */
class StaleAttemptsTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final Key ACME = Sites.key("acme");
  private static final Redeem JOB = new Redeem(ACME, own("job"), 10);
  private static final Redeem ALL = new Redeem(ACME, own("all"), 1000);

  private final Sites sites = new Sites(3, 50, new EvenSplit());

  private void buy(Key account, String id) {
    sites.settle(STEWARD, new Request.Purchase(account, id, own(id), 1000, STEWARD));
  }

  @Test
  void onlyAttemptsFromBeforeTheRefusalAreStale() {
    sites.elapse(100);
    assertThat(sites.settle(EAST, JOB)).isEqualTo(No.INSUFFICIENT);
    buy(ACME, "order");
    sites.elapse(50);
    sites.reload(EAST);

    assertThat(sites.settle(EAST, JOB.withAge(50, 0))).isEqualTo(No.STALE);
    assertThat(sites.settle(EAST, JOB.withAge(49, 0))).isEqualTo(new Yes(10, EAST, false));
    assertThat(sites.settle(EAST, JOB.withAge(50, 0))).isEqualTo(new Yes(10, EAST, true));
  }

  @Test
  void theRefusalOfAnAttemptsFirstCopySparesOnlyTheCopyThatReplacesIt() {
    var far = new Redeem(ACME, sites.minted("far", STEWARD), 10, true);
    var resent = new Redeem(ACME, sites.minted("resent", STEWARD), 10, true);
    assertThat(sites.settle(STEWARD, far.withAge(50, 7))).isEqualTo(No.INSUFFICIENT);
    assertThat(sites.settle(STEWARD, resent.withAge(50, -9))).isEqualTo(No.INSUFFICIENT);
    buy(ACME, "order");

    assertThat(sites.send(STEWARD, far.withAge(500, -7)).answer).isInstanceOf(Yes.class);
    assertThat(sites.send(STEWARD, resent.withAge(500, 9)).answer).isNull();
    assertThat(sites.send(STEWARD, resent.withAge(500, -9)).answer).isNull();
  }

  @Test
  void aGrantToAStaleAttemptIsTakenOnceItsCallerIsKnownToWait() {
    long ticket = prepareARace();
    Pending stale = sites.send(EAST, ALL.withAge(500, 0));
    Pending loser = sites.send(EAST, new Redeem(ACME, own("loser"), 1000));
    sites.runUntilQuiet();
    sites.reload(EAST);
    assertThat(stale.answer).isNull();
    assertThat(loser.answer).isNull();

    sites.confirm(EAST, new Confirmation(ticket, true, 500));
    assertThat(stale.answer).as("after a confirmation from before the refusal").isNull();
    sites.confirm(EAST, new Confirmation(ticket, true, 1));
    assertThat(stale.answer).isEqualTo(new Yes(1000, EAST, false));
    assertThat(loser.answer).isEqualTo(No.INSUFFICIENT);
  }

  @Test
  void nobodyIsRefusedForAGrantWhoseCallerHasGone() {
    long ticket = prepareARace();
    Pending stale = sites.send(EAST, ALL.withAge(500, 0));
    Pending rival = sites.send(EAST, new Redeem(ACME, own("rival"), 1000));
    sites.runUntilQuiet();
    sites.confirm(EAST, new Confirmation(ticket, false, 1));

    assertThat(stale.answer).isEqualTo(No.UNDECIDED);
    assertThat(rival.answer).isEqualTo(No.UNDECIDED);
    assertThat(sites.settle(EAST, new Redeem(ACME, own("rival"), 1000))).isInstanceOf(Yes.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallerThatHasGoneCostsNoOtherAccountItsRefusal(boolean grantHasCome) {
    long ticket = prepareARace();
    sites.send(EAST, ALL.withAge(500, 0));
    if (grantHasCome) {
      sites.runUntilQuiet();
    } else {
      gatherAtTheSteward();
    }
    Pending other = sites.send(EAST, new Redeem(Sites.key("globex"), own("other"), 1));
    sites.confirm(EAST, new Confirmation(ticket, false, 1));
    sites.reload(EAST);
    sites.runUntilQuiet();

    assertThat(other.answer).isEqualTo(No.INSUFFICIENT);
  }

  /** One round of recalls, after which the grant is on its way. */
  private void gatherAtTheSteward() {
    for (int site = 1; site < sites.count(); site++) {
      sites.deliver(site, STEWARD, Lane.URGENT);
    }
    for (int site = 1; site < sites.count(); site++) {
      sites.deliver(STEWARD, site, Lane.URGENT);
      sites.deliver(site, STEWARD, Lane.URGENT);
    }
  }

  @Test
  void aHeldGrantIsNoReplayOfASmallerChargeAtAnotherSite() {
    sites.elapse(100);
    assertThat(sites.settle(STEWARD, ALL)).isEqualTo(No.INSUFFICIENT);
    buy(ACME, "order");
    var forwarded = new Redeem(ACME, ALL.id(), ALL.units(), true);
    long ticket = sites.ledger(STEWARD).nextTicket();
    Pending stale = sites.send(STEWARD, forwarded.withAge(500, 0));
    sites.runUntilQuiet();
    assertThat(stale.answer).isNull();

    sites.elapse(500);
    sites.settle(EAST, new Request.Purchase(ACME, "acme", sites.minted("more", EAST), 5, EAST));
    assertThat(sites.settle(EAST, new Redeem(ACME, ALL.id(), 1)))
        .isEqualTo(new Yes(1, EAST, false));

    assertThat(stale.answer).isNull();

    sites.elapse(10);
    sites.confirm(STEWARD, new Confirmation(ticket, true, 1));
    sites.runUntilQuiet();
    assertThat(stale.answer).isEqualTo(new Yes(1000, STEWARD, false));
    assertThat(sites.heldEverywhere(ACME)).as("the ID costs its larger charge").isEqualTo(5);
  }

  @Test
  void aGrantThatIsNeverConfirmedIsGivenBack() {
    prepareARace();
    Pending stale = sites.send(EAST, ALL.withAge(500, 0));
    sites.runUntilQuiet();
    sites.elapse(1_001);
    sites.runUntilQuiet();

    assertThat(stale.answer).isEqualTo(No.STALE);
    assertThat(sites.heldEverywhere(ACME)).isEqualTo(1000);
  }

  @Test
  void anImpatientCallersRetryIsChargedOnceTheAttemptBeforeItIsGivenUp() {
    long ticket = prepareARace();
    sites.send(EAST, ALL.withAge(500, 0));
    Pending retry = sites.send(EAST, ALL.withAge(1, 0));
    sites.confirm(EAST, new Confirmation(ticket, false, 1));
    sites.runUntilQuiet();

    assertThat(retry.answer).isEqualTo(new Yes(1000, EAST, false));
  }

  /** Has {@link #ALL} refused and then covered, and returns the next ticket. */
  private long prepareARace() {
    assertThat(sites.settle(EAST, ALL)).isEqualTo(No.INSUFFICIENT);
    buy(ACME, "order");
    sites.elapse(50);
    return sites.ledger(EAST).nextTicket();
  }

  @Test
  void aStaleAttemptIsStillRefusedWhenTheBalanceIsTooSmall() {
    assertThat(sites.settle(EAST, JOB)).isEqualTo(No.INSUFFICIENT);
    assertThat(sites.settle(EAST, JOB.withAge(50, 0))).isEqualTo(No.INSUFFICIENT);
  }

  @Test
  void aRefusalThatHasLongBeenForgottenIsStillFinal() {
    assertThat(sites.settle(EAST, JOB)).isEqualTo(No.INSUFFICIENT);
    buy(ACME, "order");
    sites.elapse(60_000);

    assertThat(sites.settle(EAST, JOB.withAge(60_001, 0))).isEqualTo(No.STALE);
    assertThat(sites.settle(EAST, JOB.withAge(500, 0))).isInstanceOf(Yes.class);
  }

  @Test
  void aFloodOfRefusalsUndoesNoneAndDelaysNoOtherAccount() {
    Key other = Sites.key("other");
    buy(other, "their order");
    assertThat(sites.settle(STEWARD, JOB)).isEqualTo(No.INSUFFICIENT);
    for (int entry = 0; entry < 2 * RecentRefusals.MAX_KEPT / 1000; entry++) {
      sites.sendAll(
          STEWARD,
          IntStream.range(1000 * entry, 1000 * entry + 1000)
              .<Request>mapToObj(n -> new Redeem(ACME, RequestId.own(new Key(n, n + 1)), 1))
              .toList());
      sites.runUntilQuiet();
    }
    buy(ACME, "order");

    assertThat(sites.settle(STEWARD, JOB.withAge(100, 0))).isEqualTo(No.STALE);
    assertThat(sites.settle(STEWARD, new Redeem(other, own("theirs"), 1).withAge(100, 0)))
        .isInstanceOf(Yes.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("long")
  void inAnyOrder(boolean withConfirmations) {
    for (int seed = 0; seed < Integer.getInteger("seeds", 6_000); seed++) {
      try {
        new Game(seed, withConfirmations).play();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  /**
   * Redemptions take any time to reach their logs, and callers give up on them at once, or else
   * just after they are confirmed to wait.
   */
  private static final class Game {
    private static final class Call {
      final Request request;
      final int site;
      final int sentStep;
      final long sentMillis;
      int awaitedStep;
      long ticket;
      @Nullable Pending pending;

      Call(Request request, int site, int sentStep, long sentMillis) {
        this.request = request;
        this.site = site;
        this.sentStep = sentStep;
        this.sentMillis = sentMillis;
        awaitedStep = sentStep;
      }

      @Nullable Answer answer() {
        return pending == null ? null : pending.answer;
      }
    }

    private final SplittableRandom random;
    private final Sites sites;
    private final List<Call> calls = new ArrayList<>();
    private final List<Call> onTheirWay = new ArrayList<>();
    private final boolean withConfirmations;
    private long bought;
    private int step;

    Game(int seed, boolean withConfirmations) {
      this.withConfirmations = withConfirmations;
      random = new SplittableRandom(seed);
      sites = new Sites(3, random.nextBoolean() ? 250 : 50, new EvenSplit());
    }

    void play() {
      int chances = 30 + random.nextInt(60);
      for (; step < 250; step++) {
        act(random.nextInt(3), random.nextInt(chances));
        if (withConfirmations && random.nextInt(8) == 0) {
          confirmOne();
        }
      }
      sites.heal();
      sites.runUntilQuiet();
      sites.elapse(60);
      sites.runUntilQuiet();
      // A grant that nobody confirms is given back, and may then go to the next stale attempt.
      for (int i = 0; i < calls.size() && !parkedAsStale().isEmpty(); i++) {
        sites.elapse(1_001);
        sites.runUntilQuiet();
      }

      Map<Key, Long> costs = new HashMap<>();
      for (Call call : calls) {
        assertThat(call.pending == null || call.answer() != null).as("answered").isTrue();
        if (call.request instanceof Redeem redeem && call.answer() instanceof Yes yes) {
          costs.merge(redeem.id().key(), redeem.units(), Math::max);
          assertThat(yes.replayed() || calls.stream().noneMatch(c -> isFinalFor(c, call, redeem)))
              .as("%s of step %d was not refused since", redeem, call.sentStep)
              .isTrue();
        }
      }
      long spent = costs.values().stream().mapToLong(units -> units).sum();
      assertThat(sites.heldEverywhere(ACME)).isEqualTo(bought - spent);
    }

    private List<Call> parkedAsStale() {
      return calls.stream().filter(c -> sites.ledger(c.site).isParkedAsStale(c.ticket)).toList();
    }

    private void confirmOne() {
      List<Call> stale = parkedAsStale();
      if (!stale.isEmpty()) {
        Call call = stale.get(random.nextInt(stale.size()));
        boolean waiting = random.nextBoolean();
        call.awaitedStep = waiting ? step : call.awaitedStep;
        sites.confirm(call.site, new Confirmation(call.ticket, waiting, 1));
      }
    }

    private static boolean isFinalFor(Call later, Call earlier, Redeem attempt) {
      if (later.sentStep <= earlier.awaitedStep || !attempt.id().equals(later.request.id())) {
        return false;
      }
      return later.request instanceof Redeem retry
          ? (later.answer() == No.INSUFFICIENT || later.answer() == No.CUT_OFF)
              && later.site == earlier.site
              && retry.units() == attempt.units()
          : later.answer() == No.NOT_CHARGED;
    }

    private void act(int site, int dice) {
      String job = "job" + (step / 30 + random.nextInt(2));
      RequestId id =
          random.nextBoolean()
              ? own(job)
              : new RequestId(Sites.key(job + " at " + site), site, Sites.EPOCH_MILLIS);
      if (dice < 2) {
        long units = 1L + random.nextInt(12);
        bought += sites.ledger(site).site.lacksWitnesses() ? 0 : units;
        sites.send(
            site, new Request.Purchase(ACME, "acme", sites.minted("p" + step, site), units, site));
      } else if (dice < 12) {
        Call call = call(new Redeem(ACME, id, 5L + random.nextInt(5) / 4, dice == 2), site);
        if (random.nextBoolean()) {
          onTheirWay.add(call);
        } else {
          call.pending = sites.send(site, call.request);
        }
      } else if (dice < 17 && !onTheirWay.isEmpty()) {
        Call call = onTheirWay.remove(random.nextInt(onTheirWay.size()));
        Request aged = call.request.withAge(sites.wallMillis - call.sentMillis + 1, 0);
        call.ticket = sites.ledger(call.site).nextTicket();
        call.pending = sites.sendBesideFrames(call.site, aged);
      } else if (dice < 19) {
        Call call = call(new Request.Lookup(ACME, id), id.minted() ? site : STEWARD);
        call.pending = sites.send(call.site, call.request);
      } else if (dice < 21) {
        sites.see(site, 0, random.nextInt(3) == 0 ? random.nextInt(8) & ~(1 << site) : 0);
      } else if (dice < 24) {
        sites.elapse(random.nextInt(random.nextInt(20) == 0 ? 5000 : 200));
      } else if (dice == 24) {
        sites.reload(site);
      } else {
        int to = (site + 1 + random.nextInt(2)) % 3;
        sites.deliverOneRecordAndCharge(site, to, random.nextInt(4) == 0 ? Lane.BULK : Lane.URGENT);
      }
    }

    private Call call(Request request, int site) {
      calls.add(new Call(request, site, step, sites.wallMillis));
      return calls.getLast();
    }
  }
}
