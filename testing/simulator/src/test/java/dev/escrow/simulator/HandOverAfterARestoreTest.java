package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.MintedId;
import dev.escrow.world.Machine;
import dev.escrow.world.MemoryDisk;
import dev.escrow.world.Wires;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site that has been away lets the others object before it spends, whichever node leads. */
class HandOverAfterARestoreTest {
  private static final int SYD = 1;

  private final Rig rig = new Rig(1, List.of(1, 3), "iad", "syd");

  @ParameterizedTest
  @ValueSource(strings = {"stays", "hands over", "exits"})
  void aRestoredSiteSpendsNothingWhateverItsFirstLeaderDoes(String deed) {
    assertThat(rig.insist(SYD, Call.purchase(Story.ACCOUNT, mint(), 1_000_000))).isEqualTo("yes");
    assertThat(rig.insist(SYD, Call.redeem(Story.ACCOUNT, mint(), 100))).isEqualTo("yes");
    rig.pass(3000);
    List<MemoryDisk.Snapshot> backup = rig.images(SYD);
    assertThat(rig.insist(SYD, Call.redeem(Story.ACCOUNT, mint(), 999_900))).isEqualTo("yes");
    rig.pass(3000);
    rig.stopAll(SYD);
    rig.restore(SYD, backup);
    rig.pass(3000);
    Wires.Fault loss = rig.world.wires().filter((from, to, _, _) -> from.site() != to.site());
    rig.site(SYD).forEach(Machine::start);
    int first = awaitLeaderOtherThan(-1);
    rig.world.schedule(200_000_000, loss::heal);
    rig.pass(30);

    if (deed.equals("hands over")) {
      rig.machine(SYD, first).execute(() -> rig.node(SYD, first).handOver(() -> {}));
    } else if (deed.equals("exits")) {
      rig.machine(SYD, first).kill();
    }
    int leader = deed.equals("stays") ? first : awaitLeaderOtherThan(first);

    assertThat(rig.ask(SYD, leader, Call.redeem(Story.ACCOUNT, mint(), 1)))
        .isEqualTo("unavailable");
  }

  private int awaitLeaderOtherThan(int node) {
    assertThat(rig.world.runUntil(() -> leadersBut(node).count() > 0, Duration.ofSeconds(5)))
        .isTrue();
    return leadersBut(node).findFirst().orElseThrow();
  }

  private IntStream leadersBut(int node) {
    return IntStream.range(0, 3).filter(other -> other != node && rig.node(SYD, other).leads());
  }

  private String mint() {
    return MintedId.mint("syd", rig.world.wallMillis(), rig.world.splitRandom());
  }
}
