package dev.escrow.ledger.holder;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import dev.escrow.ledger.EvenSplit;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Sites that reach each other share an account, whatever its steward reaches. See
 * journal/bug-cut-off-with-enough-in-reach.md and journal/bug-partitioned-steward.md.
 */
class BorrowingTest {
  private static final int SEEDS = Integer.getInteger("seeds", 3_000);
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final int FAR = 3;
  private static final Key ACME = Sites.key("acme");

  private Sites sites = fundedSites(4, 50);
  private int jobs;

  private static Sites fundedSites(int count, int rttMillis) {
    var sites = new Sites(count, rttMillis, new EvenSplit());
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("first"), 4_000, STEWARD));
    return sites;
  }

  private Request job(long units) {
    return new Request.Redeem(ACME, own("job" + jobs++), units);
  }

  private long held(int site) {
    return sites.ledger(site).held(ACME);
  }

  private long heldByHolders() {
    return sites.heldEverywhere(ACME) - held(STEWARD);
  }

  @Test
  void aLargeRequestIsServedThoughSmallOnesKeepSpending() {
    sites.cutOff(1 << STEWARD | 1 << FAR);
    Pending large = sites.send(EAST, job(held(EAST) + held(WEST) / 4));
    for (int round = 0; round < 2; round++) {
      sites.deliver(EAST, WEST, Lane.URGENT);
      assertThat(sites.sendBesideFrames(EAST, job(10)).isYes()).isTrue();
    }
    assertThat(large.answer).isInstanceOf(Yes.class);
  }

  @Test
  void ofTwoRacersOneWins() {
    sites.cutOff(1 << STEWARD | 1 << FAR);
    long units = (held(EAST) + held(WEST)) * 3 / 4;
    List<Pending> racers = List.of(sites.send(EAST, job(units)), sites.send(WEST, job(units)));
    sites.runUntilQuiet();
    assertThat(racers).filteredOn(Pending::isYes).hasSize(1);
    assertThat(racers).filteredOn(racer -> racer.answer == No.CUT_OFF).hasSize(1);
  }

  @Test
  void aNeighbourThatIsOnlySilentIsWaitedFor() {
    sites.cutOff(1 << STEWARD | 1 << FAR);
    sites.see(EAST, 1 << WEST, 1 << STEWARD | 1 << FAR);
    Pending request = sites.send(EAST, job(held(EAST) + 1));
    sites.cutOff(1 << STEWARD | 1 << FAR);
    sites.runUntilQuiet();
    assertThat(request.answer).isInstanceOf(Yes.class);
  }

  @Test
  void aGiftThatACutHasCaughtDoesNotPutOffTheVerdict() {
    sites.isolate(STEWARD);
    sites.send(FAR, job(held(FAR) + held(WEST)));
    sites.deliver(FAR, WEST, Lane.URGENT);
    sites.see(WEST, 0, 1 << STEWARD | 1 << FAR);
    sites.see(FAR, 0, 1 << STEWARD | 1 << WEST);
    sites.runUntilQuiet();
    assertThat(sites.settle(EAST, job(heldByHolders() + 1))).isEqualTo(No.CUT_OFF);
  }

  /** Nothing is bought, so a refusal is wrong if what is left in the end would have covered it. */
  @Test
  @Tag("long")
  void inAnyOrderEachRequestGetsAVerdictAndOnlyOneForTooMuchIsRefused() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      int holders = 2 + random.nextInt(4);
      sites = fundedSites(1 + holders, 50);
      sites.isolate(STEWARD);
      List<Long> amounts = new ArrayList<>();
      List<Pending> calls = new ArrayList<>();
      for (int step = 0; step < 100; step++) {
        int site = 1 + random.nextInt(holders);
        int dice = random.nextInt(100);
        if (dice < 12) {
          amounts.add(1L + random.nextInt(dice < 6 ? 4_000 : 100));
          calls.add(sites.send(site, job(amounts.getLast())));
        } else if (dice == 12) {
          sites.reload(site);
        } else {
          sites.deliverOneRecord(
              site, 1 + (site + random.nextInt(holders - 1)) % holders, Lane.URGENT);
        }
      }
      sites.runUntilQuiet();
      for (int call = 0; call < calls.size(); call++) {
        if (!calls.get(call).isYes()) {
          assertThat(calls.get(call).answer).as("seed %d", seed).isEqualTo(No.CUT_OFF);
          assertThat(amounts.get(call)).as("seed %d", seed).isGreaterThan(heldByHolders());
        }
      }
    }
  }

  private void cutTheStewardFromFar() {
    sites.see(STEWARD, 0, 1 << FAR);
    sites.see(FAR, 0, 1 << STEWARD);
  }

  @Test
  void aConnectedSiteFetchesWhatItsStewardCannotReach() {
    cutTheStewardFromFar();
    Pending all = sites.send(EAST, job(4_000));
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    sites.deliver(STEWARD, EAST, Lane.URGENT);
    sites.reload(EAST);
    sites.runUntilQuiet();
    assertThat(all.answer).isInstanceOf(Yes.class);
  }

  @Test
  void aPartitionedSiteFetchesWhatItsStewardCannotAndRefusesOnlyWhatIsOutOfReach() {
    sites.see(STEWARD, 0, 1 << FAR | 1 << WEST);
    sites.see(FAR, 0, 1 << STEWARD | 1 << WEST);
    sites.see(EAST, 0, 1 << WEST);
    long inReach = 4_000 - held(WEST);
    Pending tooMuch = sites.send(EAST, job(inReach + 1));
    Pending all = sites.send(EAST, job(inReach));
    sites.runUntilQuiet();
    assertThat(tooMuch.answer).isEqualTo(No.CUT_OFF);
    assertThat(all.answer).isInstanceOf(Yes.class);
  }

  /** Both askers reach every site but a fifth. Returns what the four hold together. */
  private long loseAFifthSiteAndCutTheStewardFromFar() {
    int lost = 4;
    sites = fundedSites(5, 50);
    sites.isolate(lost);
    sites.see(STEWARD, 0, 1 << FAR | 1 << lost);
    sites.see(FAR, 0, 1 << STEWARD | 1 << lost);
    return 4_000 - held(lost);
  }

  @Test
  void aLoneErrandGathersAllThatIsInReach() {
    long inReach = loseAFifthSiteAndCutTheStewardFromFar();
    assertThat(sites.settle(WEST, job(inReach))).isInstanceOf(Yes.class);
  }

  @Test
  void anErrandBesideAnotherSitesHopelessOneGathersAllThatIsInReach() {
    long inReach = loseAFifthSiteAndCutTheStewardFromFar();
    sites.send(EAST, job(99_999));
    assertThat(sites.settle(WEST, job(inReach))).isInstanceOf(Yes.class);
  }

  /** Any gift, and any report of one, may be overtaken. */
  @Test
  @Tag("long")
  void inAnyOrderAnErrandIsRefusedOnlyForTooMuch() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      long inReach = loseAFifthSiteAndCutTheStewardFromFar();
      long beyondReach = 4_000 - inReach;
      List<Long> amounts = new ArrayList<>();
      List<Pending> calls = new ArrayList<>();
      int lagging = random.nextInt(16);
      for (int step = 0; step < 300; step++) {
        int dice = random.nextInt(100);
        int link = random.nextInt(16);
        if (dice < 2) {
          amounts.add(dice == 0 ? 99_999 : inReach - random.nextInt(800));
          calls.add(sites.send(random.nextBoolean() ? EAST : WEST, job(amounts.getLast())));
        } else if (dice == 2) {
          sites.reload(link / 4);
        } else if (link != lagging && link / 4 != link % 4) {
          sites.deliver(link / 4, link % 4, Lane.URGENT, 0);
        }
      }
      sites.runUntilQuiet();
      long left = sites.heldEverywhere(ACME) - beyondReach;
      for (int call = 0; call < calls.size(); call++) {
        if (!calls.get(call).isYes()) {
          assertThat(calls.get(call).answer).as("seed %d", seed).isEqualTo(No.CUT_OFF);
          assertThat(amounts.get(call)).as("seed %d", seed).isGreaterThan(left);
        }
      }
    }
  }

  @Test
  void aHelperKeepsItsRightsIfItCannotReachTheSteward() {
    sites = fundedSites(4, 400);
    cutTheStewardFromFar();
    long before = held(FAR);
    sites.send(EAST, job(held(EAST) + 1));
    sites.runUntilQuiet();
    assertThat(held(FAR)).isEqualTo(before).isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "only the steward can prove a balance too small, and it must hear from every site",
      withExceptions = KnownBug.class)
  void aConnectedSiteRefusesTooMuchThoughItsStewardIsPartitioned() {
    cutTheStewardFromFar();
    assertThat(KnownBug.showsAs(No.UNDECIDED, sites.settle(EAST, job(4_001))))
        .isEqualTo(No.INSUFFICIENT);
  }
}
