package dev.escrow.server.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.server.machine.SpareTime.LoadedException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class SpareTimeTest {
  private static final long MILLI = 1_000_000;

  private final List<Long> stepMillis = new ArrayList<>();
  private long nanos;
  private long readyMillis;

  @Test
  void onABusyMachineTheWorkWaitsForTheFirstIdleSpell() {
    var idleShares = new ArrayDeque<>(List.of(0.0, 0.2, 0.5, 0.9));

    spareTime(idleShares::remove, _ -> 0).await();

    assertThat(idleShares).containsExactly(0.9);
  }

  @Test
  void loadPausesTheWorkAtOnceAndSoonEndsItThoughTheMachineIsIdle() {
    SpareTime spareTime = spareTime(() -> 1, millis -> Math.max(0, millis - 5_000) * 4);

    assertThatThrownBy(() -> workForAMinute(spareTime)).isInstanceOf(LoadedException.class);

    assertThat(stepMillis.getLast()).isBetween(5_000L, 6_300L);
    assertThat(nanos / MILLI).isLessThan(8_500);
  }

  @Test
  void loadEndsWorkThatWaitsForABusyMachine() {
    SpareTime spareTime = spareTime(() -> nanos < 10_000 * MILLI ? 0 : 1, millis -> millis);

    assertThatThrownBy(spareTime::await).isInstanceOf(LoadedException.class);

    assertThat(nanos / MILLI).isLessThan(3_500);
  }

  @Test
  void loadEndsWorkThatHasBeenPutOff() {
    SpareTime spareTime = spareTime(() -> 1, millis -> Math.clamp(millis - 60_000, 0, 10_000));

    assertThatThrownBy(() -> spareTime.sitOut(Duration.ofMinutes(5)))
        .isInstanceOf(LoadedException.class);
  }

  @Test
  void theCallsThatARestartedNodeReplaysAreNoLoad() {
    readyMillis = 20_500;

    spareTime(() -> 1, millis -> Math.min(millis, readyMillis) * 40).sitOut(Duration.ofMinutes(5));

    assertThat(nanos / MILLI).isEqualTo(300_000);
  }

  @Test
  void loadEndsTheWorkSoonAfterARestartedNodeIsReady() {
    readyMillis = 20_500;
    SpareTime spareTime = spareTime(() -> 1, millis -> millis * 40);

    assertThatThrownBy(() -> spareTime.sitOut(Duration.ofMinutes(5)))
        .isInstanceOf(LoadedException.class);

    assertThat(nanos / MILLI).isBetween(23_000L, 24_500L);
  }

  @Test
  void workThatHasBeenPutOffWaitsItsTime() {
    spareTime(() -> 1, _ -> 0).sitOut(Duration.ofMinutes(5));

    assertThat(nanos / MILLI).isEqualTo(300_000);
  }

  @Test
  void aTrickleNeverHoldsTheWorkUp() {
    workForAMinute(spareTime(() -> 1, millis -> 1_000_000 + millis / 10));

    assertThat(stepMillis).hasSizeGreaterThan(39_000);
  }

  @Test
  void burstsOnlyPauseTheWork() {
    workForAMinute(spareTime(() -> 1, millis -> millis / 7_000 * 100_000));

    assertThat(stepMillis).hasSizeBetween(30_000, 36_000);
  }

  private SpareTime spareTime(DoubleSupplier idleShare, LongUnaryOperator callsByMillis) {
    return new SpareTime(
        idleShare,
        () -> callsByMillis.applyAsLong(nanos / MILLI),
        () -> nanos / MILLI >= readyMillis,
        () -> nanos,
        rest -> nanos += rest);
  }

  /** Each step takes a millisecond. */
  private void workForAMinute(SpareTime spareTime) {
    while (nanos < 60_000 * MILLI) {
      spareTime.await();
      stepMillis.add(nanos / MILLI);
      nanos += MILLI;
    }
  }
}
