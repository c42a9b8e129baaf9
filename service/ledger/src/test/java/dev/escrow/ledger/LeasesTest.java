package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.holder.HeldLeases;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.steward.Book;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A site repeats a far site's refusal only while that site keeps it true. */
class LeasesTest {
  private static final int SEEDS = Integer.getInteger("seeds", 2_000);
  private static final int STEWARD = 0;
  private static final int DECIDER = 1;
  private static final int FORWARDER = 2;
  private static final int AWAY = 3;
  private static final int WITNESS = 4;
  private static final Key ACME = Sites.key("acme");

  private Sites sites = new Sites(5, 250, new EvenSplit());
  private final Redeem job = new Redeem(ACME, sites.minted("job", DECIDER), 10);
  private final Redeem forwarded = new Redeem(ACME, job.id(), 10, true);

  private void lease() {
    sites.isolate(AWAY);
    sites.elapse(10);
    assertThat(sites.settle(FORWARDER, job)).isEqualTo(No.UNDECIDED);
    assertThat(sites.settle(DECIDER, forwarded)).isEqualTo(No.CUT_OFF);
    assertThat(sites.send(FORWARDER, job).answer).isEqualTo(No.CUT_OFF);
  }

  private Pending topUp(int site, String id, long units) {
    return sites.send(
        site, new Request.Purchase(ACME, "acme", sites.minted(id, site), units, site));
  }

  /** The forwarder, which is not to hear anything, falls silent so that another site is asked. */
  private void hearTheWitnesses() {
    sites.see(DECIDER, 1 << FORWARDER, 1 << AWAY);
    sites.see(DECIDER, 0, 1 << AWAY);
    roundTrip(DECIDER, STEWARD);
    roundTrip(DECIDER, WITNESS);
  }

  private void roundTrip(int from, int to) {
    sites.deliver(from, to, Lane.URGENT);
    sites.deliver(to, from, Lane.URGENT);
  }

  @Test
  void aTopUpAndAChargeWaitUntilTheLeaseIsGivenUp() {
    lease();
    Pending purchase = topUp(DECIDER, "order", 10);
    hearTheWitnesses();
    Pending direct = sites.send(DECIDER, job);
    sites.reload(DECIDER);
    assertThat(purchase.answer).isNull();
    assertThat(direct.answer).isNull();

    roundTrip(DECIDER, FORWARDER);
    assertThat(purchase.isYes()).isTrue();
    assertThat(direct.answer).isEqualTo(No.STALE);
    assertThat(sites.send(FORWARDER, job).answer).isEqualTo(No.UNDECIDED);
    assertThat(sites.settle(DECIDER, job)).isInstanceOf(Answer.Yes.class);
  }

  @Test
  void aTopUpAndAChargeWaitAtMostUntilTheLeaseRunsOut() {
    lease();
    Pending purchase = topUp(DECIDER, "order", 10);
    hearTheWitnesses();
    sites.elapse(HeldLeases.TERM_MILLIS);
    assertThat(sites.send(FORWARDER, job).answer).isEqualTo(No.UNDECIDED);
    assertThat(purchase.answer).isNull();

    sites.elapse(Entry.TICK_MILLIS);
    assertThat(purchase.isYes()).isTrue();
  }

  /** Nothing reaches the holder, whose requests for another term still arrive. */
  @Test
  void aHolderThatMissesTheRevocationCannotProlongTheWait() {
    lease();
    Pending purchase = topUp(DECIDER, "order", 10);
    hearTheWitnesses();
    for (int tick = 0; tick < 5; tick++) {
      sites.elapse(Entry.TICK_MILLIS);
      sites.deliver(FORWARDER, DECIDER, Lane.URGENT);
    }

    assertThat(purchase.isYes()).isTrue();
    assertThat(sites.send(FORWARDER, job).answer).isEqualTo(No.UNDECIDED);
  }

