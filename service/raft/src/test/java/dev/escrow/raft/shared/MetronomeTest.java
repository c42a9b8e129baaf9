package dev.escrow.raft.shared;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.raft.model.Cadence;
import dev.escrow.raft.shared.Backing.Ping;
import dev.escrow.raft.shared.Item.Link;
import dev.escrow.raft.shared.Item.PartRecord;
import dev.escrow.raft.shared.Note.Offer;
import dev.escrow.raft.shared.Note.Release;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetronomeTest {
  private static final long MILLI = 1_000_000;
  private static final int NODES = 60;
  private static final int BUSY_PERCENT = 30;

  /** Its slots are at 0, 16 ms and so on. */
  private final Metronome metronome = new Metronome(2, NODES, BUSY_PERCENT, 0);

  /** Returns when the record should enter the log. */
  private long offer(int part, long sentNanos, long arrivedNanos) {
    var record = new PartRecord(part, 1, 0, new Link(0, 0), new byte[1]);
    var ping = new Ping(1, sentNanos, true);
    metronome.hear(
        new Offer(part, ping, BUSY_PERCENT, Release.NONE, List.of(record)), arrivedNanos);
    return metronome.dueNanos(arrivedNanos);
  }

  private long offerAt(int part, long millis) {
    return offer(part, millis * MILLI, millis * MILLI) / MILLI;
  }

  private void enterBothAt(long millis) {
    offerAt(0, millis);
    offerAt(1, millis);
    metronome.entered(millis * MILLI);
  }

  @Test
  void aRecordAfterASilenceWaitsForNothing() {
    enterBothAt(0);
    assertThat(offerAt(0, 41)).isEqualTo(41);
  }

  @Test
  void anEntryWaitsForTheOtherBusyPartsButOnlyAQuarterOfTheGap() {
    enterBothAt(0);
    assertThat(offerAt(0, 15)).isEqualTo(20);
    assertThat(offerAt(1, 17)).isEqualTo(17);
  }

  @Test
  void aPartThatMissesOneEntryIsInTimeForTheNext() {
    enterBothAt(0);
    metronome.entered(offerAt(0, 16) * MILLI);
    assertThat(offerAt(1, 22)).isEqualTo(36);
    assertThat(offerAt(0, 32)).isEqualTo(36);
    assertThat(offerAt(1, 33)).isEqualTo(33);
  }

  @Test
  void aPrimaryIsToldTheSlotsByItsOwnClockAndOneSlowTripHardlyMovesThem() {
    long aheadNanos = -7_001 * MILLI;
    offer(0, aheadNanos, MILLI);
    offer(0, aheadNanos + 16 * MILLI, 300 * MILLI);

    Cadence cadence = metronome.cadenceOf(0);
    assertThat(cadence.slotAfter(aheadNanos + 318 * MILLI) - aheadNanos)
        .isBetween(334 * MILLI, 335 * MILLI);
  }

  @Test
  void theGapSuitsTheBusiestMachine() {
    assertThat(gapAfterASecondWith(Metronome.AMPLE_PERCENT)).isEqualTo(4_800_000);
    assertThat(gapAfterASecondWith(80)).isEqualTo(10 * MILLI);
    offerAt(1, 0);
    assertThat(gapAfterASecondWith(Metronome.AMPLE_PERCENT)).isEqualTo(16 * MILLI);
  }

  @Test
  void aNearlyFullMachineWidensTheGapAsFarAsATick() {
    assertThat(gapAfterASecondWith(25)).isEqualTo(16 * MILLI);
    assertThat(gapAfterASecondWith(20)).isEqualTo(20 * MILLI);
    assertThat(gapAfterASecondWith(0)).isEqualTo(25 * MILLI);
  }

  private long gapAfterASecondWith(int ownIdlePercent) {
    for (int tick = 0; tick < 40; tick++) {
      metronome.tick(NODES, ownIdlePercent, 0);
    }
    return metronome.cadenceOf(0).gapNanos();
  }
}
