package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.MintedId;
import dev.escrow.api.Reply;
import dev.escrow.bugs.KnownBug;
import dev.escrow.host.Disk;
import dev.escrow.host.Network.Channel;
import dev.escrow.ledger.dedup.Coverage;
import dev.escrow.node.dedup.HomeNodes;
import dev.escrow.world.Machine;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A lost site's own IDs are only in the steward's index, whose nodes are retired or emptied. */
@Tag("long")
class LastCopiesTest {
  private static final int IAD = 0;
  private static final int ORD = 1;
  private static final int JOBS = 30_000;
  private static final String FILLER = "filler";
  private static final String LACKS = "request IDs are on no running node";

  private @SuppressWarnings("NullAway.Init") Rig rig;

  @ParameterizedTest(name = "fenced first: {0}")
  @ValueSource(booleans = {true, false})
  void replacingEveryNodeLosesNoId(boolean fencedFirst) {
    loseOrd(3, fencedFirst);

    if (fencedFirst) {
      changeTo(6, List.of(3, 4, 5));
    } else {
      // Only one node of three can be retired while a member is out of reach.
      changeTo(4, List.of(1, 2, 3));
      List.of(1, 2).forEach(this::empty);
    }

    knowsEveryJob();
  }

  @ParameterizedTest(name = "fenced first: {0}")
  @ValueSource(booleans = {true, false})
  void emptyingEachDiskOnceTheLastIsReadyLosesNoId(boolean fencedFirst) {
    loseOrd(3, fencedFirst);

    List.of(0, 1, 2).forEach(this::empty);

    knowsEveryJob();
  }

  @ParameterizedTest(name = "fenced first: {0}")
  @ValueSource(booleans = {true, false})
  void retiringAllOwnersOfASliceLosesNoIdAndLeavesTheOthersReady(boolean fencedFirst) {
    loseOrd(9, fencedFirst);

    changeTo(9, List.of(1, 2, 4, 5, 7, 8));

    knowsEveryJob();
  }

  @Test
  void aDeadNodeHoldsUpNeitherItsRemovalNorARestart() {
    loseOrd(6, true);
    rig.machine(IAD, HomeNodes.among(6).getFirst()).kill();
    List<Integer> rest = numbers(6).stream().filter(this::isUp).toList();

    changeTo(6, rest);
    rig.machine(IAD, rest.get(0)).kill();
    rig.pass(3000);
    for (int node : rest.subList(1, rest.size())) {
      rig.machine(IAD, node).kill();
      rig.machine(IAD, node).start();
      rig.pass(10);
      rig.world.runUntil(() -> isReady(node), Duration.ofSeconds(3));
    }

    knowsEveryJob();
  }

  @ParameterizedTest(name = "fenced first: {0}")
  @ValueSource(booleans = {true, false})
  void nodesThatAreDownWithTheOnlyCopiesStayMembersUntilTheyHaveHandedThemOver(
      boolean fencedFirst) {
    loseOrd(9, false);
    if (fencedFirst) {
      fenceOrdOnCrowdedDisks();
    }
    List<Integer> owners = List.of(0, 3, 6);
    List<Integer> rest = List.of(1, 2, 4, 5, 7, 8);
    owners.forEach(node -> rig.machine(IAD, node).kill());
    rig.pass(5000);

    rig.edit(IAD, 9, rest);
    rig.pass(30_000);
    assertThat(members(1)).containsAll(owners);
    assertThat(alarms()).contains("may hold the last copies");

    rig.machine(IAD, 0).start();
    awaitMembers(rest);
    makeRoom();
    knowsEveryJob();
  }

  @Test
  void afterAFenceEveryOwnerOfASliceMayLoseItsDiskAtOnce() {
    loseOrd(9, true);
    emptyASliceAtOnce();

    knowsEveryJob();
  }

  @Test
  void theLogTakesNoneOfThoseIdsFromCrowdedDisksAndSaysSoUntilTheyExpire() {
    loseOrd(9, false);
    fenceOrdOnCrowdedDisks();

    rig.setRetention(16);
    rig.pass(25_000);
    assertThat(alarms()).doesNotContain("request IDs");
  }

