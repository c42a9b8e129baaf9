package dev.escrow.raft;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site must not wait for a node that it can safely do without. */
class WaitingForNobodyTest {
  /**
   * The guide says to stop a retired node once another node's status no longer lists it. A site of
   * 20 that replaces a node passes through 21.
   */
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 21})
  void aSiteThatHasReportedANodeGoneDoesNotWaitForItAfterALossOfPower(int size) {
    Site site = Site.running(1, size);
    int leader = site.leader();
    int retired = site.followers().getFirst();
    Set<Integer> rest = new TreeSet<>(site.founders);
    rest.remove(retired);
    rest.forEach(node -> site.disk(node).slowDown(100_000_000));
    site.want(rest);
    site.awaitMillis("it has left", () -> site.log(leader).progress().members().equals(rest));
    site.machine(retired).losePower();

    // Unsynced writes may survive a loss of power, so put back just what was synced.
    for (int node : rest) {
      var synced = site.disk(node).snapshot();
      site.machine(node).losePower();
      site.disk(node).restore(synced);
      site.disk(node).slowDown(-100_000_000);
    }
    site.start(rest);

    site.awaitRecovery();
  }

  /**
   * Three of the five never restarted, so the roll call needs no answer from the dead one. The node
   * with the full disk still answers the leader, which must not keep the roll call waiting.
   */
  @Test
  void aRestartedNodeIsAdmittedBesideALeaderThatCannotCommitWithoutIt() {
    Site site = Site.running(1, 5);
    List<Integer> followers = site.followers();
    int dead = followers.get(0);
    int full = followers.get(1);
    int restarted = followers.get(2);
    site.machine(dead).kill();
    site.disk(full).setCapacity(0);
    site.awaitEntries(100);

    site.machine(restarted).kill();
    site.machine(restarted).start();
    site.runMillis(2000);
    site.declareLost(dead);

    site.awaitEntries(10);
  }

  /**
   * The others may vote only for a log as new as that one, which they can get only from a leader.
   */
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 20})
  void aSiteRestartsThoughItsNewestLogIsOnADiskWithNoByteFree(int size) {
    Site site = Site.running(1, size);
    int leader = site.leader();
    site.loaded = false;
    site.runMillis(100);
    var cut = site.dropping((from, _) -> from == leader);
    site.machine(leader).execute(() -> site.tally(leader).offer(50));
    site.runMillis(100);
    site.losePower(site.founders);
    cut.heal();
    site.disk(leader).setCapacity(0);

    site.start(site.founders);
    site.loaded = true;

    site.awaitEntries(10);
  }
}
