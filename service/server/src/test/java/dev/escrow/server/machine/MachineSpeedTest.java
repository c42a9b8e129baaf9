package dev.escrow.server.machine;

import static dev.escrow.server.machine.MachineSpeed.SAMPLES;
import static dev.escrow.server.machine.MachineSpeed.SAMPLE_EVERY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MachineSpeedTest {
  private long workNanos;
  private long nowNanos;
  private final MachineSpeed speed = new MachineSpeed(Runnable::run, () -> workNanos, nowNanos);

  @Test
  void aMachineHasNoFigureUntilItHasBeenSampledForAMinute() {
    assertThat(sample(SAMPLES - 1, 1000)).isZero();
    assertThat(sample(1, 1000)).isEqualTo(1000);
  }

  @Test
  void aSlowSpellChangesTheFigureOnlyOnceItHasLastedHalfAMinute() {
    sample(SAMPLES, 1000);

    assertThat(sample(SAMPLES / 2, 3000)).isEqualTo(1000);
    assertThat(sample(1, 3000)).isEqualTo(3000);
  }

  @Test
  void aLastingChangeOfATenthLeavesTheFigureAsItIs() {
    sample(SAMPLES, 1000);

    assertThat(sample(SAMPLES, 1100)).isEqualTo(1000);
    assertThat(sample(SAMPLES, 900)).isEqualTo(1000);
    assertThat(sample(SAMPLES, 800)).isEqualTo(800);
  }

  @Test
  void askingOftenTakesNoMoreSamples() {
    workNanos = 1000;
    for (int i = 0; i < 10 * SAMPLES; i++) {
      assertThat(speed.referenceNanos(i)).isZero();
    }
  }

  private int sample(int times, long nanos) {
    workNanos = nanos;
    int figure = 0;
    for (int i = 0; i < times; i++) {
      nowNanos += SAMPLE_EVERY_NANOS;
      figure = speed.referenceNanos(nowNanos);
    }
    return figure;
  }
}
