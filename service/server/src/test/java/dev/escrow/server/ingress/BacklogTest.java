package dev.escrow.server.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogTest {
  private final Backlog backlog = new Backlog();
  private long nowMillis;

  @Test
  void whatPiledUpDuringAPauseIsServed() {
    nowMillis += 5_000;
    for (long waitedMillis = 5_000; waitedMillis > 0; waitedMillis -= 200) {
      assertThat(serves(waitedMillis)).isTrue();
    }
  }

  @Test
  void twoPausesWithAQuietSpellBetweenThemAreNoQueue() {
    assertThat(serves(300)).isTrue();
    nowMillis += 1_000;
    assertThat(serves(300)).isTrue();
  }

  @Test
  void aStandingQueueLosesItsStaleCallsUntilItHasDrained() {
    while (nowMillis < 1_000) {
      assertThat(serves(90)).isTrue();
    }
    assertThat(serves(110)).isFalse();
    assertThat(serves(90)).isTrue();
    assertThat(serves(110)).isFalse();

    assertThat(serves(5)).isTrue();
    assertThat(serves(110)).isTrue();
  }

  /** A batch is read every 10 ms. */
  private boolean serves(long waitedMillis) {
    nowMillis += 10;
    backlog.note(waitedMillis * 1_000_000, nowMillis * 1_000_000);
    return !backlog.turnsAway(waitedMillis * 1_000_000, nowMillis * 1_000_000);
  }
}