  @ParameterizedTest(name = "fenced first: {0}")
  @ValueSource(booleans = {true, false})
  void aRecoveryThatLacksRecordsWaitsWithAnAlarmUntilADiskIsBack(boolean fencedFirst) {
    loseOrd(9, false);
    if (fencedFirst) {
      fenceOrdOnCrowdedDisks();
    }
    List<Machine> owners = IntStream.of(0, 3, 6).mapToObj(n -> rig.machine(IAD, n)).toList();
    owners.forEach(Machine::kill);
    var disk = owners.getFirst().disk().snapshot();
    for (Machine owner : owners) {
      owner.disk().wipe();
      owner.start();
    }
    rig.pass(15_000);
    fenceOrd();

    assertThat(tooMuchOfEveryRange()).contains("unavailable");
    assertThat(alarms()).contains(LACKS);

    owners.getFirst().kill();
    owners.getFirst().disk().restore(disk);
    owners.getFirst().start();
    rig.pass(20_000);
    makeRoom();
    knowsEveryJob();
  }

  @Test
  void thatWaitEndsOnceTheIdsHaveExpired() {
    loseEveryCopyOfASlice();

    rig.setRetention(16);
    rig.pass(25_000);

    assertThat(tooMuchOfEveryRange()).containsOnly("insufficient");
    assertThat(alarms()).doesNotContain(LACKS);
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aRetryIsNotChargedAgainThoughEveryCopyOfItsIdIsGone() {
    loseEveryCopyOfASlice();
    long before = held();

    List<String> answers =
        IntStream.range(0, 20)
            .mapToObj(n -> rig.ask(IAD, rig.leader(IAD), Call.redeem(Story.ACCOUNT, "job-" + n, 1)))
            .toList();

    rig.pass(10_000);

    assertThat(answers).isSubsetOf("yes", "replayed", "unavailable");
    KnownBug.showsUpTo(answers.size(), before - held(), "jobs are charged again");
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void refusalsFollowAFenceThoughTwoNodesOfASliceAreDown() {
    loseOrd(9, false);
    List.of(0, 3).forEach(node -> rig.machine(IAD, node).kill());
    rig.pass(15_000);
    fenceOrd();

    refusesBeforeTheReturnOf(0);
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void refusalsGoOnThoughAllThreeNodesOfASliceHaveJustDied() {
    chargeJobsAtOrd(9);
    holdBackRecords();
    List.of(0, 3, 6).forEach(node -> rig.machine(IAD, node).kill());
    rig.pass(2000);

    refusesBeforeTheReturnOf(0);
  }

  private void refusesBeforeTheReturnOf(int node) {
    List<String> answers = tooMuchOfEveryRange();
    rig.machine(IAD, node).start();
    rig.pass(15_000);

    assertThat(tooMuchOfEveryRange()).containsOnly("insufficient");
    assertThat(answers).isSubsetOf("insufficient", "unavailable");
    KnownBug.showsIf(answers.contains("unavailable"), "refusals wait");
  }

  /** That must happen before the fence, which has the IDs written into the log. */
  private void loseEveryCopyOfASlice() {
    loseOrd(9, false);
    emptyASliceAtOnce();
    fenceOrd();
    assertThat(alarms()).contains(LACKS);
  }

  private void emptyASliceAtOnce() {
    for (int node : List.of(0, 3, 6)) {
      rig.machine(IAD, node).kill();
      rig.machine(IAD, node).disk().wipe();
      rig.machine(IAD, node).start();
    }
    rig.pass(15_000);
  }

  private void loseOrd(int nodes, boolean fence) {
    chargeJobsAtOrd(nodes);
    rig.stopAll(ORD);
    rig.pass(5000);
    if (fence) {
      fenceOrd();
    }
  }

  private void chargeJobsAtOrd(int nodes) {
    rig = new Rig(1, List.of(nodes, 1), "iad", "ord");
    String order = MintedId.mint("ord", rig.world.wallMillis(), rig.world.splitRandom());
    assertThat(rig.ask(ORD, 0, Call.purchase(Story.ACCOUNT, order, 10 * JOBS))).isEqualTo("yes");
    rig.pass(3000);
    for (int job = 0; job < JOBS; job++) {
      rig.send(ORD, 0, Call.redeem(Story.ACCOUNT, "job-" + job, 1));
      rig.pass(job % 100 == 0 ? 2 : 0);
    }
    rig.pass(4000);
    rig.founding = false;
  }

  private void fenceOrd() {
    int leader = rig.leader(IAD);
    var orders = rig.node(IAD, leader).orders();
    rig.machine(IAD, leader).execute(() -> orders.fence("ord", false, _ -> {}));
    rig.pass(8000);
    assertThat(rig.node(IAD, leader).status().fenced()).contains("ord");
  }

  /** The log then takes none of ord's IDs, so the index still has the only copies. */
  private void fenceOrdOnCrowdedDisks() {
    for (Machine machine : rig.site(IAD)) {
      machine.disk().setCapacity(5L << 30);
      try (Disk.File filler = machine.disk().open(FILLER)) {
        filler.write(7L << 29, ByteBuffer.allocate(1));
      }
    }
    fenceOrd();
    assertThat(alarms()).contains("on only three of this site's nodes");
    assertThat(rig.node(IAD, 0).ledger().indexInput().inherited(0)).isEqualTo(Coverage.NONE);
  }

  private void makeRoom() {
    rig.site(IAD).forEach(machine -> machine.disk().list(FILLER).forEach(machine.disk()::delete));
  }

  /** No page of records arrives for 8 s, so that copying takes as long as with many more IDs. */
  private void holdBackRecords() {
    long slowUntil = rig.world.nanos() + Duration.ofSeconds(8).toNanos();
    rig.world
        .wires()
        .filter(
            (_, _, channel, message) ->
                channel == Channel.INDEX && message.length > 2000 && rig.world.nanos() < slowUntil);
  }

  /** Stops the retired nodes as soon as they have left. No node that stays may turn unready. */
  private void changeTo(int listed, List<Integer> goal) {
    List<Integer> before = List.copyOf(members(rig.leader(IAD)));
    List<Integer> retired = before.stream().filter(node -> !goal.contains(node)).toList();
    holdBackRecords();
    rig.edit(IAD, listed, goal);
    goal.stream().filter(node -> !before.contains(node)).forEach(n -> rig.machine(IAD, n).start());
    for (int step = 0; step < 6000 && !members(goal.getFirst()).equals(Set.copyOf(goal)); step++) {
      rig.pass(10);
      assertThat(goal.stream().filter(before::contains)).allMatch(this::isReady);
    }
    assertThat(members(goal.getFirst())).containsExactlyInAnyOrderElementsOf(goal);
    retired.forEach(node -> rig.machine(IAD, node).kill());
  }

  private void awaitMembers(List<Integer> goal) {
    rig.world.runUntil(
        () -> members(goal.getFirst()).equals(Set.copyOf(goal)), Duration.ofSeconds(60));
  }

  private void empty(int node) {
    Machine machine = rig.machine(IAD, node);
    machine.kill();
    machine.disk().wipe();
    machine.start();
    rig.pass(10);
    rig.world.runUntil(() -> isReady(node), Duration.ofSeconds(60));
  }

  private void knowsEveryJob() {
    rig.pass(3000);
    fenceOrd();
    for (int job = 0; job < JOBS; job += 499) {
      assertThat(rig.insist(IAD, Call.redeem(Story.ACCOUNT, "job-" + job, 20 * JOBS)))
          .as("job %d with another amount", job)
          .isEqualTo("id_reused");
    }
    assertThat(alarms()).doesNotContain("request IDs");
  }

  private List<String> tooMuchOfEveryRange() {
    int leader = rig.leader(IAD);
    return IntStream.range(0, 20)
        .mapToObj(n -> rig.ask(IAD, leader, Call.redeem(Story.ACCOUNT, "new-" + n, 20 * JOBS)))
        .toList();
  }

  private long held() {
    List<Reply> replies = rig.send(IAD, rig.leader(IAD), Call.balance(Story.ACCOUNT));
    rig.pass(2500);
    Map<String, Long> held =
        replies.getFirst() instanceof Reply.Balance balance
            ? balance.held()
            : ((Reply.PartialBalance) replies.getFirst()).held();
    return held.getOrDefault("iad", 0L);
  }

  private String alarms() {
    return numbers(rig.site(IAD).size()).stream()
        .filter(this::isUp)
        .map(node -> rig.node(IAD, node).status().alarms())
        .toList()
        .toString();
  }

  private Set<Integer> members(int atNode) {
    return rig.node(IAD, atNode).status().progress().members();
  }

  private boolean isUp(int node) {
    return rig.machine(IAD, node).isUp();
  }

  private boolean isReady(int node) {
    return rig.node(IAD, node).status().ready();
  }

  private static List<Integer> numbers(int count) {
    return IntStream.range(0, count).boxed().toList();
  }
}
