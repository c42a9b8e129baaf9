package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Network.Channel;
import dev.escrow.raft.model.ReplicatedLog.Obstacle.Emptied;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Wire;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The two nodes of three that have the last entries come back without them. */
class EmptiedMajorityTest {
  private final Site site = Site.running(1, 3);
  private final int stale = site.leader();
  private final List<Integer> current = site.followers();

  @Test
  void theSiteWaitsForTheirDisks() {
    site.attended = false;
    site.machine(stale).kill();
    site.awaitEntries(100);
    current.forEach(node -> site.machine(node).kill());
    var unmounted = site.disk(current.getFirst()).snapshot();
    current.forEach(node -> site.disk(node).wipe());
    site.start(site.founders);

    site.assertStalled();
    site.founders.forEach(
        node -> assertThat(site.log(node).obstacle()).contains(new Emptied(current)));

    site.machine(current.getFirst()).kill();
    site.disk(current.getFirst()).restore(unmounted);
    site.machine(current.getFirst()).start();
    site.awaitRecovery();
  }

  /** It has not heard that it is deposed, and hands its log to the empty nodes. */
  @Test
  void theSiteWaitsForAnEmptiedMajoritysDisksThoughAnEarlierLeaderHasFilledThem() {
    site.attended = false;
    site.machine(stale).pause();
    var cut = site.unplug(Set.of(stale));
    site.awaitEntries(100);
    current.forEach(this::emptyAndRestart);
    cut.heal();
    site.machine(stale).resume();

    site.assertStalled();
    site.runMillis(3000);
    for (int node : current) {
      assertThat(site.tally(node).count).as("entries that it has copied").isPositive();
      assertThat(site.log(node).obstacle()).contains(new Emptied(current));
    }
  }

  @Test
  void anOperatorCanGiveTheDisksUp() {
    site.attended = false;
    site.runMillis(3000);
    current.forEach(this::emptyAndRestart);
    site.assertStalled();

    site.attended = true;
    site.awaitRecovery();
  }

  @Test
  void aNodeThatHasPartlyCaughtUpCountsAsEmptyWhenAnotherIsDeclaredLost() {
    int emptied = current.getFirst();
    int behind = current.getLast();
    site.machine(behind).kill();
    site.awaitEntries(100);
    emptyAndRestart(emptied);
    site.awaitMillis("it has some entries", () -> site.tally(emptied).count > 0);
    site.machine(stale).kill();
    site.machine(behind).start();
    site.runMillis(2000);

    assertThat(site.declareLost(stale)).hasSize(2).allMatch(why -> why.contains("a majority"));
  }

  @Test
  void newcomersAreNotCounted() {
    site.attended = false;
    site.founders.forEach(node -> site.machine(node).kill());
    site.disk(stale).wipe();
    site.want(Site.range(0, 6));
    site.start(site.wanted());

    site.awaitRecovery();
  }

  @Test
  void aFoundingThatWasInterruptedGoesOn() {
    Site fresh = new Site(1, 3);
    var noEntries =
        fresh
            .world
            .wires()
            .filter(
                (from, _, channel, bytes) -> {
                  Message message = channel == Channel.LOG ? Wire.decode(bytes) : null;
                  return message instanceof Message.Append
                      || (message instanceof Message.RequestVote && from.number() != 0);
                });
    fresh.start(fresh.founders);
    fresh.runMillis(2000); // Only the leader has its first entry.
    fresh.founders.forEach(node -> fresh.machine(node).kill());
    noEntries.heal();

    fresh.attended = false;
    fresh.start(fresh.founders);
    fresh.founders.forEach(
        node -> fresh.machine(node).execute(() -> fresh.log(node).allowFounding()));
    fresh.awaitRecovery();
  }

  private void emptyAndRestart(int node) {
    site.machine(node).kill();
    site.disk(node).wipe();
    site.machine(node).start();
  }
}
