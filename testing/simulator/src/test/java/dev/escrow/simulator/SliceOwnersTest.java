package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.host.Network.Channel;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.placement.Layered;
import dev.escrow.node.Node;
import dev.escrow.node.config.Ownership;
import dev.escrow.raft.RaftLog;
import dev.escrow.simulator.Story.Asked;
import dev.escrow.store.Store;
import dev.escrow.store.lsm.WorkListener;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.workload.model.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A site of 20 divides its request IDs into six slices, and their owners fail. */
class SliceOwnersTest {
  private static final int NODES = 20;
  private static final int JOBS = 300;
  private static final String SITE = "iad";
  private static final List<Integer> MEMBERS = IntStream.range(0, NODES).boxed().toList();

  /** Its memtables are small, so the first jobs are soon only on the disks. */
  private static final Node.Settings SETTINGS =
      new Node.Settings(
          new Layered(), RaftLog.Settings.DEFAULT, new Store.Settings(128, 1 << 20, 4 << 10, 0));

  private final Story story =
      new Story(_ -> {}, SETTINGS, Topology.DEFAULT_RETENTION_SECONDS, NODES, SITE);
  private final NodeRef leader = story.leader(SITE);
  private final NodeRef front = story.follower(SITE, 1);

  /** The three owners of a slice that neither the leader nor the front owns. */
  private final List<NodeRef> owners =
      Ownership.of(MEMBERS).ownersBySlice().stream()
          .map(nodes -> nodes.stream().map(node -> new NodeRef(0, node)).toList())
          .filter(nodes -> nodes.size() == 3 && !nodes.contains(leader) && !nodes.contains(front))
          .findFirst()
          .orElseThrow();

  SliceOwnersTest() {
    story.buy(SITE, "order", 1_000_000).gets("yes", 100);
    story.cluster.copyDisks(0, 0);
    assertThat(redeemJobs(front)).allMatch(job -> job.answer().equals("yes") && !job.replayed());
  }

  private List<Asked> redeemJobs(NodeRef at) {
    return story.everyMilli(JOBS, job -> story.ask(at, Call.redeem(ACCOUNT, "job-" + job, 1)));
  }

  private void assertAllReplayWithin(long millis, NodeRef at) {
    List<Asked> retries = redeemJobs(at);
    retries.forEach(retry -> retry.gets("yes", millis));
    assertThat(retries).allMatch(Asked::replayed);
  }

  private AtomicInteger countSearchesWithoutFilters() {
    var searches = new AtomicInteger();
    WorkListener listener =
        new WorkListener() {
          @Override
          public void searchedWithoutFilters(int keys) {
            searches.addAndGet(keys);
          }
        };
    MEMBERS.forEach(node -> story.node(new NodeRef(0, node)).reportWorkTo(listener));
    return searches;
  }

  private long lookedUpBy(NodeRef node) {
    return story.node(node).status().counters().getOrDefault("escrow_id_lookups_total", 0L);
  }

  @Test
  void everyFollowerLooksUpSomeIdsAndTheLeaderNoneOfItsOwnCallers() {
    long before = lookedUpBy(leader);

    assertAllReplayWithin(30, leader);

    assertThat(lookedUpBy(leader)).isEqualTo(before);
    assertThat(MEMBERS)
        .filteredOn(node -> node != leader.node())
        .allMatch(node -> lookedUpBy(new NodeRef(0, node)) > 0);
  }

  @Test
  void aFrontsCallsCostTheLeaderNoMessageAboutLookups() {
    var messages = new AtomicInteger();
    story
        .world
        .wires()
        .filter(
            (from, _, on, _) -> {
              if (on == Channel.LOOKUPS && from.number() == leader.node())
                messages.incrementAndGet();
              return false;
            });

    assertAllReplayWithin(30, front);

    assertThat(messages).hasValue(0);
  }

