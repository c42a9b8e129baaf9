package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Network.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A site of three with an entry every 4 ms, whose followers take turns. Times are simulated. */
class TurnsTest {
  private static final int GAP_MILLIS = 4;

  private final Site site = new Site(1, 3);
  private final int[] writes = new int[3];
  private final int leader;
  private final int first;
  private final int second;

  TurnsTest() {
    site.settings = RaftLog.Settings.DEFAULT;
    site.entryEveryNanos = GAP_MILLIS * 1_000_000;
    site.appendsInTurns = true;
    site.onWrite = node -> writes[node]++;
    Site.range(0, 3).forEach(node -> site.disk(node).setSyncNanos(400_000));
    site.found().runMillis(1000);
    leader = site.leader();
    first = (leader + 1) % 3;
    second = (leader + 2) % 3;
  }

  /** A moment in each part of both followers' turns, and of a tick. */
  static IntStream moments() {
    return IntStream.of(0, 1, 2, 3, 4, 5, 6, 7, 12, 17, 22);
  }

  @Test
  void eachFollowerIsSentAndSyncsHalfAsOftenAsTheLeader() {
    int[] packets = new int[3];
    site.world
        .wires()
        .filter(
            (_, to, channel, _) -> {
              packets[to.number()] += channel == Channel.LOG ? 1 : 0;
              return false;
            });
    int[] before = writes.clone();
    int entries = site.history.length();

    site.runMillis(1000);

    assertThat(site.history.length() - entries).isEqualTo(250);
    assertThat(writes[leader] - before[leader]).isEqualTo(250);
    for (int follower : site.followers()) {
      assertThat(writes[follower] - before[follower]).isEqualTo(125);
      assertThat(packets[follower]).isBetween(125, 130);
      assertThat(site.tally(leader).count - site.tally(follower).count).isLessThanOrEqualTo(3);
    }
  }

  /** Callers wait for its sync, and nobody waits for its copy of the last two commits. */
  @Test
  void aFollowerWritesItsEntriesBeforeItAppliesTheEarlierOnes() {
    List<Integer> unapplied = new ArrayList<>();
    site.onWrite =
        node -> {
          if (node != leader) {
            unapplied.add(site.history.length() - site.tally(node).count);
          }
        };

    site.runMillis(100);

    assertThat(unapplied).hasSize(25).containsOnly(2);
  }

  @ParameterizedTest
  @MethodSource("moments")
  void aPausedFollowerHoldsUpNoCommitForLong(int millis) {
    site.runMillis(millis);
    site.machine(first).pause();

    assertThat(longestMicrosBetweenCommits(200)).isLessThan(1000 * GAP_MILLIS + 2500);
  }

  @ParameterizedTest
  @MethodSource("moments")
  void norDoesTheLeadersOwnSlowDisk(int millis) {
    site.runMillis(millis);
    site.disk(leader).slowDown(100_000_000);

    assertThat(longestMicrosBetweenCommits(80)).isLessThan(1000 * GAP_MILLIS + 2500);
  }

  @Test
  void turnsPauseWhileOneFollowerIsAlwaysLate() {
    site.disk(first).setSyncNanos(3_000_000);
    site.runMillis(1000);
    int before = writes[second];
    int[] late = {0};

    for (int entry = 0; entry < 1000; entry++) {
      late[0] += microsUntilCommit() > 1000 * GAP_MILLIS + 500 ? 1 : 0;
    }

    assertThat(late[0]).isLessThan(200);
    assertThat(writes[second] - before).isGreaterThan(800);
  }

  @ParameterizedTest
  @MethodSource("moments")
  void bothFollowersSoonApplyTheEndOfAStream(int millis) {
    site.runMillis(millis);
    site.loaded = false;

    site.runMillis(40);

    assertThat(site.tally(first).count).isEqualTo(site.history.length());
    assertThat(site.tally(second).count).isEqualTo(site.history.length());
  }

  @ParameterizedTest
  @MethodSource("moments")
  void aKilledLeaderIsReplacedAtOnceWhicheverFollowerHasItsLastEntry(int millis) {
    site.runMillis(millis);
    long term = site.log(leader).term();

    site.machine(leader).kill();

    assertThat(site.awaitMillis("a leader", () -> site.leader() >= 0)).isLessThan(15);
    assertThat(site.log(site.leader()).term()).isEqualTo(term + 1);
  }

  @ParameterizedTest
  @MethodSource("moments")
  void aHandOverIsAsQuick(int millis) {
    site.runMillis(millis);

    site.handOver(leader, () -> {});

    assertThat(site.awaitMillis("a successor", () -> site.leader() >= 0 && site.leader() != leader))
        .isLessThan(15);
  }

  private long longestMicrosBetweenCommits(long millis) {
    long endNanos = site.world.nanos() + Duration.ofMillis(millis).toNanos();
    long longest = 0;
    while (site.world.nanos() < endNanos) {
      longest = Math.max(longest, microsUntilCommit());
    }
    return longest;
  }

  private long microsUntilCommit() {
    long startNanos = site.world.nanos();
    int length = site.history.length();
    assertThat(site.world.runUntil(() -> site.history.length() > length, Duration.ofSeconds(1)))
        .isTrue();
    return (site.world.nanos() - startNanos) / 1000;
  }
}
