package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One tenant's ID from the future must not make a site call all tenants' new IDs expired. */
class IdFromTheFutureTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final Key ACME = Sites.key("acme");
  private static final Key GLOBEX = Sites.key("globex");
  private static final long HOUR = 3_600_000;
  private static final long YEAR = Duration.ofDays(365).toMillis();

  private final Sites sites = new Sites(2, 50, new EvenSplit());

  @BeforeEach
  void buy() {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 100, STEWARD));
    sites.settle(STEWARD, new Request.Purchase(GLOBEX, "globex", own("other"), 100, STEWARD));
  }

  private void pass(int times, long millis) {
    for (int i = 0; i < times; i++) {
      sites.elapse(millis);
    }
  }

  private Request redeemNow(Key account, String id) {
    return new Request.Redeem(account, sites.minted(id, EAST), 1);
  }

  private Request buyNow(Key account, String name) {
    return new Request.Purchase(account, name, sites.minted(name + " top-up", EAST), 1, EAST);
  }

  @Test
  void redemptionsWorkADayAfterTheClocksWereAheadForOneEntry() {
    sites.wallMillis += YEAR;
    sites.send(EAST, redeemNow(ACME, "early"));
    sites.wallMillis -= YEAR;
    pass(30, HOUR);

    assertThat(sites.settle(EAST, redeemNow(GLOBEX, "fresh"))).isInstanceOf(Yes.class);
  }

  @Test
  void purchasesWorkAMonthAfterTheClocksWereAheadForOneEntry() {
    sites.wallMillis += YEAR;
    sites.send(EAST, buyNow(ACME, "acme"));
    sites.wallMillis -= YEAR;
    pass(32 * 24, HOUR);

    assertThat(sites.settle(EAST, buyNow(GLOBEX, "globex"))).isInstanceOf(Yes.class);
  }

  @Test
  void theIdFromTheFutureIsNotChargedAgainWhenItsTimeComes() {
    sites.wallMillis += YEAR;
    Request early = redeemNow(ACME, "early");
    assertThat(sites.send(EAST, early).isYes()).isTrue();
    sites.wallMillis -= YEAR;
    for (int day = 0; day < 365; day++) {
      assertThat(sites.settle(EAST, redeemNow(GLOBEX, "day " + day))).isNotEqualTo(No.EXPIRED);
      pass(4, 6 * HOUR);
    }
    sites.reload(EAST);

    assertThat(sites.settle(EAST, early)).isEqualTo(new Yes(1, EAST, true));
    pass(1, 1);
    assertThat(sites.settle(EAST, redeemNow(ACME, "fresh"))).isInstanceOf(Yes.class);
  }

  @Test
  void anIdIsFreshAtTheVeryTimeThatTheWrongClocksShowed() {
    sites.wallMillis += YEAR;
    sites.send(EAST, redeemNow(ACME, "early"));
    sites.wallMillis -= YEAR;
    pass(365 * 4, 6 * HOUR);

    assertThat(sites.settle(EAST, redeemNow(GLOBEX, "fresh"))).isInstanceOf(Yes.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noneOfManyIdsFromTheFutureIsEverChargedAgain(boolean disksFill) {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("more"), 100_000, STEWARD));
    sites.wallMillis += 100 * HOUR;
    List<Request> early = new ArrayList<>();
    for (int hour = 0; hour < 3; hour++) {
      for (int job = 0; job < 2_500; job++) {
        early.add(redeemNow(ACME, "early " + early.size()));
      }
      assertThat(sites.sendAll(EAST, early.subList(2_500 * hour, early.size())))
          .allMatch(Sites.Pending::isYes);
      pass(1, HOUR);
    }
    sites.wallMillis -= 100 * HOUR;
    long held = sites.heldEverywhere(ACME);
    for (int hour = 0; hour < 140; hour++) {
      sites.disksFull = disksFill && hour == 50;
      pass(4, HOUR / 4);
      sites.disksFull = false;
      sites.runUntilQuiet();
      sites.reload(EAST);
      sites.sendAll(EAST, List.of(early.getFirst(), early.get(4_999), early.getLast()));
      Answer fresh = sites.settle(EAST, new Request.Lookup(ACME, sites.minted("fresh", EAST)));
      assertThat(disksFill || fresh == No.NOT_CHARGED).as("hour %d", hour).isTrue();
    }

    assertThat(sites.heldEverywhere(ACME)).isEqualTo(held);
  }

  @Test
  void aFreshIdIsServedAtATimeThatEverySitesClockOnceShowedForHours() {
    assertThat(freshIdAfterEveryClockWasAheadFor(20)).isInstanceOf(Yes.class);
  }

  @Test
  void aFreshIdIsServedAtATimeThatEverySitesClockOnceShowedForDays() {
    assertThat(freshIdAfterEveryClockWasAheadFor(48)).isInstanceOf(Yes.class);
  }

  @Test
  void anIdThatWasChargedUnderSuchClocksReplaysWhenItsTimeComes() {
    sites.wallMillis += YEAR;
    passTogether(48);
    Request early = redeemNow(ACME, "early");
    assertThat(sites.settle(EAST, early)).isInstanceOf(Yes.class);
    sites.wallMillis -= YEAR;
    pass(365 * 2, 6 * HOUR);
    sites.reload(EAST);
    pass(365 * 2, 6 * HOUR);

    assertThat(sites.settle(EAST, early)).isEqualTo(new Yes(1, EAST, true));
    passTogether(30);
    assertThat(sites.settle(EAST, early)).isEqualTo(No.EXPIRED);
  }

  @Test
  @ExpectedToFail(
      value = "bounded disks cannot keep the IDs that had expired by every clock",
      withExceptions = KnownBug.class)
  void aFreshIdIsServedAtTheTimeOfOneThatHadExpiredByEveryClock() {
    sites.wallMillis += YEAR;
    passTogether(48);
    sites.send(EAST, redeemNow(ACME, "early"));
    passTogether(48);
    sites.wallMillis -= YEAR;
    pass(363 * 4, 6 * HOUR);

    assertThat(KnownBug.showsAs(No.EXPIRED, sites.settle(EAST, redeemNow(GLOBEX, "fresh"))))
        .isInstanceOf(Yes.class);
  }

  private void passTogether(int hours) {
    for (int hour = 0; hour < hours; hour++) {
      pass(1, HOUR);
      sites.runUntilQuiet();
    }
  }

  /** An ID is minted as the error ends, and another when the true time reaches the first. */
  private @Nullable Answer freshIdAfterEveryClockWasAheadFor(int hours) {
    sites.wallMillis += YEAR;
    passTogether(hours);
    sites.send(EAST, redeemNow(ACME, "early"));
    sites.wallMillis -= YEAR;
    pass(365 * 4, 6 * HOUR);
    return sites.settle(EAST, redeemNow(GLOBEX, "fresh"));
  }

  /** Here the site's clock is right throughout. */
  @Test
  void redemptionsWorkAfterTheRetentionPeriodIsShortened() {
    var ahead = new RequestId(Sites.key("early"), EAST, sites.wallMillis + 3 * HOUR);
    sites.settle(EAST, new Request.Redeem(ACME, ahead, 1));
    List.of(STEWARD, EAST).forEach(site -> sites.setRetention(site, 3600));
    sites.runUntilQuiet();
    pass(130, 60_000);

    assertThat(sites.settle(EAST, redeemNow(GLOBEX, "fresh"))).isInstanceOf(Yes.class);
  }
}
