package dev.escrow.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WindowTest {
  private static final long MS = 1_000_000;

  private final Window window = new Window(0);

  @Test
  void outlastsAHiccupThenNarrowsToWhatIsOpenAndWidensWhenAllIsWell() {
    window.steer(80 * MS, 1000, MS);
    assertThat(window.hasRoom(2000)).isTrue();

    window.steer(80 * MS, 1000, 200 * MS);
    assertThat(window.hasRoom(1000)).isFalse();

    window.steer(0, 0, 700 * MS);
    assertThat(window.hasRoom(Window.WIDEST - 1)).isTrue();
  }

  @Test
  void holdsCallsThroughAStallButNotInAStandingQueue() {
    window.noteHolding(true, 0);
    assertThat(window.turnsAway(0, 300 * MS)).isFalse();
    assertThat(window.turnsAway(300 * MS, 500 * MS)).isTrue();
    assertThat(window.turnsAway(450 * MS, 500 * MS)).isFalse();
  }

  @Test
  void aStandingQueueThatEmptiesForAMomentIsNotTakenForAStall() {
    window.noteHolding(true, 0);
    window.noteHolding(false, 500 * MS);
    window.noteHolding(true, 510 * MS);
    assertThat(window.turnsAway(510 * MS, 700 * MS)).isTrue();

    window.noteHolding(false, 710 * MS);
    window.noteHolding(true, 2000 * MS);
    assertThat(window.turnsAway(2000 * MS, 2300 * MS)).isFalse();
  }
}