  @Test
  void aSuspendedHolderTrustsNoEarlierTerm() {
    lease();
    sites.elapse(Entry.TICK_MILLIS);
    sites.deliver(FORWARDER, DECIDER, Lane.URGENT);
    Pending purchase = topUp(DECIDER, "order", 10);
    hearTheWitnesses();
    sites.elapseUnevenly(FORWARDER, 2_000, 0);
    assertThat(purchase.isYes()).isTrue();
    assertThat(sites.send(FORWARDER, job).answer).isEqualTo(No.UNDECIDED);

    sites.deliverOneRecord(DECIDER, FORWARDER, Lane.URGENT); // The term that it asked for before.
    assertThat(sites.send(FORWARDER, job).answer).isEqualTo(No.UNDECIDED);
  }

  /**
   * A withdrawn grant's units come in reach again, though nothing is bought. From version 14 the
   * steward refuses without them only if their site is cut off from it.
   */
  @ParameterizedTest
  @CsvSource({"0, 1, 13", "1, 61, 13", "0, 1, 14", "1, 61, 14"})
  void retriesDoNotKeepALeaseThatHasBecomeUntrue(int decider, int seconds, int version) {
    sites =
        new Sites(
            5,
            250,
            new EvenSplit() {
              @Override
              public void place(Book book) {}
            });
    sites.version = version;
    int winner = 4;
    int cutFromSteward = version == 13 ? 1 << AWAY : 1 << AWAY | 1 << winner;
    sites.send(STEWARD, new Request.Purchase(ACME, "acme", Sites.own("order"), 10, STEWARD));
    sites.runUntilQuiet();
    sites.isolate(AWAY);
    sites.elapse(10);
    sites.send(winner, new Redeem(ACME, sites.minted("withdrawn", winner), 10));
    sites.deliver(winner, STEWARD, Lane.URGENT);
    sites.see(winner, 0, 1 << STEWARD | 1 << AWAY);
    sites.see(STEWARD, 1 << winner, cutFromSteward);
    if (version > 13) {
      sites.see(DECIDER, 0, cutFromSteward);
    }
    var retry = new Redeem(ACME, sites.minted("job", decider), 10);
    sites.send(FORWARDER, retry);
    sites.runUntilQuiet(List.of(Lane.URGENT));
    sites.send(decider, new Redeem(ACME, retry.id(), 10, true));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    assertThat(sites.send(FORWARDER, retry).answer).isEqualTo(No.CUT_OFF);
    sites.isolate(AWAY);
    sites.runUntilQuiet();

    for (int tick = 0; tick < seconds * 1000L / Entry.TICK_MILLIS; tick++) {
      sites.elapse(Entry.TICK_MILLIS);
      sites.settle(FORWARDER, retry);
    }
    assertThat(sites.settle(FORWARDER, retry)).isEqualTo(No.UNDECIDED);
    assertThat(sites.settle(decider, retry)).isInstanceOf(Answer.Yes.class);
  }

  @Test
  void aCreditEndsALeaseAsATopUpDoes() {
    sites = new Sites(5, 250, new EvenSplit());
    topUp(4, "lost", 10);
    sites.deliver(4, STEWARD, Lane.URGENT);
    sites.isolate(4);
    sites.send(STEWARD, new Request.Fence(4, false));
    sites.runUntilSettled();
    lease();

    assertThat(sites.settle(STEWARD, new Request.Credit(ACME, 10))).isInstanceOf(Answer.Yes.class);
    assertThat(sites.send(FORWARDER, job).answer).isEqualTo(No.UNDECIDED);
  }

  @Test
  void aCreditWaitsUntilTheLeaseIsGivenUp() {
    sites = new Sites(5, 250, new EvenSplit());
    topUp(4, "lost", 10);
    sites.deliver(4, STEWARD, Lane.URGENT);
    sites.isolate(4);
    sites.send(STEWARD, new Request.Fence(4, false));
    sites.runUntilSettled();
    sites.cutOff(1 << 4 | 1 << AWAY);
    sites.elapse(10);
    Redeem retry = new Redeem(ACME, sites.minted("job", STEWARD), 10);
    assertThat(sites.settle(FORWARDER, retry)).isEqualTo(No.UNDECIDED);
    assertThat(sites.settle(STEWARD, retry.forwardedFrom(FORWARDER))).isEqualTo(No.CUT_OFF);
    assertThat(sites.send(FORWARDER, retry).answer).isEqualTo(No.CUT_OFF);

    Pending credit = sites.send(STEWARD, new Request.Credit(ACME, 10));
    roundTrip(STEWARD, DECIDER); // It serves as the witness.
    assertThat(credit.answer).isNull();

    roundTrip(STEWARD, FORWARDER);
    assertThat(credit.isYes()).isTrue();
    assertThat(sites.send(FORWARDER, retry).answer).isEqualTo(No.UNDECIDED);
  }

