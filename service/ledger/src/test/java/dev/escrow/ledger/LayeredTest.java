package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Units;
import dev.escrow.ledger.placement.Layered;
import dev.escrow.ledger.steward.Book;
import dev.escrow.ledger.steward.Notes;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LayeredTest {
  private static final int SITES = 4;
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");

  private Sites sites = new Sites(SITES, 100, new Layered());
  private int jobs;

  private void buy(int site, long units) {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), units, site));
    pass(1_000);
  }

  private void pass(long millis) {
    sites.runUntilQuiet();
    for (int link = 0; link < SITES * SITES; link++) {
      sites.confirm(link / SITES, link % SITES, Lane.URGENT);
    }
    sites.elapse(millis);
    sites.runUntilQuiet();
  }

  /** Redeems single units, and counts those that had to wait. */
  private long waits(int site, int requests) {
    return IntStream.range(0, requests)
        .mapToObj(_ -> new Request.Redeem(ACME, own("job-" + jobs++), 1))
        .filter(request -> !sites.send(site, request).isYes())
        .count();
  }

  private long held(int site) {
    return sites.ledger(site).held(ACME);
  }

  @Test
  void aLargePurchaseIsSpreadEvenlyWhereverItWasMade() {
    pass(1); // A book takes the time 0 for no purchase.
    sites.settle(WEST, new Request.Purchase(ACME, "acme", sites.minted("m", WEST), 400_000, WEST));
    pass(1_000);
    IntStream.range(0, SITES).forEach(site -> assertThat(held(site)).isBetween(99_000L, 101_000L));
    assertThat(sites.ledger(STEWARD).wantsTicks()).isFalse();
  }

  @Test
  void aPurchaseIsSpreadAsSoonAsItsWitnessesHaveIt() {
    sites.send(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 400_000, STEWARD));
    assertThat(held(STEWARD)).isEqualTo(400_000);

    sites.runUntilQuiet();
    assertThat(held(WEST)).isBetween(99_000L, 101_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIdleAccountsPurchaseIsSpreadAfterTheHealToASiteThatMissedIt(boolean isTopUp) {
    if (isTopUp) {
      buy(EAST, 1_000);
    }
    sites.isolate(WEST);
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("missed"), 400_000, EAST));
    pass(60_000);
    assertThat(held(WEST)).isLessThan(1_000);

    sites.reload(STEWARD);
    sites.heal();
    pass(100);
    assertThat(held(WEST)).isBetween(99_000L, 101_000L);
  }

  @Test
  void aSiteThatWasCutOffDuringAPurchaseGetsItsShareAtTheAccountsNextUse() {
    sites.isolate(WEST);
    buy(EAST, 400_000);
    assertThat(held(WEST)).isZero();
    sites.heal();

    waits(EAST, 64);
    pass(100);

    assertThat(held(WEST)).isGreaterThan(90_000);
  }

  @Test
  void aSmallPurchaseLeansToItsBuyerAndThenFollowsItsSpender() {
    buy(EAST, 16);
    assertThat(held(EAST)).isGreaterThan(7);
    for (int i = 0; i < 12; i++) {
      assertThat(waits(WEST, 1)).isZero();
      pass(5_000);
    }
  }

  /** Each account is bought in the east, and has one request in the west and one at that site. */
  private void teach(int accounts, int secondSite) {
    pass(1);
    List<Key> keys = IntStream.range(0, accounts).mapToObj(i -> Sites.key("other" + i)).toList();
    sendEach(STEWARD, keys, key -> new Request.Purchase(key, "other", own("o" + key), 12, EAST));
    sendEach(WEST, keys, key -> new Request.Redeem(key, own("a" + key), 1));
    sendEach(secondSite, keys, key -> new Request.Redeem(key, own("b" + key), 1));
  }

  private void sendEach(int site, List<Key> accounts, Function<Key, Request> request) {
    sites.sendAll(site, accounts.stream().map(request).toList());
    IntStream.range(0, 8).forEach(_ -> pass(1_000));
  }

  private long heldInTheWestAfterOneRequestThere() {
    buy(EAST, 16);
    waits(WEST, 1);
    pass(1_000);
    return held(WEST);
  }

  @Test
  void rightsFollowAFirstRequestOnceOtherAccountsHaveStayedWhereTheyBegan() {
    teach(600, WEST);
    sites.reload(STEWARD);
    assertThat(heldInTheWestAfterOneRequestThere()).isGreaterThanOrEqualTo(7);
  }

  @Test
  void rightsStayWithTheBuyerIfOtherAccountsHaveComeBackToIt() {
    teach(600, EAST);
    assertThat(heldInTheWestAfterOneRequestThere()).isLessThanOrEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"400, 13", "600, 12"})
  void aStewardLearnsNothingFromAFewAccountsOrUnderAnEarlierVersion(int accounts, int version) {
    sites.version = version;
    teach(accounts, WEST);
    assertThat(heldInTheWestAfterOneRequestThere()).isBetween(3L, 6L);
  }

  @Test
  void aHotSiteSpendsNearlyTheWholeBalanceWithoutWaiting() {
    buy(EAST, 10_000);
    for (int tenth = 0; tenth < 98; tenth++) {
      assertThat(waits(WEST, 100)).isZero();
      pass(100);
      sites.reload(STEWARD);
    }
  }

  @Test
  void aHabitEarnsASiteWhatItWouldSpendInALongCut() {
    buy(EAST, 1_000);
    for (int i = 0; i < 60; i++) {
      waits(WEST, 1);
      pass(10_000);
    }
    sites.isolate(WEST);
    assertThat(waits(WEST, 720)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000_000, 50_000_000, Units.MAX})
  void busySitesGetTheirRightsBackAfterARefusalHoweverOftenItIsRetried(long tooMany) {
    sites =
        new Sites(SITES, 250, new Layered()); // So far apart that every holder sends its rights.
    buy(EAST, 1_000_000);
    waitsOfSteadyDemand(20);
    for (int retry = 0; retry < 30; retry++) {
      assertThat(sites.settle(WEST, new Request.Redeem(ACME, own("typo"), tooMany)))
          .isEqualTo(Answer.No.INSUFFICIENT);
    }
    pass(100);
    assertThat(waitsOfSteadyDemand(60)).isZero();
    IntStream.range(0, SITES).forEach(site -> assertThat(held(site)).isGreaterThan(100_000));
  }

  @Test
  void oneHugeYesDoesNotPassForTheSizeOfEveryRequest() {
    buy(EAST, 1_000_000);
    waitsOfSteadyDemand(20);
    assertThat(sites.settle(WEST, new Request.Redeem(ACME, own("bulk"), 990_000)))
        .isInstanceOf(Answer.Yes.class);
    pass(100);
    assertThat(waitsOfSteadyDemand(60)).isZero();
  }

  /** Every site redeems one unit a second. */
  private long waitsOfSteadyDemand(int seconds) {
    long waits = 0;
    for (int second = 0; second < seconds; second++) {
      waits += IntStream.range(0, SITES).mapToLong(site -> waits(site, 1)).sum();
      pass(1_000);
    }
    return waits;
  }

  @Test
  void nothingIsPlacedWhileARequestGathersTheWholeBalanceOrAfterIt() {
    var reviews = new AtomicInteger();
    var counted =
        new Sites(
            SITES,
            100,
            new EvenSplit() {
              @Override
              public void place(Book book) {
                reviews.incrementAndGet();
                super.place(book);
              }
            });
    counted.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 100, EAST));
    assertThat(reviews.getAndSet(0)).isPositive();
    assertThat(counted.settle(WEST, new Request.Redeem(ACME, own("all"), 100)))
        .isInstanceOf(Answer.Yes.class);
    assertThat(reviews).hasValue(0);
  }

  @Test
  void theNotesOnAnIdleAccountAreDropped() {
    Notes notes = new Notes(() -> 1);
    notes.write(ACME, new long[] {7});
    notes.advance(7 * 3_600_000);
    assertThat(notes.read(ACME)).containsExactly(7);
    notes.advance(14 * 3_600_000);
    assertThat(notes.read(ACME)).isNull();
  }
}
