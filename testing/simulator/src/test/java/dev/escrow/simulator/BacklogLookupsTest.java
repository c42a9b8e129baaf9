package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.placement.Layered;
import dev.escrow.node.Node;
import dev.escrow.raft.RaftLog;
import dev.escrow.store.Store;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Wires;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A steward whose disks read slowly takes in the IDs that another site charged during a cut. */
class BacklogLookupsTest {
  private static final int JOBS = 40_000;

  /** Small tables are soon written, so lookups need the disk and findings soon grow old. */
  private static final Node.Settings SMALL_TABLES =
      new Node.Settings(
          new Layered(), RaftLog.Settings.DEFAULT, new Store.Settings(256, 1 << 20, 4 << 20, 0));

  private final Story story =
      new Story(_ -> {}, SMALL_TABLES, Topology.DEFAULT_RETENTION_SECONDS, 3, "iad", "ord");
  private final Wires.Fault cut;

  BacklogLookupsTest() {
    story.buy("iad", story.mintedId("iad"), 10 * JOBS).answer();
    story.buy("ord", story.mintedId("ord"), 10 * JOBS).answer();
    story.pass(3000);
    cut = story.isolate("ord");
    for (int job = 0; job < JOBS; job++) {
      story.redeem("ord", "shared-" + job, 1);
      if (job % 10 == 0) {
        story.redeem("iad", "shared-" + job, 1);
        story.pass(1);
      }
    }
    story.pass(1000);
  }

  @Test
  void aCallDoesNotWaitForTheLookupsOfABacklogAndNorDoesItsLeaderHandOver() {
    NodeRef leader = story.leader("iad");
    delayReads(700);
    cut.heal();
    for (int i = 0; i < 100; i++) {
      story.ask(leader, Call.localBalance(Story.ACCOUNT)).gets("yes", 20);
      story.pass(50);
    }
    assertThat(story.leader("iad")).isEqualTo(leader);
    delayReads(0);
    story.pass(2000);
    eachJobIsPaidForOnce();
  }

  /** A lookup takes several rounds of reads. One entry's IDs at a time would need over 2 s. */
  @Test
  void theLookupsOfABacklogOverlap() {
    delayReads(100);
    cut.heal();
    story.pass(2000);
    eachJobIsPaidForOnce();
  }

  /**
   * A job is charged here after the lookup of its ID from the other site has found nothing, and
   * before that ID enters the log beside calls whose own lookup is newer.
   */
  @Test
  void anIdThatIsChargedHereAfterItsLookupInTheBacklogStillCountsOnce() {
    var random = new SplittableRandom(1);
    List<Story.Asked> retries = new ArrayList<>();
    cut.heal();
    for (int millis = 0; millis < 1500; millis++) {
      delayReads(random.nextInt(10) == 0 ? 60 : 2);
      for (int i = 0; i < 20; i++) {
        retries.add(story.redeem("iad", "shared-" + random.nextInt(JOBS), 1));
      }
      story.pass(1);
    }
    assertThat(retries).allMatch(retry -> retry.answer().equals("yes"));
    story.pass(2000);
    eachJobIsPaidForOnce();

    story.cutPower(story.leader("iad"));
    story.pass(3000);
    eachJobIsPaidForOnce();
  }

  private void delayReads(long millis) {
    story.cluster.site(0).forEach(node -> node.machine().disk().delayReads(millis * 1_000_000));
  }

  private void eachJobIsPaidForOnce() {
    Story.Asked read = story.ask(story.leader("iad"), Call.balance(Story.ACCOUNT));
    read.gets("yes", 100);
    assertThat(read.reply())
        .isInstanceOfSatisfying(
            Reply.Balance.class, balance -> assertThat(balance.redeemed()).isEqualTo(JOBS));
  }
}
