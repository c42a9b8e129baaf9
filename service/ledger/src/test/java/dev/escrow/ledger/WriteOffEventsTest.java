package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.context.Observer;
import dev.escrow.ledger.feed.EventType;
import dev.escrow.ledger.feed.StoredEvent.LossTotals;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All sites' write-off events add up to the write-off, whoever has been the steward. */
class WriteOffEventsTest {
  private static final int STEWARD = 0;
  private static final int HEIR = 1;
  private static final int WEST = 2;
  private static final int LOST = 4;
  private static final Key ACME = Sites.key("acme");

  private final Sites sites = new Sites(5, 50, new NoLoans());
  private int fenced;

  private void sellAndLoseASite() {
    for (int site : List.of(STEWARD, LOST)) {
      sites.settle(
          site, new Request.Purchase(ACME, "acme", sites.minted("" + site, site), 50, site));
    }
    sites.settle(LOST, new Request.Redeem(ACME, Sites.own("job"), 10));
    fence(LOST);
    assertListed(40);
  }

  private void fence(int site) {
    fenced |= 1 << site;
    sites.cutOff(fenced);
    sites.settle(HEIR, new Request.Fence(site, false));
    sites.runUntilSettled();
  }

  private void assertListed(long units) {
    int steward = sites.ledger(HEIR).topology().stewardOf(ACME);
    assertThat(sites.ledger(steward).writtenOff(0).losses())
        .containsExactly(new Loss("acme", units, 0));
    assertThat(listed()).isEqualTo(units);
  }

  private LossTotals stated() {
    int steward = sites.ledger(HEIR).topology().stewardOf(ACME);
    sites.reload(steward);
    return sites.statedAt(steward).orElseThrow();
  }

  private long listed() {
    return sites.writeOffEventsAt(~0).sum();
  }

  /** An archive would book it as lost spending, and take that off the account's lots for good. */
  @Test
  void noSumCountsAWriteOffBeforeItsEvent() {
    for (int site : List.of(STEWARD, LOST)) {
      sites.settle(
          site, new Request.Purchase(ACME, "acme", sites.minted("" + site, site), 50, site));
    }
    sites.sendAll(
        STEWARD,
        IntStream.range(0, 5_000)
            .mapToObj(i -> "account-" + i)
            .<Request>map(
                name ->
                    new Request.Purchase(
                        Sites.key(name), name, sites.minted(name, STEWARD), 1, STEWARD))
            .toList());
    sites.runUntilSettled();
    List<Long> listedByThen = new ArrayList<>();
    sites.observers.put(
        STEWARD,
        new Observer() {
          @Override
          public void applied() {
            Ledger steward = sites.ledger(STEWARD);
            if (steward.topology().roster().isFenced(LOST)
                && steward.sums().of(List.of(ACME)).getFirst().isStewards()) {
              listedByThen.add(listed());
            }
          }
        });

    fence(LOST);
    for (int tick = 0; tick < 2_000 && listedByThen.isEmpty(); tick++) {
      sites.elapse(Entry.TICK_MILLIS);
      sites.runUntilSettled();
      for (int link = 0; link < LOST * LOST; link++) {
        sites.confirm(link / LOST, link % LOST, Lane.BULK);
      }
    }

    assertThat(listedByThen).isNotEmpty().containsOnly(50L);
  }

  @Test
  void aStewardsSumsStateWhatItHasHeardOfALostSitesSpending() {
    sellAndLoseASite();
    sites.settle(STEWARD, new Request.Redeem(ACME, Sites.own("another job"), 3));

    assertThat(sites.ledger(STEWARD).sums().of(List.of(ACME)).getFirst().spent())
        .isEqualTo(Map.of(STEWARD, 3L, LOST, 10L));
    fence(STEWARD);
    assertThat(sites.ledger(HEIR).sums().of(List.of(ACME)).getFirst().spent())
        .isEqualTo(Map.of(STEWARD, 3L, LOST, 10L, HEIR, 0L));
  }

