package dev.escrow.simulator;

import static dev.escrow.simulator.DividedStory.PARTS;
import static dev.escrow.simulator.DividedStory.accountOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.world.Machine;
import dev.escrow.world.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A divided site is restored from a backup, and only one of its parts has had calls since. */
@Tag("long")
class StoppedPartsTest {
  private static final int FRA = 1;
  private static final String BUSY = accountOf(0);
  private static final String QUIET = accountOf(PARTS - 1);

  @ParameterizedTest
  @ValueSource(ints = {3, 13})
  void noPartServesAndTheNewestDisksCureIt(int nodes) {
    var rig = new Rig(nodes, PARTS, List.of(3, nodes, 1), "iad", "fra", "sjc");
    for (String account : List.of(BUSY, QUIET)) {
      assertThat(rig.insist(FRA, Call.purchase(account, "order", 9000))).isEqualTo("yes");
      assertThat(rig.insist(FRA, Call.redeem(account, "first", 1))).isEqualTo("yes");
    }
    rig.pass(20_000);
    List<MemoryDisk.Snapshot> backup = rig.images(FRA);
    for (int job = 0; job < 5; job++) {
      assertThat(rig.insist(FRA, Call.redeem(BUSY, "job-" + job, 10))).isEqualTo("yes");
    }
    rig.pass(2000);
    rig.stopAll(FRA);
    List<MemoryDisk.Snapshot> newest = rig.images(FRA);
    int caller = nodes - 1;
    while (!rig.member(FRA, caller).runs(PARTS - 1)) caller--;

    rig.restore(FRA, backup);
    rig.site(FRA).forEach(Machine::start);
    List<List<Reply>> replies = new ArrayList<>();
    for (int call = 0; call < 400; call++) {
      rig.pass(20);
      replies.add(rig.send(FRA, caller, Call.redeem(QUIET, "restored-" + call, 1)));
    }
    assertThat(replies.stream().flatMap(List::stream).map(Rig::text)).containsOnly("unavailable");
    assertThat(rig.parts(FRA, caller)).noneMatch(part -> part.status().ready());

    rig.stopAll(FRA);
    rig.restore(FRA, newest);
    rig.site(FRA).forEach(Machine::start);
    rig.pass(10_000);
    assertThat(rig.insist(FRA, Call.redeem(BUSY, "job-4", 10))).isEqualTo("replayed");
    assertThat(rig.insist(FRA, Call.redeem(QUIET, "cured", 1))).isEqualTo("yes");
  }
}
