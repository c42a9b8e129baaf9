package dev.escrow.store;

import static dev.escrow.store.Rig.key;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.state.LedgerStorage;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** The pace of background writes, in simulated time. */
class WriteBudgetTest {
  private static final Store.Settings SETTINGS = new Store.Settings(1 << 18, 1 << 24, 64, 0);

  /** These take about 3 MB, and are put within the first 4 s of a window of 10 s. */
  private static final int IDS = 250_000;

  private static final int WINDOW_SECONDS = 10;

  private static Rig rigOf(int site, int node, long logSyncMillis) {
    var rig = new Rig(1, SETTINGS, new NodeId(site, node));
    rig.logSyncNanos = MILLISECONDS.toNanos(logSyncMillis);
    return rig;
  }

  private static long millisUntil(Rig rig, BooleanSupplier condition) {
    assertThat(rig.world.runUntil(condition, Duration.ofSeconds(60))).isTrue();
    return rig.world.nanos() / 1_000_000;
  }

  private static long millisToSave16Megabytes(long logSyncMillis) {
    Rig rig = rigOf(0, 0, logSyncMillis);
    rig.checkpoint("saved", Collections.nCopies(64, new byte[256 << 10]));
    return rig.world.nanos() / 1_000_000;
  }

  /** When a merge wrote its first bytes and when it ended, from when it fell due. */
  private record Merge(long startMillis, long endMillis) {}

  private static Merge mergeOn(Rig rig) {
    LedgerStorage.Charges charges = rig.storage().charges(IdKind.MINTED);
    charges.keepFor(WINDOW_SECONDS * 8 * 12 * 12);
    for (int id = 0; id < IDS; id++) {
      charges.put(key(id), new Charge(1, 0, id < IDS / 2 ? 0 : 4));
      if (id == IDS / 2) {
        rig.checkpoint("half", List.of());
      }
    }
    rig.checkpoint("first", List.of());
    charges.put(key(-1), new Charge(1, 0, WINDOW_SECONDS));
    rig.checkpoint("second", List.of());
    long dueMillis = rig.world.nanos() / 1_000_000;
    List<String> before = rig.workingFiles("charges");
    long startMillis = millisUntil(rig, () -> !rig.workingFiles("charges").equals(before));
    long endMillis = millisUntil(rig, () -> rig.workingFiles("charges").size() == 2);
    return new Merge(startMillis - dueMillis, endMillis - dueMillis);
  }

  @Test
  void aSnapshotIsWrittenMoreSlowlyWhenTheLogsSyncsAreSlow() {
    assertThat(millisToSave16Megabytes(0)).isLessThan(100);
    assertThat(millisToSave16Megabytes(1)).isBetween(256L, 356L);
  }

  @Test
  void aLogThatHardlySyncsStillLeavesASnapshot32MegabytesASecond() {
    assertThat(millisToSave16Megabytes(5_000)).isBetween(512L, 612L);
  }

  /** The time until the first 4 MiB have left the tail. */
  private static long millisToSpill(int records, long logSyncMillis) {
    var rig = new Rig(1, Store.Settings.DEFAULTS);
    rig.logSyncNanos = MILLISECONDS.toNanos(logSyncMillis);
    for (int record = 0; record < records; record++) {
      rig.storage().spool(0).append(new byte[64 << 10]);
    }
    return millisUntil(rig, () -> rig.store().promisedBytes() < (long) records << 16);
  }

  @Test
  void aSpoolSpillsAtThePaceOfTheBudget() {
    assertThat(millisToSpill(64, 0)).isLessThan(40);
    assertThat(millisToSpill(64, 1)).isBetween(60L, 100L);
  }

  @Test
  void aSpoolWhoseTailGrowsLongSpillsWithoutPauses() {
    assertThat(millisToSpill(160, 5_000)).isLessThan(40);
  }

  @Test
  void aMergeEndsWithinItsWindowOnTheLastTurnHoweverSlowTheLogIs() {
    assertThat(mergeOn(rigOf(3, 2, 5_000)).endMillis()).isLessThan(WINDOW_SECONDS * 1000 / 2);
  }

  @Test
  void theReplicasOfASiteMergeOneAfterAnother() {
    Merge first = mergeOn(rigOf(1, 0, 0));
    Merge second = mergeOn(rigOf(1, 1, 0));
    Merge third = mergeOn(rigOf(1, 2, 0));

    assertThat(first.endMillis() - first.startMillis()).isGreaterThan(400);
    assertThat(second.startMillis()).isGreaterThan(first.endMillis() - 50);
    assertThat(third.startMillis()).isGreaterThan(second.endMillis() - 50);
  }

  @Test
  void twoSitesBeginTheSameMergeAtDifferentTimes() {
    assertThat(mergeOn(rigOf(1, 0, 0)).startMillis())
        .isGreaterThan(mergeOn(rigOf(2, 0, 0)).startMillis() + 150);
  }
}
