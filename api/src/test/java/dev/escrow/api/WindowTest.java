package dev.escrow.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WindowTest {
  private static final long MS = 1_000_000;

  private final Window window = new Window(Priority.FRESH, 0);

  @Test
  void outlastsAHiccupThenNarrowsToWhatIsOpenAndWidensWhenAllIsWell() {
    send(1000);
    window.steer(new Behind(80 * MS, 0), MS);
    assertThat(window.hasRoom()).isTrue();

    window.steer(new Behind(80 * MS, 0), 200 * MS);
    assertThat(window.hasRoom()).isFalse();

    window.steer(Behind.NONE, 700 * MS);
    send(Window.WIDEST - 1001);
    assertThat(window.hasRoom()).isTrue();
  }

  @Test
  void aQueueOfOverdueCallsLeavesItWide() {
    send(1000);
    window.steer(new Behind(0, 500 * MS), MS);
    window.steer(new Behind(0, 500 * MS), 200 * MS);
    assertThat(window.hasRoom()).isTrue();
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

  private void send(int calls) {
    for (int i = 0; i < calls; i++) {
      window.callSent();
    }
  }
}
