package dev.escrow.store;

import static dev.escrow.store.Rig.key;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.state.LedgerStorage;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Merges on a nearly full disk. The latest checkpoint keeps a merge's inputs, and a node that is
 * below its log's reserve saves no other, so it would never get that room back.
 */
class MergeRoomTest {
  private static final int IDS = 20_000;

  private final Rig rig = new Rig(1, new Store.Settings(1 << 16, 1 << 20, 64, 0));

  /** Leaves two runs in the first generation, and returns their size. */
  private long fillAGeneration(IdKind kind) {
    long before = rig.usage().diskBytes();
    LedgerStorage.Charges charges = rig.storage().charges(kind);
    charges.keepFor(800);
    for (int id = 0; id < IDS; id++) {
      charges.put(key(id), new Charge(1 + kind.ordinal(), 0, id < IDS / 2 ? 0 : 50));
    }
    rig.checkpoint("early", List.of());
    rig.settle();
    rig.deleteFolder("early");
    rig.checkpoint(kind.name(), List.of());
    return rig.usage().diskBytes() - before;
  }

  private void endTheGeneration(List<IdKind> kinds) {
    for (IdKind kind : kinds) {
      rig.storage().charges(kind).put(key(-1), new Charge(1, 0, 100));
      rig.storage().charges(kind).put(key(-2), new Charge(1, 0, 101));
    }
    rig.settle();
  }

  @Test
  void aMergeWaitsRatherThanTakeTheRoomThatIsKeptFree() {
    long bytes = fillAGeneration(IdKind.MINTED);
    rig.keptFreeBytes = 2 * bytes;
    rig.disk.setCapacity(rig.disk.usedBytes() + 5 * bytes / 2);

    endTheGeneration(List.of(IdKind.MINTED));

    assertThat(rig.disk.freeBytes()).isGreaterThan(rig.keptFreeBytes);
  }

  @Test
  void twoMergesDoNotCountOnTheSameRoom() {
    fillAGeneration(IdKind.PURCHASE);
    long bytes = fillAGeneration(IdKind.MINTED);
    rig.disk.setCapacity(rig.disk.usedBytes() + 5 * bytes / 2);

    endTheGeneration(IdKind.ALL);

    assertThat(rig.disk.freeBytes()).as("room after one merge").isBetween(bytes, 2 * bytes);
  }
}
