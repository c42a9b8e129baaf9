package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.MintedId;
import dev.escrow.world.Machine;
import dev.escrow.world.MemoryDisk;
import dev.escrow.world.Wires;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site goes back to a backup that lacks one charge of an own ID, and nothing in any lane. */
class RestoredSiteTest {
  private static final int STEWARD = 0;
  private static final int RESTORED = 1;

  private final Rig rig = new Rig(1, List.of(1, 1), "iad", "ord");
  private final Machine machine = rig.machine(RESTORED, 0);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 600})
  void aRestoredSiteStopsAtTheHealHoweverManyChargesItHasMadeSince(int newCharges) {
    restoreInACutAndCharge(newCharges);

    assertThat(rig.node(RESTORED, 0).ledger().stopped()).isTrue();
    assertThat(redeem(RESTORED, "next", 1)).isEqualTo("unavailable");
  }

  @Test
  void aRestoredSiteServesAgainOnceItsNewestDiskIsPutBack() {
    MemoryDisk.Snapshot newest = restoreInACutAndCharge(2);

    restartFrom(newest);

    assertThat(redeem(RESTORED, "forgotten", 1)).isEqualTo("replayed");
    assertThat(redeem(RESTORED, "next", 1)).isEqualTo("yes");
    assertThat(redeem(STEWARD, "too-much", 2_000_000)).isEqualTo("insufficient");
  }

  /** Returns the disk as it was before the restore. */
  private MemoryDisk.Snapshot restoreInACutAndCharge(int newCharges) {
    String order = MintedId.mint("ord", rig.world.wallMillis(), rig.world.splitRandom());
    assertThat(rig.ask(RESTORED, 0, Call.purchase(Story.ACCOUNT, order, 1_000_000)))
        .isEqualTo("yes");
    rig.pass(3000);
    assertThat(redeem(RESTORED, "remembered", 1)).isEqualTo("yes");
    rig.pass(300);
    MemoryDisk.Snapshot backup = machine.disk().snapshot();
    assertThat(redeem(RESTORED, "forgotten", 1)).isEqualTo("yes");
    rig.pass(600);
    MemoryDisk.Snapshot newest = machine.disk().snapshot();
    Wires.Fault cut = rig.world.wires().unplug(node -> node.site() == RESTORED);
    restartFrom(backup);
    for (int charge = 0; charge < newCharges; charge++) {
      assertThat(redeem(RESTORED, "new-" + charge, 1)).isEqualTo("yes");
    }
    cut.heal();
    rig.pass(5000);
    return newest;
  }

  private String redeem(int site, String id, long units) {
    return rig.ask(site, 0, Call.redeem(Story.ACCOUNT, id, units));
  }

  private void restartFrom(MemoryDisk.Snapshot disk) {
    machine.kill();
    machine.disk().restore(disk);
    machine.start();
    rig.pass(5000);
  }
}
