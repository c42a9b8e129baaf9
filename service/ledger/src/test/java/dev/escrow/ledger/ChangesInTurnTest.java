package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves, drains, losses and joins, where one changes what the next may rely on. */
class ChangesInTurnTest {
  private static final Key ACME = Sites.key("acme");

  private Sites sites = new Sites(5, 50, new NoLoans());
  private int lost;

  @ParameterizedTest
  @ValueSource(ints = {ProtocolVersion.FIRST, ProtocolVersion.SECOND})
  void theFoundingHeirKnowsThatItLacksTheBooksAfterAMove(int versionOfTheMove) {
    sites.version = versionOfTheMove;
    buy();
    move(0, 2);
    upgrade();
    assertThat(sites.settle(2, new Request.Redeem(ACME, sites.minted("job", 2), 1_000)))
        .isInstanceOf(Yes.class);
    lose(1, 2, 0);

    assertThat(sites.ledger(1).writtenOff(0).losses()).containsExactly(new Loss("acme", 1_000, 0));
    assertThat(sites.ledger(1).lostBooks()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {ProtocolVersion.FIRST, ProtocolVersion.SECOND})
  void aFormerStewardKnowsThatItLacksTheBooksAfterASecondMove(int versionOfTheMoves) {
    sites.version = versionOfTheMoves;
    buy();
    move(0, 2);
    move(2, 3);
    upgrade();
    lose(0, 3, 2);

    assertThat(sites.ledger(0).lostBooks()).isEqualTo(1);
  }

  @Test
  void soDoesAnHeirThatHearsOfTheMoveOnlyWithTheFences() {
    buy();
    assertThat(sites.send(0, new Request.Move(2)).isYes()).isTrue();
    sites.isolate(1);
    sites.runUntilSettled();
    lose(3, 2, 0);

    assertThat(sites.ledger(1).lostBooks()).isEqualTo(1);
  }

  @Test
  void aSiteThatBecomesTheHeirAgainNeedsANewCopy() {
    buy();
    lose(0, 1);
    move(0, 3);
    lost |= 1 << 3;
    sites.cutOff(lost);
    assertThat(sites.send(0, new Request.Fence(3, true)).isYes()).isTrue();
    sites.deliver(0, 2, Lane.URGENT);
    lose(2, 0);

    assertThat(sites.ledger(2).lostBooks()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewStewardHasTheBooksOnlyOnceTheOldOneHasRestatedItsSpending(boolean restates) {
    buy();
    sites.settle(0, new Request.Redeem(ACME, sites.minted("job", 0), 1_000));
    assertThat(sites.send(0, new Request.Move(2)).isYes()).isTrue();
    sites.deliver(0, 2, Lane.BULK);
    sites.reload(2);
    if (restates) {
      sites.runUntilSettled();
    }
    lose(2, 0, 1);

    assertThat(sites.ledger(2).writtenOff(0).losses()).hasSize(restates ? 0 : 1);
    assertThat(sites.ledger(2).lostBooks()).isEqualTo(restates ? 0 : 1);
  }

  @Test
  void booksOutliveOneLossAtATimeAfterAMove() {
    buy();
    move(0, 2);
    sites.settle(2, new Request.Redeem(ACME, sites.minted("job", 2), 900));
    lose(0, 2);
    assertThat(sites.ledger(0).lostBooks()).isZero();
    lose(1, 0);

    assertThat(sites.ledger(1).lostBooks()).isZero();
    assertThat(sites.ledger(1).writtenOff(0).losses()).containsExactly(new Loss("acme", 100, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {ProtocolVersion.FIRST, ProtocolVersion.SECOND})
  void aSiteThatJoinsAnOldClusterFindsTheChargesOfOneThatWasLostBefore(int versionOfTheJoin) {
    sites = new Sites(3, 50, new EvenSplit());
    sites.version = versionOfTheJoin;
    buy();
    while (sites.ledger(0).site.generations.current() < 2 * ChargeRecord.WINDOW) {
      sites.elapse(Duration.ofHours(2).toMillis());
      sites.runUntilSettled();
    }
    sites.settle(2, new Request.Redeem(ACME, own("once"), 100));
    sites.settle(2, new Request.Redeem(ACME, own("twice"), 100));
    sites.settle(1, new Request.Redeem(ACME, own("twice"), 10));
    lose(0, 2);
    int added = join();
    upgrade();
    sites.reload(added);
    move(0, added);

    assertThat(sites.settle(added, new Request.Lookup(ACME, own("twice"))))
        .isEqualTo(new Yes(100, 2, true));
    assertThat(sites.settle(added, new Request.Lookup(ACME, own("once"))))
        .isEqualTo(new Yes(100, 2, true));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSiteThatJoinsCountsALostSitesRetentionPeriodFromItsFence(boolean wasAFounder) {
    sites = new Sites(3, 50, new EvenSplit());
    buy();
    lose(0, wasAFounder ? 2 : join());
    sites.elapse(Duration.ofHours(23).toMillis());
    int added = join();
    move(0, added);
    var lookup = new Request.Lookup(ACME, own("never sent"));

    assertThat(sites.settle(added, lookup)).isEqualTo(No.UNDECIDED);
    sites.elapse(Duration.ofMinutes(61).toMillis());
    assertThat(sites.settle(added, lookup)).isEqualTo(No.NOT_CHARGED);
  }

  @ParameterizedTest
  @ValueSource(ints = {ProtocolVersion.FIRST, ProtocolVersion.SECOND})
  void aDrainedSiteThatWasLeftAloneServesUntilItIsDrainedAgain(int versionOfTheLoss) {
    sites = new Sites(2, 50, new EvenSplit());
    sites.version = versionOfTheLoss;
    buy();
    assertThat(sites.send(1, new Request.Retire()).isYes()).isTrue();
    sites.runUntilSettled();
    lose(1, 0);
    upgrade();
    sites.settle(1, new Request.Purchase(ACME, "acme", sites.minted("more", 1), 10, 1));
    int added = join();
    sites.reload(1);

    assertThat(sites.settle(1, new Request.Redeem(ACME, own("job"), 1))).isInstanceOf(Yes.class);
    assertThat(sites.ledger(added).topology().isRetiring(1)).isFalse();

    sites.settle(1, new Request.Reopen(0));
    assertThat(sites.settle(1, new Request.Retire())).isEqualTo(new Yes(0, 1, false));
    assertThat(sites.ledger(added).topology().isRetiring(1)).isTrue();
  }

  private void buy() {
    assertThat(sites.settle(0, new Request.Purchase(ACME, "acme", own("order"), 1_000, 0)))
        .isInstanceOf(Yes.class);
    sites.meet();
  }

  private void move(int from, int to) {
    assertThat(sites.send(from, new Request.Move(to)).answer).isEqualTo(new Yes(0, from, false));
    sites.runUntilSettled();
  }

  private void lose(int fencer, int... victims) {
    for (int victim : victims) {
      lost |= 1 << victim;
    }
    sites.cutOff(lost);
    for (int victim : victims) {
      assertThat(sites.send(fencer, new Request.Fence(victim, true)).isYes()).isTrue();
    }
    sites.runUntilSettled();
  }

  private int join() {
    int added = sites.join();
    sites.cutOff(lost);
    sites.runUntilSettled();
    return added;
  }

  private void upgrade() {
    sites.version = ProtocolVersion.NEWEST;
    sites.elapse(0);
    sites.runUntilSettled();
  }
}