  @Test
  void aTopUpThatIsTooSmallEndsNoLease() {
    lease();
    Pending purchase = topUp(DECIDER, "order", 9);
    hearTheWitnesses();
    assertThat(purchase.isYes()).isTrue();
    sites.runUntilQuiet();
    assertThat(sites.send(FORWARDER, job).answer).isEqualTo(No.CUT_OFF);
  }

  @Test
  void aTopUpThatIsTooSmallDoesNotWaitForALeaseThatEndsLater() {
    lease();
    Pending purchase = topUp(DECIDER, "order", 5);
    sites.send(DECIDER, new Redeem(ACME, job.id(), 1));
    hearTheWitnesses();
    assertThat(purchase.isYes()).isTrue();
  }

  @Test
  void aNewLeaderTrustsNoEarlierTerm() {
    lease();
    sites.elect(FORWARDER, sites.topology);
    assertThat(sites.send(FORWARDER, job).answer).isEqualTo(No.UNDECIDED);
  }

  @Test
  void aRepeatedRefusalIsFinalForAnAttemptThatWasOnItsWay() {
    lease();
    sites.elapse(300);
    assertThat(sites.send(FORWARDER, job).answer).isEqualTo(No.CUT_OFF);
    topUp(DECIDER, "order", 10);
    sites.runUntilQuiet();

    long ticket = sites.ledger(DECIDER).nextTicket();
    assertThat(sites.settle(DECIDER, job.withAge(100, 0))).isNull();
    assertThat(sites.ledger(DECIDER).isParkedAsStale(ticket)).isTrue();
  }

  @Test
  @Tag("long")
  void noRefusalIsRepeatedOnceTheIdIsChargedOrToppedUpAtItsSite() {
    int repeats = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      repeats += play(seed);
    }
    assertThat(repeats).isGreaterThan(SEEDS);
  }

  private int play(int seed) {
    var random = new SplittableRandom(seed);
    sites = new Sites(4, 250, new EvenSplit());
    sites.isolate(AWAY);
    boolean charged = false;
    Pending purchase = new Pending();
    boolean bought = false;
    int repeats = 0;
    for (int step = 0; step < 300; step++) {
      int site = random.nextInt(3);
      int dice = random.nextInt(100);
      if (dice < 15) {
        if (sites.send(FORWARDER, job).answer == No.CUT_OFF) {
          repeats++;
          boolean covered = purchase.isYes() && sites.ledger(DECIDER).held(ACME) >= job.units();
          assertThat(charged || covered).as("seed %d", seed).isFalse();
        }
      } else if (dice < 25) {
        sites.send(DECIDER, random.nextBoolean() ? job : forwarded);
      } else if (dice == 25 && !bought) {
        bought = true;
        Pending sale = topUp(site, "order", 10);
        purchase = site == DECIDER ? sale : purchase;
      } else if (dice < 30) {
        sites.elapse(random.nextInt(700));
      } else if (dice == 30) {
        sites.elapseWithout(site, random.nextInt(1500));
      } else if (dice == 31) {
        sites.see(site, 0, (((1 << random.nextInt(6)) & 7) | (1 << AWAY)) & ~(1 << site));
      } else if (dice == 32) {
        sites.reload(site);
      } else {
        sites.deliverOneRecord(site, (site + 1 + random.nextInt(2)) % 3, Lane.URGENT);
      }
      charged = sites.remembers(DECIDER, job.id().key());
    }
    return repeats;
  }
}
