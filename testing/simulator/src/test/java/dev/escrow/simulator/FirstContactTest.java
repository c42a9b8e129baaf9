package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dead site is fenced, and its nodes hear of that before they have a leader again. */
class FirstContactTest {
  private static final int IAD = 0;
  private static final int SJC = 2;

  private final Rig rig = new Rig(1, List.of(1, 1, 3), "iad", "fra", "sjc");

  @BeforeEach
  void fenceADeadSite() {
    rig.stopAll(SJC);
    rig.pass(3000);
    rig.machine(IAD, 0).execute(() -> rig.node(IAD, 0).orders().fence("sjc", false, _ -> {}));
    rig.pass(1000);
    assertThat(rig.node(IAD, 0).status().fenced()).containsExactly("sjc");
  }

  @Test
  void theSitesFirstEntryStopsIt() {
    IntStream.range(0, 3).forEach(this::runAlone);
    startCutOff();

    assertThat(rig.world.runUntil(this::hasLeader, Duration.ofSeconds(5))).isTrue();
    var ledger = rig.node(SJC, rig.leader(SJC)).ledger();
    long entries = ledger.entries();
    rig.world.runUntil(() -> ledger.entries() > entries, Duration.ofSeconds(5));
    assertThat(ledger.isFenced()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneNodesContactStopsTheSiteAfterARestartInACut(int informed) {
    runAlone(informed);
    startCutOff();

    rig.pass(3000);

    for (int node = 0; node < 3; node++) {
      assertThat(rig.node(SJC, node).ledger().isFenced()).isTrue();
      assertThat(rig.machine(SJC, node).disk().list("fenced-by-")).isEmpty();
    }
  }

  private void runAlone(int node) {
    rig.machine(SJC, node).start();
    rig.pass(3000);
    rig.machine(SJC, node).kill();
  }

  private void startCutOff() {
    var _ = rig.world.wires().unplug(node -> node.site() == SJC);
    rig.site(SJC).forEach(Machine::start);
  }

  private boolean hasLeader() {
    return IntStream.range(0, 3).anyMatch(node -> rig.node(SJC, node).leads());
  }
}