  /** The lookups of both copies come before either is charged, and so find nothing. */
  @Test
  void aCopyThatFollowsItsOriginalAtOnceMakesNoNodeSearchOutsideItsSlice() {
    AtomicInteger searches = countSearchesWithoutFilters();

    List<Asked> copies =
        story.everyMilli(
            JOBS,
            job -> {
              story.ask(front, Call.redeem(ACCOUNT, "twice-" + job, 1));
              return story.ask(front, Call.redeem(ACCOUNT, "twice-" + job, 1));
            });

    assertThat(copies).allMatch(Asked::replayed);
    assertThat(searches).hasValue(0);
  }

  @Test
  void withTwoOwnersOfASliceDeadOrPausedNoCallNeedsARetry() {
    story.cutPower(owners.get(0));
    story.cluster.setPaused(owners.get(1), true);

    assertAllReplayWithin(150, front);
    assertAllReplayWithin(60, leader);
    assertAllReplayWithin(30, front);
  }

  @Test
  void ownersWithAnEmptyAndAnOldDiskHideNoId() {
    story.cutPower(owners.get(0));
    story.cutPower(owners.get(1));
    story
        .world
        .wires()
        .filter(
            (_, to, on, _) ->
                on != Channel.LOOKUPS
                    && owners.subList(0, 2).contains(new NodeRef(0, to.number())));
    story.cluster.restart(owners.get(0), Fault.Disk.EMPTY, 0);
    story.cluster.restart(owners.get(1), Fault.Disk.OLD, 0);
    story.pass(500);

    assertAllReplayWithin(60, front);
    assertAllReplayWithin(60, leader);
  }

  @Test
  void aFrontThatReachesNoOwnerLeavesTheLookupsToTheLeader() {
    story
        .world
        .wires()
        .filter((from, _, on, _) -> on == Channel.LOOKUPS && from.number() == front.node());

    assertAllReplayWithin(80, front);
    assertAllReplayWithin(30, front);
  }

  @Test
  void aLeaderThatReachesNoOwnerServesATrickleFromItsOwnDisk() {
    story.world.wires().filter((_, _, on, _) -> on == Channel.LOOKUPS);
    var _ = redeemJobs(leader);
    story.pass(2_000);
    long before = lookedUpBy(leader);

    for (int job = 0; job < JOBS; job++) {
      Asked retry = story.ask(leader, Call.redeem(ACCOUNT, "job-" + job, 1));
      retry.gets("yes", 200);
      assertThat(retry.replayed()).isTrue();
    }
    assertThat(lookedUpBy(leader) - before).isGreaterThanOrEqualTo(JOBS);
  }

  /** Each would cost a read of every run, at a node that the site's majority may need. */
  @Test
  void aFloodForASliceWithoutOwnersWaitsForItsStandInAndIsNotReadWithoutFilters() {
    AtomicInteger searches = countSearchesWithoutFilters();
    owners.forEach(story::cutPower);

    List<Asked> flood = new ArrayList<>();
    for (int milli = 0; milli < 600; milli++) {
      for (int call = 0; call < 30; call++) {
        flood.add(story.ask(front, Call.redeem(ACCOUNT, story.mintedId(SITE), 1)));
      }
      story.pass(1);
    }

    flood.forEach(call -> call.gets("yes", 700));
    assertThat(searches).hasValueLessThan(300);
  }

  @Test
  void whileAllOwnersOfASliceAreDeadOneNodeStandsInAndThenReturnsToItsOwn() {
    int slice = story.node(owners.getFirst()).status().store().slice().number();
    owners.forEach(story::cutPower);

    for (int round = 0; round < 4; round++) {
      assertAllReplayWithin(300, front);
    }
    assertAllReplayWithin(30, front);
    assertThat(liveKeepersOf(slice)).hasSize(1);

    owners.forEach(owner -> story.cluster.restart(owner, Fault.Disk.INTACT, 0));
    story.pass(2_000);
    assertAllReplayWithin(60, front);
    story.pass(11_000);

    assertThat(liveKeepersOf(slice)).containsExactlyInAnyOrderElementsOf(owners);
  }

  private List<NodeRef> liveKeepersOf(int slice) {
    return MEMBERS.stream()
        .map(node -> new NodeRef(0, node))
        .filter(story.cluster::isReady)
        .filter(node -> story.node(node).status().store().slice().number() == slice)
        .toList();
  }
}
