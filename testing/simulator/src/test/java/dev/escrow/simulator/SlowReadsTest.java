package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The leader looks IDs up before they enter the log, and its disk may be slow to answer. */
class SlowReadsTest {
  private static final int JOBS = 2_000;

  /** Without filters, even the lookup of a new ID reads the disk. */
  private static final Store.Settings NO_FILTERS = new Store.Settings(64, 0, 4 << 10, 0);

  private static LoneSite withJobs(int nodes) {
    var site = new LoneSite(1, nodes, NO_FILTERS);
    site.buy(2 * JOBS);
    assertThat(site.redeem(JOBS)).containsOnly(yes(false));
    return site;
  }

  private static Reply yes(boolean replayed) {
    return new Reply.Yes(1, LoneSite.NAME, replayed);
  }

  private static void delayReads(LoneSite site, int node, long millis) {
    site.disk(node).delayReads(Duration.ofMillis(millis).toNanos());
  }

  @Test
  void followersAnswerNoSlowerForTheirOwnSlowReads() {
    LoneSite site = withJobs(3);
    site.members().stream()
        .filter(n -> n != site.leader())
        .forEach(n -> delayReads(site, n, 60_000));

    assertThat(site.redeem(JOBS)).containsOnly(yes(true));
  }

  @Test
  void anIdThatIsChargedWhileItsRetryIsLookedUpCountsOnce() {
    LoneSite site = withJobs(3);
    delayReads(site, site.leader(), 100);

    CompletableFuture<Reply> first = site.send(site.leader(), LoneSite.job(JOBS));
    site.pass(50);
    CompletableFuture<Reply> retry = site.send(site.leader(), LoneSite.job(JOBS));
    site.pass(1000);

    assertThat(List.of(first.join(), retry.join())).containsExactly(yes(false), yes(true));
  }

  /**
   * A lookup takes two rounds of reads. If it and the commit took turns, calls would wait 49 ms.
   */
  @Test
  void theNextLookupRunsWhileTheLastEntryIsCommitted() {
    LoneSite site = withJobs(3);
    delayReads(site, site.leader(), 10);
    site.members().forEach(node -> site.disk(node).slowDown(9_000_000));
    var waitsNanos = new LongSummaryStatistics();
    for (int job = 0; job < 500; job++) {
      long sentNanos = site.world.nanos();
      var _ =
          site.send(site.leader(), LoneSite.job(job))
              .thenRun(() -> waitsNanos.accept(site.world.nanos() - sentNanos));
      site.pass(3);
    }

    assertThat(waitsNanos.getAverage()).isLessThan(45_000_000);
  }

  @Test
  void aLeaderWhoseReadsHangHandsOver() {
    LoneSite site = withJobs(3);
    site.pass(5000);
    int slow = site.leader();
    delayReads(site, slow, 60_000);

    assertThat(site.ask(slow, LoneSite.job(7))).isEqualTo(yes(true));
    assertThat(site.leader()).isNotEqualTo(slow);
  }

  @Test
  void aLeaderWhoseLoopStallsDuringALookupDoesNotBlameItsDisk() {
    LoneSite site = withJobs(3);
    site.pass(5000);
    int leader = site.leader();
    delayReads(site, leader, 20);
    CompletableFuture<Reply> retry = site.send(leader, LoneSite.job(7));
    site.pass(5);
    site.machine(leader).overwork(Duration.ofMillis(600).toNanos());
    site.pass(2000);

    assertThat(retry.join()).isEqualTo(yes(true));
    assertThat(site.leader()).isEqualTo(leader);
  }

  @Test
  void anAttemptWhoseDeadlinePassesDuringTheLookupDoesNotEnterTheLog() {
    LoneSite site = withJobs(1);
    delayReads(site, 0, 3_000);
    CompletableFuture<Reply> attempt = site.send(0, LoneSite.job(JOBS));
    site.pass(100);
    delayReads(site, 0, 0);
    site.pass(4000);

    assertThat(attempt.join()).isInstanceOf(Reply.Problem.class);
    assertThat(site.ask(0, Call.lookup(LoneSite.ACCOUNT, "job-" + JOBS)))
        .isInstanceOfSatisfying(
            Reply.Problem.class, no -> assertThat(no.code()).isEqualTo(Code.NOT_FOUND));
  }
}
