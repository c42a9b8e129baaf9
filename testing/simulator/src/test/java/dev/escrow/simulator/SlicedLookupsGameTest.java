package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.host.Network.Channel;
import dev.escrow.ledger.placement.Layered;
import dev.escrow.simulator.Story.Asked;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.workload.model.Fault;
import dev.escrow.world.MemoryDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Two sites with sliced IDs take new and repeated redemptions at any node, while IDs expire,
 * duplicates are voided, and owners are killed, paused, emptied, rolled back, slowed and cut off.
 * {@link WholeIndex} checks every finding, and the game checks what callers are told.
 *
 * <p>The properties {@code from} and {@code games} choose other seeds.
 */
class SlicedLookupsGameTest {
  private static final List<String> SITES = List.of("iad", "ord");
  private static final long RETENTION_SECONDS = 3;
  private static final int MILLIS = 9_000;

  @Test
  @Tag("long")
  void whateverBefallsTheOwnersNoSiteChargesAnIdTwice() {
    long from = Long.getLong("from", 1);
    LongStream.range(from, from + Long.getLong("games", 12))
        .forEach(
            seed -> {
              try {
                new Game(seed).play();
              } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
              }
            });
  }

  private record Sent(int site, String id, long atNanos, Asked asked) {}

  private static final class Game {
    private final Dice dice;
    private final int nodes;
    private final Story story;
    private final List<Sent> sent = new ArrayList<>();

    /** The nodes that are down or paused, or have yet to make up for a lost disk. */
    private final Set<NodeRef> struck = new HashSet<>();

    private int diskCopies;

    Game(long seed) {
      dice = new Dice(new SplittableRandom(seed));
      nodes = dice.oneOf(List.of(9, 10, 18));
      var settings = Scenario.crampedSettings(dice, new Layered());
      story = new Story(_ -> {}, settings, RETENTION_SECONDS, nodes, SITES.toArray(String[]::new));
    }

    void play() {
      story.buy(SITES.getFirst(), "order", 1_000_000).gets("yes", 1_000);
      for (int milli = 0; milli < MILLIS; milli++) {
        if (dice.chance(0.004)) strike(anyNode(dice.between(0, 1)));
        if (dice.chance(0.5)) call();
        story.pass(1);
      }
      story.pass(8_000);
      assertNoIdIsChargedTwice();
      assertThat(struck).isEmpty();
      for (int node = 0; node < nodes; node++) {
        story.ask(new NodeRef(0, node), Call.redeem(ACCOUNT, story.ownId(), 1)).gets("yes", 500);
      }
    }

    private NodeRef anyNode(int site) {
      int leader = story.cluster.leader(site).orElse(0);
      return new NodeRef(site, dice.chance(0.15) ? leader : dice.between(0, nodes - 1));
    }

    /** Repeats come at every age, so that they find an ID in memory, on the disk or expired. */
    private void call() {
      int site = dice.between(0, 1);
      String id = dice.chance(0.5) ? story.ownId() : story.mintedId(SITES.get(site));
      if (!sent.isEmpty() && dice.chance(0.5)) {
        Sent earlier = sent.get(sent.size() - (int) dice.scale(1, sent.size() + 1));
        id = earlier.id;
        site = dice.chance(0.8) ? earlier.site : site;
      }
      NodeRef at = anyNode(site);
      if (story.cluster.isReady(at) && !struck.contains(at)) {
        boolean redeems = dice.chance(0.9);
        Asked asked =
            story.ask(at, redeems ? Call.redeem(ACCOUNT, id, 1) : Call.lookup(ACCOUNT, id));
        if (redeems) sent.add(new Sent(site, id, story.world.nanos(), asked));
      }
    }

    private void strike(NodeRef node) {
      long inSite = struck.stream().filter(other -> other.site() == node.site()).count();
      if (inSite == (nodes - 1) / 2 || !struck.add(node)) return;
      MemoryDisk disk = story.cluster.node(node).machine().disk();
      switch (dice.between(0, 5)) {
        case 0 -> restart(node, dice.oneOf(List.of(Fault.Disk.INTACT, Fault.Disk.EMPTY)), 0);
        case 1 -> {
          int copy = diskCopies++;
          story.cluster.copyDisks(node.site(), copy);
          later(() -> restart(node, Fault.Disk.OLD, copy));
        }
        case 2 -> {
          story.cluster.setPaused(node, true);
          undoLater(node, () -> story.cluster.setPaused(node, false));
        }
        case 3 -> {
          disk.delayReads((long) dice.scale(1e6, 2e8));
          undoLater(node, () -> disk.delayReads(0));
        }
        case 4 -> undoLater(node, story.delayFrom(node, dice.between(5, 100))::heal);
        default -> undoLater(node, starve(node, dice.oneOf(List.of(Channel.LOG, Channel.LOOKUPS))));
      }
    }

    /** An owner that misses the log but hears questions lags. Returns what ends the fault. */
    private Runnable starve(NodeRef node, Channel channel) {
      var id = story.cluster.node(node).machine().id();
      return story.world.wires().filter((_, to, on, _) -> on == channel && to.equals(id))::heal;
    }

    private void restart(NodeRef node, Fault.Disk disk, int copy) {
      story.cluster.stop(node, dice.chance(0.5));
      undoLater(node, () -> story.cluster.restart(node, disk, copy));
    }

    private void later(Runnable task) {
      story.world.schedule((long) dice.scale(2e7, 2e9), task);
    }

    private void undoLater(NodeRef node, Runnable undo) {
      later(
          () -> {
            undo.run();
            spareOnceReady(node);
          });
    }

    private void spareOnceReady(NodeRef node) {
      story.world.schedule(
          200_000_000,
          () -> {
            if (story.cluster.isReady(node)) {
              struck.remove(node);
            } else {
              spareOnceReady(node);
            }
          });
    }

    /** A site may charge an ID again only once the retention period has passed. */
    private void assertNoIdIsChargedTwice() {
      Map<String, Sent> charges = new HashMap<>();
      int replays = 0;
      for (Sent call : sent) {
        if (call.asked.isAnswered() && call.asked.reply() instanceof Reply.Yes yes) {
          replays += yes.replayed() ? 1 : 0;
          Sent before = yes.replayed() ? null : charges.put(yes.site() + " " + call.id, call);
          if (before != null) {
            long apartMillis =
                (call.atNanos - before.atNanos) / 1_000_000 + call.asked.tookMillis();
            assertThat(apartMillis)
                .as("between two charges of " + call.id)
                .isGreaterThanOrEqualTo(1_000 * RETENTION_SECONDS);
          }
        }
      }
      assertThat(charges).hasSizeGreaterThan(MILLIS / 20);
      assertThat(replays).isGreaterThan(MILLIS / 20);
    }
  }
}