  @Test
  void anHeirListsOnlyWhatItsStewardHadNot() {
    sellAndLoseASite();
    sites.reload(HEIR);

    fence(STEWARD);

    assertListed(90);
  }

  @Test
  void soItDoesIfTheFirstFenceCameBeforeAnUpgrade() {
    int latest = sites.version;
    sites.version = ProtocolVersion.FIRST;
    sellAndLoseASite();
    sites.version = latest;
    sites.elapse(1);
    sites.runUntilSettled();

    fence(STEWARD);

    assertListed(90);
  }

  @Test
  void soItDoesIfItHasNotHeardOfTheStewardsLastEvent() {
    sellAndLoseASite();
    sites.settle(WEST, new Request.Redeem(ACME, Sites.own("job"), 10));
    sites.cutOff(fenced | 1 << HEIR);
    sites.settle(WEST, new Request.Refund(ACME, Sites.own("job"), 4));
    assertListed(44);

    fence(STEWARD);

    assertListed(94);
  }

  @Test
  void itsTotalsAreRightThoughNoSurvivorHasHeardOfThatEvent() {
    sellAndLoseASite();
    sites.settle(WEST, new Request.Redeem(ACME, Sites.own("job"), 10));
    sites.cutOff(fenced | 1 << HEIR);
    sites.send(WEST, new Request.Refund(ACME, Sites.own("job"), 4));
    sites.deliver(WEST, STEWARD, Lane.BULK);
    assertListed(44);

    fence(STEWARD);

    assertThat(stated()).isEqualTo(new LossTotals(94, 4, 2));
  }

  @Test
  void aRefundInTheMiddleOfAMoveHasItsEvent() {
    sellAndLoseASite();

    refundDuringAMoveTo(WEST);

    assertListed(44);
  }

  @Test
  void aStewardThatHasJoinedSinceTheFenceListsOnlyTheRise() {
    sellAndLoseASite();
    int newcomer = sites.join();
    sites.cutOff(fenced);
    sites.runUntilSettled();

    refundDuringAMoveTo(newcomer);

    assertListed(44);
  }

  /** See journal/bug-refund-events-of-a-lost-site.md. */
  @Test
  void aRefundThatItsPayerNeverGotIsInTheTotals() {
    sites.settle(LOST, new Request.Purchase(ACME, "acme", sites.minted("order", LOST), 50, LOST));
    for (int site : List.of(LOST, WEST)) {
      sites.settle(site, new Request.Redeem(ACME, Sites.own("job"), 50));
    }
    sites.send(WEST, new Request.Refund(ACME, Sites.own("job"), 4));
    sites.deliver(WEST, STEWARD, Lane.BULK);

    fence(LOST);

    assertListed(4);
    assertThat(stated()).isEqualTo(new LossTotals(4, 4, 1));
  }

  @Test
  void aRefundThatAMoveOvertakesCountsOnce() {
    sellAndLoseASite();
    sites.settle(HEIR, new Request.Redeem(ACME, Sites.own("job"), 10));
    sites.send(STEWARD, new Request.Refund(ACME, Sites.own("job"), 4));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    assertListed(44);

    assertThat(sites.send(STEWARD, new Request.Move(WEST)).isYes()).isTrue();
    sites.runUntilSettled();

    assertListed(44);
    assertThat(stated()).isEqualTo(new LossTotals(44, 4, 1));
    assertThat(sites.eventsAt(~0, EventType.REFUND)).isEmpty();
  }

  private void refundDuringAMoveTo(int site) {
    sites.settle(HEIR, new Request.Redeem(ACME, Sites.own("job"), 10)); // It learns of the charge.
    assertThat(sites.send(STEWARD, new Request.Move(site)).isYes()).isTrue();
    sites.cutOff(fenced | 1 << site);
    assertThat(sites.settle(HEIR, new Request.Refund(ACME, Sites.own("job"), 4)))
        .isInstanceOf(Answer.Refunded.class);
    sites.cutOff(fenced);
    sites.runUntilSettled();
  }
}
