package dev.escrow.ledger;

import static dev.escrow.base.Invariants.check;
import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Retries and lookups at an heir, near the end of an ID's retention period. The first heir is lost
 * before the steward, so the second has not been told which duplicates the steward returned.
 */
class LateRetriesAfterFencesTest {
  private static final int STEWARD = 0;
  private static final int FIRST_HEIR = 1;
  private static final int HEIR = 2;
  private static final int WEST = 3;
  private static final int EAST = 4;
  private static final int SOUTH = 5;
  private static final Key ACME = Sites.key("acme");
  private static final Request JOB = new Request.Redeem(ACME, own("job"), 5);
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;

  private final Sites sites = new Sites(6, 50, new EvenSplit());
  private int lost;

  @BeforeEach
  void buy() {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 600, STEWARD));
  }

  private void pass(long millis) {
    for (int part = 0; part < 10; part++) {
      sites.runUntilSettled();
      sites.elapse(millis / 10);
    }
    sites.runUntilSettled();
  }

  private void chargeAt(int site) {
    check(new Answer.Yes(5, site, false).equals(sites.send(site, JOB).answer), "it pays itself");
  }

  private void fence(int site) {
    pass(MINUTE);
    IntStream.range(0, sites.count()).forEach(payer -> sites.confirm(payer, STEWARD, Lane.BULK));
    lost |= 1 << site;
    sites.cutOff(lost);
    sites.send(HEIR, new Request.Fence(site, true));
    sites.runUntilSettled();
  }

  private void loseTheFirstHeirAndTheSteward() {
    fence(FIRST_HEIR);
    fence(STEWARD);
  }

  private long heldBySurvivors() {
    return IntStream.range(HEIR, sites.count())
        .mapToLong(site -> sites.ledger(site).held(ACME))
        .sum();
  }

  @Test
  void aRetryIsReturnedOnceThoughACutDelaysASecondPayersReplyForADay() {
    List.of(WEST, EAST).forEach(this::chargeAt);
    loseTheFirstHeirAndTheSteward();
    long before = heldBySurvivors();
    chargeAt(SOUTH);
    sites.deliver(SOUTH, HEIR, Lane.BULK);
    sites.deliver(HEIR, EAST, Lane.BULK);
    sites.cutOff(lost | 1 << EAST);
    pass(25 * HOUR);
    sites.cutOff(lost);
    pass(MINUTE);

    assertThat(heldBySurvivors()).isEqualTo(before);
  }

  @Test
  void aLookupJustAfterTheHeirsOwnChargeHasLapsedReturnsNothing() {
    chargeAt(HEIR);
    pass(HOUR);
    chargeAt(WEST);
    loseTheFirstHeirAndTheSteward();
    long before = heldBySurvivors();
    pass(23 * HOUR - 3 * MINUTE);
    pass(2 * MINUTE);

    sites.settle(HEIR, new Request.Lookup(ACME, own("job")));
    pass(MINUTE);

    assertThat(heldBySurvivors()).isEqualTo(before);
  }

  @Test
  void aRetryIsReturnedThoughACutDelaysItsReportBeyondThePeriod() {
    chargeAt(WEST);
    loseTheFirstHeirAndTheSteward();
    long before = heldBySurvivors();
    pass(23 * HOUR);
    sites.cutOff(lost | 1 << SOUTH);
    chargeAt(SOUTH);
    pass(2 * HOUR);
    sites.cutOff(lost);
    pass(MINUTE);

    assertThat(heldBySurvivors()).isEqualTo(before);
  }

  /** Until then the heir's disks are full. */
  private void takeEastsBacklogAfterTwoDays() {
    for (int hour = 0; hour < 48; hour++) {
      sites.disksFull = true;
      sites.elapse(HOUR);
      sites.disksFull = false;
      sites.runUntilQuiet(List.of(Lane.URGENT));
      for (int holder = WEST; holder <= SOUTH; holder++) {
        for (int other = HEIR; other <= SOUTH; other++) {
          sites.confirm(holder, other, Lane.URGENT);
          sites.confirm(holder, other, Lane.BULK);
        }
      }
    }
    while (sites.deliver(EAST, HEIR, Lane.BULK, 0)) {
      sites.reload(HEIR);
    }
    pass(MINUTE);
  }

  @Test
  void aRetryIsReturnedOnceThoughASecondPayersReplyWaitsForDaysAtAFullHeir() {
    List.of(WEST, EAST).forEach(this::chargeAt);
    loseTheFirstHeirAndTheSteward();
    pass(MINUTE);
    long before = heldBySurvivors();
    chargeAt(SOUTH);
    sites.send(EAST, new Request.Redeem(ACME, own("other"), 1));
    sites.send(HEIR, new Request.Lookup(ACME, own("job")));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    takeEastsBacklogAfterTwoDays();

    assertThat(heldBySurvivors()).isEqualTo(before - 1);
  }

  /** Here the reply tells of a retry that the heir itself has returned. */
  @Test
  void aRetryIsReturnedOnceThoughItsOwnSitesReplyWaitsForDaysAtAFullHeir() {
    loseTheFirstHeirAndTheSteward();
    pass(MINUTE);
    long before = heldBySurvivors();
    List.of(WEST, EAST, SOUTH).forEach(this::chargeAt);
    List.of(WEST, EAST).forEach(payer -> sites.deliver(payer, HEIR, Lane.BULK));
    sites.send(EAST, new Request.Redeem(ACME, own("other"), 1));
    sites.deliver(HEIR, EAST, Lane.BULK);
    takeEastsBacklogAfterTwoDays();

    assertThat(heldBySurvivors()).isEqualTo(before - 5 - 1);
  }
}
