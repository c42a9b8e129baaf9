package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.feed.Archivers;
import dev.escrow.ledger.feed.StoredEvent;
import dev.escrow.ledger.membership.Retirement.Stage;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Label;
import dev.escrow.ledger.model.Request;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which sites keep their events for an archiver, and for how long. */
class ArchiversTest {
  private static final int HOME = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final int EVENTS = 640;

  private final Sites sites = new Sites(3, 50, new NoLoans());

  ArchiversTest() {
    sites.feedBytes = 1;
  }

  private void acknowledge(int site, String archiver, long seq) {
    assertThat(sites.settle(site, new Request.Acknowledge(archiver, seq, true)))
        .isInstanceOf(Answer.Yes.class);
  }

  private void addEvents(int site, int events) {
    for (int event = 0; event < events; event++) {
      sites.send(site, new Request.Threshold(Sites.key("acme"), Label.of("acme", "", 0), event));
    }
  }

  private long dropped(int site) {
    sites.elapse(1);
    return sites.ledger(site).site.feed.lastTrimmedSeq();
  }

  @Test
  void theSlowerOfTwoArchiversDecidesWhatIsDropped() {
    acknowledge(HOME, "fast", 0);
    acknowledge(HOME, "slow", 0);
    addEvents(HOME, EVENTS);

    acknowledge(HOME, "fast", EVENTS);
    acknowledge(HOME, "slow", 191);
    sites.reload(HOME);

    assertThat(dropped(HOME)).isEqualTo(128);
  }

  @Test
  void aSiteThatTheArchiverHasNeverReachedKeepsItsEventsUntilARelease() {
    acknowledge(HOME, "a", 0);
    sites.isolate(WEST);
    addEvents(WEST, EVENTS);
    sites.settle(EAST, new Request.ReleaseArchiver("a"));
    assertThat(dropped(WEST)).isZero();

    sites.heal();
    sites.runUntilQuiet();

    assertThat(dropped(WEST)).isPositive();
  }

  @Test
  void soDoesASiteThatJoinsLater() {
    acknowledge(EAST, "a", 0);
    int newcomer = sites.join();
    sites.runUntilSettled();

    addEvents(newcomer, EVENTS);

    assertThat(sites.ledger(newcomer).site.feed.lastSeq()).isEqualTo(EVENTS);
    assertThat(dropped(newcomer)).isZero();
  }

  @Test
  void anArchiverOfOneSiteHoldsNoOtherBack() {
    sites.settle(EAST, new Request.Acknowledge("a", 0, false));
    addEvents(EAST, EVENTS);
    addEvents(WEST, EVENTS);

    assertThat(dropped(EAST)).isZero();
    assertThat(dropped(WEST)).isPositive();
  }

  @Test
  void aReleasedArchiverThatComesBackCountsEverywhereAgain() {
    acknowledge(HOME, "a", 0);
    sites.settle(WEST, new Request.ReleaseArchiver("a"));
    acknowledge(EAST, "a", 0);

    addEvents(WEST, EVENTS);

    assertThat(dropped(WEST)).isZero();
  }

  @Test
  void onlyOneOfTwoClonesCanGoOnUnderTheirName() {
    var shared = new Request.Acknowledge("a", 0, true, 5, 50);
    var original = new Request.Acknowledge("a", 0, true, 6, 61);
    for (Request word : List.of(shared, shared, original, original)) {
      assertThat(sites.settle(HOME, word)).isInstanceOf(Answer.Yes.class);
    }
    addEvents(HOME, EVENTS);
    sites.reload(HOME);

    for (Request word : List.of(shared, new Request.Acknowledge("a", EVENTS, true, 6, 62))) {
      assertThat(sites.settle(HOME, word)).isEqualTo(Answer.No.ARCHIVER_CLONED);
    }
    assertThat(dropped(HOME)).isZero();
  }

  @Test
  void mistakenOrdersAreRefused() {
    assertThat(sites.settle(HOME, new Request.Acknowledge("a", 1, true)))
        .isEqualTo(Answer.No.BEYOND_THE_FEED);
    assertThat(sites.settle(HOME, new Request.ReleaseArchiver("a")))
        .isEqualTo(Answer.No.NO_SUCH_ARCHIVER);
    for (int number = 0; number < Archivers.MOST; number++) {
      acknowledge(HOME, "a" + number, 0);
    }
    assertThat(sites.settle(HOME, new Request.Acknowledge("a", 0, true)))
        .isEqualTo(Answer.No.TOO_MANY_ARCHIVERS);
  }

  @Test
  void aRetiringSiteLeavesOnlyOnceItsFeedIsArchivedAndTheOthersKnowItsEnd() {
    acknowledge(HOME, "a", 0);
    addEvents(WEST, 5);
    drain(WEST);
    acknowledge(WEST, "a", 4);
    assertThat(sites.settle(WEST, new Request.Leave())).isEqualTo(Answer.No.NOT_CLOSED);
    acknowledge(WEST, "a", 5);
    assertThat(sites.ledger(WEST).retirement()).isEqualTo(Stage.CLOSED);

    addEvents(WEST, 1);
    assertThat(sites.settle(WEST, new Request.Leave())).isEqualTo(Answer.No.NOT_CLOSED);
    acknowledge(WEST, "a", 6);
    sites.runUntilSettled();

    assertThat(sites.settle(WEST, new Request.Leave())).isInstanceOf(Answer.Yes.class);
    assertThat(sites.ledger(HOME).site.feed.archivers.shared().finalSeqs())
        .isEqualTo(Map.of(WEST, 6L));
  }

  private void drain(int site) {
    sites.settle(site, new Request.Retire());
    for (int hour = 0; hour < 40; hour++) {
      sites.elapse(3_600_000);
      sites.runUntilSettled();
    }
  }

  @Test
  void aDrainedSitesFeedEndsAFreezeThatItHasShownAndShowsNoOther() {
    acknowledge(HOME, "a", 0);
    sites.settle(WEST, freeze(true));
    drain(WEST);
    sites.settle(EAST, freeze(false));
    acknowledge(WEST, "a", 2);

    for (boolean frozen : List.of(true, true, false, false, true)) {
      assertThat(sites.settle(EAST, freeze(frozen))).isEqualTo(new Answer.Applied(0b111, true));
    }
    sites.runUntilSettled();

    assertThat(sites.ledger(WEST).site.feed.eventsAfter(0))
        .map(StoredEvent::units)
        .containsExactly(1L, 0L);
    assertThat(sites.settle(WEST, new Request.Leave())).isInstanceOf(Answer.Yes.class);
  }

  private static Request freeze(boolean frozen) {
    return new Request.Freeze(Sites.key("acme"), frozen, 0, Label.of("acme", "", 0));
  }
}
