package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.MintedId;
import dev.escrow.api.Reply;
import dev.escrow.bugs.KnownBug;
import dev.escrow.host.NodeId;
import dev.escrow.raft.model.ReplicatedLog.Obstacle;
import dev.escrow.world.Machine;
import dev.escrow.world.Wires;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A machine is copied while its node runs, with or without its memory. */
class CopiedMachinesTest {
  private static final int SITES = 3;
  private static final int FRA = 1;
  private static final long UNITS = 1_000_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void aLeaderThatIsRestoredWithItsMemoryLosesNoYesWhileAnotherNodeIsDown(int jobs) {
    var site = new CopiedSite(3);
    int leader = site.rig.leader(FRA);
    int dead = (leader + 1) % 3;
    site.rig.machine(FRA, dead).losePower();
    List<Call> charged = site.charge(leader, jobs);

    site.restore(leader);
    List<?> retry = site.copy.send(FRA, leader, charged.getLast());
    site.copy.send(FRA, leader, site.job(7));
    site.rig.pass(3000);

    assertThat(retry.toString()).containsIgnoringCase("unavailable");
    site.rig.machine(FRA, dead).start();
    site.rig.pass(3000);
    site.copy.machine(FRA, leader).kill();
    site.copy.machine(FRA, leader).start();
    site.rig.pass(60_000);
    assertThat(site.copy.node(FRA, leader).serving()).isTrue();
    charged.forEach(job -> assertThat(site.rig.ask(FRA, dead, job)).isEqualTo("replayed"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNodeThatIsRestoredWithItsMemoryInAHealthySiteCatchesUp(int nthFromLeader) {
    var site = new CopiedSite(3);
    int leader = site.rig.leader(FRA);
    int restored = (leader + nthFromLeader) % 3;
    List<Call> charged = site.charge(leader, 20);

    site.restore(restored);
    site.rig.pass(3000);

    assertThat(site.copy.node(FRA, restored).serving()).isTrue();
    charged.forEach(
        job -> assertThat(site.rig.ask(FRA, (leader + 2) % 3, job)).isEqualTo("replayed"));
  }

  @Tag("long")
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
  void noNodeOfADividedSiteLosesAYesByBeingRestoredWithItsMemory(int restored, boolean nextIsDown) {
    var site = new CopiedSite(3, 3);
    int next = (restored + 1) % 3;
    int last = (restored + 2) % 3;
    if (nextIsDown) {
      site.rig.machine(FRA, next).losePower();
      site.rig.pass(3000);
    }
    List<Call> charged = site.charge(last, 20);

    site.restore(restored);
    List<Reply> retry = site.copy.send(FRA, restored, charged.getLast());
    site.copy.send(FRA, restored, site.job(7));
    site.rig.pass(3000);

    assertThat(retry).map(Rig::text).isSubsetOf("replayed", "unavailable");
    if (nextIsDown) {
      site.rig.machine(FRA, next).start();
    }
    site.rig.pass(10_000);
    charged.forEach(job -> assertThat(site.rig.ask(FRA, next, job)).isEqualTo("replayed"));
  }

  @Test
  @ExpectedToFail(
      value = "It looks like a suspended machine: see journal/bug-restored-with-its-memory.md",
      withExceptions = KnownBug.class)
  void aRestoredNodeLosesNoYesThatOnlyADeadNodeStillHas() {
    var site = new CopiedSite(3);
    int leader = site.rig.leader(FRA);
    site.rig.world.wires().filter((from, to, _, _) -> from.site() != to.site());
    var behind = new NodeId(FRA, (leader + 2) % 3);
    Wires.Fault cut =
        site.rig.world.wires().filter((from, to, _, _) -> from.equals(behind) || to.equals(behind));
    Call job = site.charge(leader, 1).getFirst();
    site.rig.machine(FRA, leader).losePower();
    cut.heal();

    site.restore((leader + 1) % 3);
    site.rig.pass(3000);
    site.rig.machine(FRA, leader).start();
    site.rig.pass(3000);

    assertThat(KnownBug.showsAs("yes", site.rig.ask(FRA, behind.number(), job)))
        .isEqualTo("replayed");
  }

  @Test
  void aCopyOfASitesOnlyNodeDoesNotStartWhileOtherSitesHearTheFirstMachine() {
    var site = new CopiedSite(1);

    site.bootCopy();

    assertThat(site.copy.node(FRA, 0).serving()).isFalse();
    assertThat(site.copy.node(FRA, 0).status().obstacle()).contains(new Obstacle.Copied());
    site.charge(0, 3);
  }

  @Test
  void norDoesItStartLaterInTheFirstMachinesSilenceOrOnAnOperatorsWord() {
    var site = new CopiedSite(1);
    site.bootCopy();

    site.rig.machine(FRA, 0).pause();
    for (int second = 0; second < 10; second++) {
      assertThat(site.copy.node(FRA, 0).orders().confirmMembers(Set.of(0))).isEmpty();
      site.rig.pass(1000);
    }

    assertThat(site.copy.node(FRA, 0).leads()).isFalse();
  }

  @Test
  void aCopyThatIsRestartedOnceTheFirstMachineIsGoneServes() {
    var site = new CopiedSite(1);
    site.bootCopy();

    site.rig.machine(FRA, 0).losePower();
    site.copy.machine(FRA, 0).kill();
    site.copy.machine(FRA, 0).start();
    site.rig.pass(1000);

    assertThat(site.copy.node(FRA, 0).serving()).isTrue();
  }

  /**
   * Two worlds with one seed run alike. The second then stands still, and so holds a snapshot of
   * every machine, until one of those is wired into the first.
   */
  private static final class CopiedSite {
    private static final long STEP_NANOS = 200_000;

    final Rig rig;
    final Rig copy;

    CopiedSite(int size) {
      this(size, 1);
    }

    CopiedSite(int size, int parts) {
      rig = stocked(size, parts);
      copy = stocked(size, parts);
    }

    private static Rig stocked(int size, int parts) {
      var rig = new Rig(1, parts, List.of(1, size, 1), "iad", "fra", "sjc");
      assertThat(rig.insist(FRA, Call.purchase(Story.ACCOUNT, mint(rig), UNITS))).isEqualTo("yes");
      assertThat(rig.insist(FRA, Call.redeem(Story.ACCOUNT, mint(rig), 100))).isEqualTo("yes");
      rig.pass(3000);
      rig.founding = false;
      return rig;
    }

    private static String mint(Rig rig) {
      return MintedId.mint("fra", rig.world.wallMillis(), rig.world.splitRandom());
    }

    Call job(long units) {
      return Call.redeem(Story.ACCOUNT, mint(rig), units);
    }

    List<Call> charge(int node, int jobs) {
      List<Call> calls = IntStream.range(0, jobs).mapToObj(_ -> job(1)).toList();
      calls.forEach(call -> assertThat(rig.ask(FRA, node, call)).isEqualTo("yes"));
      rig.pass(50);
      return calls;
    }

    void restore(int node) {
      rig.machine(FRA, node).killSilently();
      rig.pass(5000);
      wireIn(new NodeId(FRA, node));
    }

    void bootCopy() {
      copy.machine(FRA, 0).losePower();
      wireIn(new NodeId(FRA, 0));
      copy.machine(FRA, 0).start();
      rig.pass(3000);
    }

    private void wireIn(NodeId node) {
      IntStream.range(0, SITES)
          .mapToObj(copy::site)
          .flatMap(List::stream)
          .filter(machine -> !machine.id().equals(node))
          .forEach(Machine::killSilently);
      passOn(rig, copy, (from, to) -> to.equals(node) && !from.equals(node));
      passOn(copy, rig, (from, to) -> from.equals(node) && !to.equals(node));
      keepInStep();
    }

    private static void passOn(Rig source, Rig target, BiPredicate<NodeId, NodeId> directions) {
      Wires.Filter tap =
          (from, to, channel, message) -> {
            if (directions.test(from, to)) {
              target.machine(from.site(), from.number()).send(to, channel, message);
            }
            return false;
          };
      source.world.wires().filter(tap);
    }

    private void keepInStep() {
      copy.world.runFor(Duration.ofNanos(STEP_NANOS));
      rig.world.schedule(STEP_NANOS, this::keepInStep);
    }
  }
}
