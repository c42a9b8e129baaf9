package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.base.Invariants;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A duplicate comes back once, whatever the lost steward had done about it. */
class DuplicatesAroundFencesTest {
  private static final int STEWARD = 0;
  private static final int HEIR = 1;
  private static final int WEST = 2;
  private static final int EAST = 3;
  private static final int SOUTH = 4;
  private static final Key ACME = Sites.key("acme");

  private final Sites sites = new Sites(5, 50, new EvenSplit());
  private long bought = 600;
  private int lost;

  @BeforeEach
  void buy() {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), bought, STEWARD));
  }

  private void charge(int site, long units) {
    assertThat(sites.send(site, new Request.Redeem(ACME, own("job"), units)).isYes()).isTrue();
  }

  private void lose(int site) {
    lost |= 1 << site;
    sites.cutOff(lost);
  }

  private void beginToFence(int site) {
    assertThat(sites.send(EAST, new Request.Fence(site, true)).isYes()).isTrue();
  }

  /** What no site holds, and so could not be spent even if the lost ones were still running. */
  private long cost() {
    sites.runUntilSettled();
    return bought - sites.heldEverywhere(ACME);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "1, 2", "2, 1", "2, 3"})
  void aRetryDuringTheLossCostsTheLargerAmount(int firstPayer, int secondPayer) {
    charge(firstPayer, 3);
    sites.runUntilSettled();
    sites.elapse(5_000);
    sites.runUntilSettled();
    lose(STEWARD);
    charge(secondPayer, 5);
    sites.reload(secondPayer);
    beginToFence(STEWARD);

    assertThat(cost()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1", "2, 3"})
  void aRetryDuringTheLossCostsTheLargerAmountThoughThePeriodIsShortenedToMinutes(
      int firstPayer, int secondPayer) {
    assertThat(costUnderAShortenedPeriod(firstPayer, 0, secondPayer)).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1", "2, 3", "3, 2"})
  void chargesOverAPeriodApartInOneCutCostTheLargerAmount(int firstPayer, int secondPayer) {
    assertThat(costUnderAShortenedPeriod(firstPayer, 92, secondPayer)).isEqualTo(5);
  }

  /** The lost steward's longer period stays in force until its fence. */
  private long costUnderAShortenedPeriod(int firstPayer, int secondsApart, int secondPayer) {
    passSeconds(200);
    lose(STEWARD);
    IntStream.rangeClosed(HEIR, SOUTH).forEach(site -> sites.setRetention(site, 90));
    charge(firstPayer, 3);
    passSeconds(secondsApart);
    charge(secondPayer, 5);
    passSeconds(3);
    beginToFence(STEWARD);
    return cost();
  }

  private void passSeconds(int seconds) {
    for (int second = 0; second < seconds; second++) {
      sites.elapse(1_000);
      sites.runUntilSettled();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 2, 3", "2, 1, 3", "2, 3, 1", "2, 3, 4"})
  void whatTheStewardReturnedUnheardIsNotReturnedAgain(int first, int second, int third) {
    for (int payer : List.of(first, second)) {
      charge(payer, 5);
      sites.deliver(payer, STEWARD, Lane.BULK);
    }
    lose(STEWARD);
    charge(third, 5);
    beginToFence(STEWARD);

    assertThat(cost()).isEqualTo(5);
  }

  /** Each bit of the choice lets one more lane through before the loss. */
  @ParameterizedTest
  @MethodSource("choices")
  void aDuplicateReturnsOnceWhateverTheStewardHadReadOrSent(int choice) {
    charge(WEST, 5);
    charge(EAST, 7);
    List<Integer> payers = choice % 2 == 0 ? List.of(WEST, EAST) : List.of(EAST, WEST);
    int bit = 1;
    for (int payer : payers) {
      if ((choice >> bit++ & 1) != 0) {
        sites.deliver(payer, STEWARD, Lane.BULK);
      }
    }
    for (int payer : payers) {
      if ((choice >> bit++ & 1) != 0) {
        sites.deliver(STEWARD, payer, Lane.URGENT);
        sites.reload(payer);
      }
    }
    lose(STEWARD);
    beginToFence(STEWARD);

    assertThat(cost()).isEqualTo(7);
    assertThat(sites.ledger(HEIR).writtenOff(0).losses().getFirst().units())
        .isEqualTo(sites.ledger(STEWARD).held(ACME));
  }

  static IntStream choices() {
    return IntStream.range(0, 1 << 5);
  }

  /** Only the payer that is lost too had been sent the void of its duplicate. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void whatALostPayerWasSentIsNotReturnedAgain(int trips) {
    for (int payer : List.of(SOUTH, WEST)) {
      sites.elapse(1);
      charge(payer, 5);
      sites.deliver(payer, STEWARD, Lane.BULK);
    }
    sites.deliver(STEWARD, WEST, Lane.URGENT);
    lose(STEWARD);
    beginToFence(STEWARD);
    sites.deliver(EAST, HEIR, Lane.URGENT);
    charge(HEIR, 5);
    for (int trip = 0; trip < trips; trip++) {
      Lane.ALL.forEach(lane -> sites.deliver(HEIR, WEST, lane));
      Lane.ALL.forEach(lane -> sites.deliver(WEST, HEIR, lane));
    }
    lose(WEST);
    beginToFence(WEST);

    assertThat(cost()).isEqualTo(5);
  }

  @Test
  void aDuplicateThatTheStewardNeverReadReturnsThoughAnotherSiteWasFencedEarlier() {
    lose(SOUTH);
    beginToFence(SOUTH);
    sites.runUntilSettled();
    charge(WEST, 5);
    charge(EAST, 5);
    sites.reload(WEST);
    sites.reload(EAST);
    lose(STEWARD);
    beginToFence(STEWARD);

    assertThat(cost()).isEqualTo(5);
  }

  /**
   * The steward hears of that fence, and each bit lets one of its lanes through, but not to its
   * heir.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aDuplicateThatWasLentToAnEarlierFencedSiteDoesNotReturn(int lanes) {
    for (int payer : List.of(WEST, SOUTH)) {
      charge(payer, 5);
      sites.deliver(payer, STEWARD, Lane.BULK);
    }
    sites.deliver(STEWARD, SOUTH, Lane.URGENT);
    sites.elapse(500);
    for (int keeper = HEIR; keeper < SOUTH; keeper++) {
      sites.deliver(SOUTH, keeper, Lane.BULK);
    }
    lose(SOUTH);
    sites.send(STEWARD, new Request.Fence(SOUTH, true));
    for (Lane lane : Lane.ALL) {
      for (int site = WEST; site < SOUTH && (lanes >> lane.ordinal() & 1) != 0; site++) {
        sites.deliver(STEWARD, site, lane);
      }
    }
    lose(STEWARD);
    beginToFence(SOUTH);
    beginToFence(STEWARD);

    assertThat(cost()).isEqualTo(5);
  }

  /**
   * The cut keeps the ID in force for 30 hours. EAST is the last to restate after SOUTH's fence.
   */
  @Test
  void threeChargesAcrossALongCutAndTwoFencesCostOne() {
    charge(HEIR, 5);
    sites.runUntilSettled();
    sites.cutOff(1 << SOUTH | 1 << EAST);
    for (int hour = 0; hour < 30; hour++) {
      sites.elapse(3_600_000);
      sites.runUntilSettled();
    }
    charge(SOUTH, 5);
    sites.isolate(EAST);
    for (int round = 0; round < 3; round++) {
      sites.elapse(2_000);
      sites.runUntilSettled();
    }
    sites.cutOff(1 << SOUTH | 1 << EAST);
    sites.settle(STEWARD, new Request.Fence(SOUTH, false));
    lose(SOUTH);
    for (int round = 0; round < 4; round++) {
      deliverAllBut(EAST, STEWARD);
      sites.elapse(500);
    }
    charge(WEST, 5);
    sites.deliver(WEST, STEWARD, Lane.URGENT);
    sites.deliver(EAST, STEWARD, Lane.URGENT);
    lose(STEWARD);
    beginToFence(STEWARD);

    assertThat(cost()).isEqualTo(5);
  }

  private void deliverAllBut(int from, int to) {
    for (int link = 0; link < sites.count() * sites.count(); link++) {
      for (Lane lane : Lane.ALL) {
        if (link != from * sites.count() + to) {
          sites.deliver(link / sites.count(), link % sites.count(), lane);
        }
      }
    }
  }

  /** See journal/bug-duplicate-returned-twice.md. */
  @Test
  void aDuplicateThatTheStewardNeverReadReturnsThoughAnotherSiteIsLostToo() {
    charge(WEST, 5);
    charge(EAST, 5);
    lose(STEWARD);
    lose(SOUTH);
    beginToFence(STEWARD);
    beginToFence(SOUTH);

    assertThat(cost()).isEqualTo(5);
  }

  /** The new site has reached the steward alone. */
  @Test
  void aNewSiteThatOnlyTheStewardHasHeardMakesNoDuplicate() {
    int newcomer = sites.join();
    for (int site = HEIR; site < newcomer; site++) {
      sites.deliver(site, STEWARD, Lane.URGENT);
    }
    assertThatAnUnseenSiteChargesNothing(WEST, newcomer);
  }

  /** The first payer joined after the others had announced the second, which its file lacks. */
  @Test
  void aNewSiteMakesNoDuplicateThoughTheOtherPayerJoinedWithAnOlderFile() {
    int first = sites.join();
    int second = sites.joinUnlistedAt(1 << first);
    for (int site = HEIR; site < first; site++) {
      sites.deliver(site, STEWARD, Lane.URGENT);
    }
    sites.see(second, 0, (1 << second) - 1);
    sites.runUntilSettled();
    var sale = new Request.Purchase(ACME, "acme", sites.minted("first", first), 5, first);
    assertThat(sites.settle(first, sale)).isInstanceOf(Answer.Yes.class);
    bought += sale.units();
    sites.reload(first);
    assertThatAnUnseenSiteChargesNothing(first, second);
  }

  private void assertThatAnUnseenSiteChargesNothing(int payer, int newcomer) {
    int others = (1 << newcomer) - 1 - (1 << STEWARD);
    charge(payer, 5);
    sites.deliver(payer, STEWARD, Lane.BULK);
    sites.see(STEWARD, 0, others);
    sites.see(newcomer, 0, others);
    for (int site = HEIR; site < newcomer; site++) {
      sites.see(site, 0, 1 << STEWARD | 1 << newcomer);
    }
    var sale = new Request.Purchase(ACME, "acme", sites.minted("more", newcomer), 5, newcomer);
    sites.runUntilQuiet();
    assertThat(sites.settle(newcomer, sale)).isEqualTo(Answer.No.UNDECIDED);
    assertThat(sites.settle(newcomer, new Request.Redeem(ACME, own("job"), 5)))
        .isEqualTo(Answer.No.UNDECIDED);
    sites.runUntilQuiet();
    sites.cutOff(1 << STEWARD | 1 << newcomer);
    beginToFence(STEWARD);
    sites.runUntilSettled();
    sites.elect(payer, sites.topology);
    lose(STEWARD);

    assertThat(cost()).isEqualTo(5);
  }

  @Test
  void aDuplicateThatALostStewardFoundAfterAHealCostsOnce() {
    sites.isolate(STEWARD);
    charge(WEST, 5);
    charge(EAST, 5);
    sites.heal();
    List.of(WEST, EAST).forEach(payer -> sites.deliver(payer, STEWARD, Lane.BULK));
    lose(STEWARD);
    beginToFence(STEWARD);

    assertThat(cost()).isEqualTo(5);
  }

  /** A new leader doubts for a moment that the steward is cut off, and calls it silent. */
  @Test
  void aDuplicateReturnsThoughItsPayersHaveChangedTheirLeaders() {
    lose(STEWARD);
    for (int payer : List.of(WEST, EAST)) {
      Answer paid = sites.send(payer, new Request.Redeem(ACME, own("job"), 5)).answer;
      Invariants.check(paid instanceof Answer.Yes, "it has the rights");
      sites.see(payer, lost, 0);
      sites.see(payer, lost, lost);
    }
    Invariants.check(sites.send(EAST, new Request.Fence(STEWARD, true)).isYes(), "it is fenced");

    assertThat(cost()).isEqualTo(5);
  }

  @Test
  void aDuplicateReturnsThoughTheHeirIsLostToo() {
    lose(STEWARD);
    lose(HEIR);
    charge(EAST, 5);
    charge(SOUTH, 5);
    beginToFence(STEWARD);
    beginToFence(HEIR);

    assertThat(cost()).isEqualTo(5);
  }

  /** The next heir is cut off after so many steps of the census, and gets its recounts late. */
  @ParameterizedTest
  @MethodSource("choices")
  void theNextHeirDoesNotActOnTheRecountsThatWereMeantForTheLast(int steps) {
    lose(STEWARD);
    charge(EAST, 5);
    charge(SOUTH, 5);
    beginToFence(STEWARD);
    for (int step = 0; step < steps; step++) {
      int to = HEIR + step % 4;
      for (int from = HEIR; from <= SOUTH; from++) {
        for (Lane lane : Lane.ALL) {
          sites.deliver(from, to, lane);
          if (from != to) {
            sites.confirm(from, to, lane);
          }
        }
      }
      sites.apply(to, 0, List.of(), List.of(), List.of());
    }
    sites.cutOff(lost | 1 << WEST);
    sites.runUntilSettled();
    lose(HEIR);
    sites.send(WEST, new Request.Fence(HEIR, true));

    assertThat(cost()).isEqualTo(5);
  }

  /** That heir finds the withheld charges by an inquiry, or is told of them in its census. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void whatAnHeirReturnedBeforeItWasLostIsNotReturnedAgain(int trips) {
    lose(STEWARD);
    charge(WEST, 5);
    charge(EAST, 5);
    sites.send(SOUTH, new Request.Fence(STEWARD, false));
    charge(SOUTH, 5);
    for (int link = 0; link < trips * 25; link++) {
      int from = link / 5 % 5;
      int to = link % 5;
      for (Lane lane : Lane.ALL) {
        sites.deliver(from, to, lane);
      }
    }
    lose(HEIR);
    beginToFence(STEWARD);
    beginToFence(HEIR);

    assertThat(cost()).isEqualTo(5);
  }
}
