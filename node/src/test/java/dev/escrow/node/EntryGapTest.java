package dev.escrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryGapTest {
  private static final int FEW = 20;

  private EntryGap gap = new EntryGap(3, 0, false);

  @ParameterizedTest
  @CsvSource({"1, 2", "3, 2", "10, 3", "20, 6", "60, 6"})
  void aLargerSiteMakesFewerEntries(int nodes, double millis) {
    gap = new EntryGap(nodes, 0, false);

    assertThat(millis()).isEqualTo(millis);
  }

  @Test
  void disksThatAreAlwaysSlowAreNoQueue() {
    commit(100, FEW, 50);

    assertThat(millis()).isEqualTo(2);
  }

  @Test
  void commitsThatQueueStretchItUpToALimitUntilTheyAreQuickAgain() {
    commit(1, FEW, 3);

    commit(100, FEW, 4);
    assertThat(millis()).isBetween(5.9, 6.0);
    commit(100, FEW, 100);
    assertThat(millis()).isEqualTo(8);
    commit(100, FEW, 3);
    assertThat(millis()).isBetween(2.0, 2.1);
  }

  @Test
  void aLargeSitesLeaderWithManyLinksLetsItStretchFurther() {
    gap = new EntryGap(20, 11, false);
    commit(1, FEW, 3);
    assertThat(millis()).isEqualTo(6);

    commit(100, 1_000, 100);

    assertThat(millis()).isEqualTo(15.7);
  }

  @Test
  void aPauseIsSoonForgottenHoweverLongItWas() {
    commit(1, FEW, 3);

    commit(1, FEW, 5_000);
    commit(30, FEW, 3);

    assertThat(millis()).isBetween(2.0, 2.1);
  }

  @Test
  void entriesThatAreWorthTheirCostDoNotWaitToGrow() {
    commit(1, FEW, 3);

    for (int entry = 0; entry < 100; entry++) {
      commit(1, (int) (128 * millis()), 100); // 128,000 a second fill one in 4 ms.
    }

    assertThat(millis()).isBetween(3.9, 4.1);
  }

  @Test
  void spareProcessorsBuyAShortGapThatNeverStretches() {
    gap = new EntryGap(3, 0, true);
    commit(1, FEW, 3);

    commit(100, FEW, 100);

    assertThat(millis()).isEqualTo(0.24);
  }

  @Test
  void onlyABusyLargeSiteOverlapsItsEntries() {
    assertThat(new EntryGap(20, 0, false).overlaps(500)).isTrue();
    assertThat(new EntryGap(20, 0, false).overlaps(FEW)).isFalse();
    assertThat(new EntryGap(3, 0, false).overlaps(500)).isFalse();
  }

  private void commit(int entries, int requests, long tookMillis) {
    for (int entry = 0; entry < entries; entry++) {
      gap.committed(requests, Millis.toNanos(tookMillis));
    }
  }

  private double millis() {
    return gap.nanos() / 1e6;
  }
}
