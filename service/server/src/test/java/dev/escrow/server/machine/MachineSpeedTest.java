package dev.escrow.server.machine;

import static dev.escrow.server.machine.MachineSpeed.SAMPLES;
import static dev.escrow.server.machine.MachineSpeed.SAMPLE_EVERY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MachineSpeedTest {
  private long workNanos;
  private long nowNanos;
  private StolenTime totals = StolenTime.UNKNOWN;
  private StolenTime perSample = new StolenTime(30, 10, 0);
  private final MachineSpeed speed =
      new MachineSpeed(Runnable::run, () -> workNanos, () -> totals, nowNanos);

  @Test
  void aMachineHasAFigureAtOnceWhichLeavesOutStolenTime() {
    perSample = new StolenTime(20, 0, 20);
    assertThat(sample(1, 1000)).isEqualTo(1000);
  }

  @Test
  void aSlowSpellChangesTheFigureOnlyOnceItHasLastedHalfAWindow() {
    sample(SAMPLES, 1000);

    assertThat(sample(SAMPLES / 2, 3000)).isEqualTo(1000);
    assertThat(sample(1, 3000)).isEqualTo(3000);
  }

  @Test
  void aLastingChangeOfATwentiethLeavesTheFigureAsItIs() {
    sample(SAMPLES, 1000);

    assertThat(sample(SAMPLES, 1050)).isEqualTo(1000);
    assertThat(sample(SAMPLES, 950)).isEqualTo(1000);
    assertThat(sample(SAMPLES, 800)).isEqualTo(800);
  }

  @Test
  void aBusyMachineThatLosesHalfOfItsTimeToItsHostCountsAsSlowerUntilThatEnds() {
    perSample = new StolenTime(20, 0, 20);
    assertThat(sample(SAMPLES, 1000)).isEqualTo(1750);

    perSample = new StolenTime(20, 20, 0);
    assertThat(sample(SAMPLES, 1000)).isBetween(1000, 1100);
  }

  @Test
  void anIdleMachineThatIsSlowToWakeCountsAsNoSlower() {
    perSample = new StolenTime(1, 38, 1);

    assertThat(sample(SAMPLES, 1000)).isEqualTo(1000);
  }

  @Test
  void aFullMachineThatLosesAFifthOfItsTimeCountsAsNoSlower() {
    perSample = new StolenTime(32, 0, 8);

    assertThat(sample(SAMPLES, 1000)).isEqualTo(1000);
  }

  @Test
  void theKernelsTotalsAreReadByColumnAndAnyOtherLineIsUnknown() {
    assertThat(StolenTime.parse("cpu  1 2 4 100 200 8 16 7 0 0"))
        .isEqualTo(new StolenTime(31, 300, 7));
    assertThat(StolenTime.parse("cpu 1 2 3 4")).isEqualTo(StolenTime.UNKNOWN);
  }

  @Test
  void askingOftenTakesNoMoreSamples() {
    workNanos = 1000;
    for (int i = 0; i < 10 * SAMPLES; i++) {
      assertThat(speed.referenceNanos(i)).isEqualTo(1000);
      workNanos = 3000;
    }
  }

  private int sample(int times, long nanos) {
    workNanos = nanos;
    int figure = 0;
    for (int i = 0; i < times; i++) {
      nowNanos += SAMPLE_EVERY_NANOS;
      totals =
          new StolenTime(
              totals.worked() + perSample.worked(),
              totals.idled() + perSample.idled(),
              totals.stolen() + perSample.stolen());
      figure = speed.referenceNanos(nowNanos);
    }
    return figure;
  }
}
