package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Network.Channel;
import dev.escrow.raft.wire.Wire;
import dev.escrow.world.Wires;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** How the entries of a large site's shared log reach its nodes. */
@Tag("long")
class BranchesTest {
  private static final int PARTS = 3;
  private static final int NODES = 60;

  private final Site site = new Site(1, NODES, PARTS).found();

  /** Its first byte names the site's network or a part's. */
  private static boolean bringsEntries(byte[] message) {
    return message[1] == Wire.VERSION && Wire.bringsAppend(Arrays.copyOfRange(message, 1, 3));
  }

  /** By sender, the nodes to which it passes entries in the next tenth of a second. */
  private Map<Integer, Set<Integer>> tree() {
    Map<Integer, Set<Integer>> tree = new TreeMap<>();
    Wires.Fault watch =
        site.world
            .wires()
            .filter(
                (from, to, channel, message) -> {
                  if (channel == Channel.LOG && bringsEntries(message)) {
                    tree.computeIfAbsent(from.number(), _ -> new TreeSet<>()).add(to.number());
                  }
                  return false;
                });
    site.runMillis(100);
    watch.heal();
    return tree;
  }

  @Test
  void noNodeSendsOverFourCopiesAndNoPrimarySendsAny() {
    site.runMillis(500);
    Map<Integer, Set<Integer>> tree = tree();

    assertThat(tree.values()).allMatch(receivers -> receivers.size() <= 4);
    assertThat(tree.values().stream().flatMap(Set::stream)).hasSize(NODES - 1);
    assertThat(IntStream.range(0, PARTS).map(site::primary)).noneMatch(tree::containsKey);
  }

  @Test
  void fromVersion14ALogPassesOnlyOneRelayOfSmallMachinesUntilItIsHeavy() {
    site.takeCensus();
    Map<Integer, Set<Integer>> tree = tree();

    Set<Integer> relays = new TreeSet<>(tree.keySet());
    relays.remove(site.leader());
    assertThat(tree.get(site.leader())).isEqualTo(relays);
    assertThat(tree.values()).allMatch(receivers -> receivers.size() <= 9);
    assertThat(tree.values().stream().flatMap(Set::stream)).hasSize(NODES - 1);
    assertThat(IntStream.range(0, PARTS).map(site::primary)).noneMatch(tree::containsKey);

    int usualBytes = site.entryBytes;
    site.entryBytes = 30_000;
    site.runMillis(600);
    site.entryBytes = usualBytes;
    site.runMillis(1_500);
    assertThat(tree().values()).allMatch(receivers -> receivers.size() <= 4);
  }

  @Test
  void theSiteCommitsOnAndCatchesUpWhenEveryRelayOfTheSecondLevelLosesPower() {
    site.runMillis(500);
    int sequencer = site.leader();
    Map<Integer, Set<Integer>> before = tree();
    Set<Integer> lost = new TreeSet<>(before.keySet());
    lost.remove(sequencer);
    lost.removeAll(before.get(sequencer));
    assertThat(lost).hasSize(12);

    site.losePower(lost);

    assertThat(site.awaitEntries(5)).isLessThan(300);
    site.runMillis(500);
    assertThat(site.leader()).isEqualTo(sequencer);
    assertThat(tree().entrySet())
        .allMatch(sender -> sender.getKey() == sequencer || sender.getValue().size() <= 4);
    site.start(lost);
    site.awaitRecovery();
  }
}
