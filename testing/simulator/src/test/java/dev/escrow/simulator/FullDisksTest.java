package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.bugs.KnownBug;
import dev.escrow.node.Node;
import dev.escrow.raft.RaftLog;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.store.Store;
import dev.escrow.world.MemoryDisk;
import dev.escrow.world.Wires;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sites whose disks fill with request IDs, and that must recover without an operator. */
@Tag("long")
class FullDisksTest {
  private static final int RETENTION_SECONDS = 60;

  /** Under a short period an ID is kept for twice as long, to allow for wrong clocks. */
  private static final long FORGOTTEN_MILLIS = 1000 * (2 * RETENTION_SECONDS + 30);

  private static final long CAPACITY = 1 << 20;
  private static final Store.Settings SMALL_STORE =
      new Store.Settings(1 << 12, 1 << 20, 16 << 10, 0);
  private static final Reply.Yes CHARGED = new Reply.Yes(1, LoneSite.NAME, false);
  private static final Reply.Yes REPLAYED = new Reply.Yes(1, LoneSite.NAME, true);

  private int nextJob;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 6, 76})
  void aFullSiteTurnsNewIdsAwayAnswersTheRestAndRecoversWhileIdle(long seed) {
    LoneSite site = siteWithSmallDisks(seed, LoneSite.range(0, 5));
    int charged = fill(site);

    assertThat(site.ask(0, LoneSite.job(0))).isEqualTo(REPLAYED);
    assertThat(site.ask(0, Call.lookup(LoneSite.ACCOUNT, "job-0"))).isInstanceOf(Reply.Yes.class);
    assertThat(site.ask(0, Call.balance(LoneSite.ACCOUNT)))
        .isInstanceOfSatisfying(
            Reply.Balance.class, balance -> assertThat(balance.redeemed()).isEqualTo(charged));
    assertThat(site.ask(0, Call.purchase(LoneSite.ACCOUNT, "more", 1)))
        .matches(FullDisksTest::blamesTheDisks);
    assertThat(site.alarms(site.leader())).anyMatch(alarm -> alarm.contains("disks"));

    site.pass(FORGOTTEN_MILLIS);
    assertThat(burst(site, 2000)).containsOnly(CHARGED);
    assertThat(site.members()).allMatch(node -> site.alarms(node).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aFullSiteRecoversThoughEveryNodeIsRestartedAgainAndAgain(long seed) {
    LoneSite site = siteWithSmallDisks(seed, LoneSite.range(0, 5));
    fill(site);
    for (int restart = 0; restart < 4; restart++) {
      site.losePower(site.members());
      site.start(site.members());
      site.pass(5000);
      assertThat(site.ask(0, LoneSite.job(0))).isEqualTo(REPLAYED);
    }
    site.pass(FORGOTTEN_MILLIS);
    assertThat(burst(site, 2000)).containsOnly(CHARGED);
  }

  @Test
  void aFullSiteRecoversThoughCallersNeverStop() {
    LoneSite site = siteWithSmallDisks(1, LoneSite.range(0, 5));
    int charged = 0;
    while (site.world.nanos() < 1_000_000 * FORGOTTEN_MILLIS * 2) {
      List<Reply> replies = burst(site, 5000);
      assertThat(replies).allMatch(reply -> reply.equals(CHARGED) || blamesTheDisks(reply));
      charged += (int) replies.stream().filter(CHARGED::equals).count();
    }
    assertThat(charged).as("more IDs than a disk holds").isGreaterThan((int) CAPACITY / 22);
    assertThat(site.members()).allMatch(site::serves);
  }

  @Test
  void aDiskThatIsTooSmallForTheUsualMarginsIsNotFullWhileItIsEmpty() {
    LoneSite site = siteWithSmallDisks(1, List.of());
    site.members().forEach(node -> site.disk(node).setCapacity(CAPACITY / 4));
    site.pass(1000);
    assertThat(burst(site, 100)).containsOnly(CHARGED);
  }

  /** Some of the calls are queued after the log has stopped and before the leader has noticed. */
  @Test
  void noCallWaitsInTheQueueOfALogThatHasStoppedForLackOfSpace() {
    for (int millis = 100; millis < 200; millis += 10) {
      var site = new LoneSite(1, 1, SMALL_STORE);
      site.buy(100);
      site.disk(0).setCapacity(0);
      site.pass(millis);
      assertThat(site.ask(0, LoneSite.job(0))).matches(FullDisksTest::blamesTheDisks);
    }
  }

  @Test
  void theLeadersLargerDiskDoesNotHideThatTheMajoritysAreFull() {
    LoneSite site = siteWithSmallDisks(1, List.of());
    int leader = site.leader();
    site.members().stream()
        .filter(node -> node != leader)
        .forEach(node -> site.disk(node).setCapacity(CAPACITY));
    fill(site);
    site.pass(FORGOTTEN_MILLIS);
    assertThat(burst(site, 2000)).containsOnly(CHARGED);
  }

  @Test
  void aMinorityOfSmallDisksRaisesAlarmsAndTurnsNobodyAwayUntilOneOfThemIsNeeded() {
    LoneSite site = siteWithSmallDisks(1, List.of());
    List<Integer> others = site.members().stream().filter(node -> node != site.leader()).toList();
    int small = others.get(0);
    site.disk(small).setCapacity(CAPACITY);
    assertThat(burst(site, 60_000)).containsOnly(CHARGED);
    assertThat(site.alarms(small)).singleElement().asString().contains("disk");

    MemoryDisk needed = site.disk(others.get(1));
    needed.setCapacity(needed.usedBytes() + CAPACITY);
    site.losePower(others.subList(2, 3));
    fill(site);
  }

  /** See journal/bug-stale-losses.md. It counts for no commit, and its replica stands still. */
  @Test
  void aFollowerThatTakesNoEntriesIsNotReadyUntilItHasRoom() {
    LoneSite site = siteWithSmallDisks(1, List.of());
    int full = (site.leader() + 1) % 5;
    site.disk(full).setCapacity(site.disk(full).usedBytes());
    assertThat(burst(site, 2000)).containsOnly(CHARGED);
    site.pass(2000);
    assertThat(site.members()).filteredOn(node -> !site.isReady(node)).containsExactly(full);

    site.disk(full).setCapacity(1L << 40);
    site.pass(5000);
    assertThat(site.members()).allMatch(site::isReady);
  }

  @Test
  void aStewardThatOtherSitesFillLeavesTheirIdsWithThemUntilItHasRoom() {
    Story story = withAStewardThatFraHasFilled();

    story.cluster.site(0).forEach(node -> node.machine().disk().setCapacity(8 * CAPACITY));
    story.pass(10_000);
    story.redeem("iad", story.ownId(), 10_000_000 - 12 * 5000).gets("yes", 500);
    story.redeem("iad", story.ownId(), 1).gets("insufficient", 500);
  }

  @Test
  void aStewardThatOtherSitesFillRecoversWithoutAnOperator() {
    Story story = withAStewardThatFraHasFilled();

    story.pass(3 * FORGOTTEN_MILLIS);
    story.redeem("iad", story.ownId(), 10_000_000 - 12 * 5000).gets("yes", 500);
    story.redeem("iad", story.ownId(), 1).gets("insufficient", 500);
  }

  @Test
  void aStewardThatCatchesUpWithoutRoomReturnsDuplicatesFromBothEndsOfTheBacklog() {
    Story story = storyOf(3, "iad", "ord", "fra");
    story.cluster.site(0).forEach(node -> node.machine().disk().setCapacity(2 * CAPACITY));
    story.buy("fra", story.mintedId("fra"), 10_000_000).gets("yes", 500);
    story.buy("ord", story.mintedId("ord"), 10_000_000).gets("yes", 500);
    story.redeem("ord", "first", 7).gets("yes", 500);
    for (int second = 0; second < 12; second++) {
      assertThat(spendAtFra(story)).containsOnly("yes");
    }
    story.redeem("fra", "first", 7).gets("yes", 500);
    story.redeem("fra", "last", 9).gets("yes", 500);
    story.redeem("ord", "last", 9).gets("yes", 500);

    story.pass(FORGOTTEN_MILLIS);

    assertThat(story.ask(story.leader("iad"), Call.balance(Story.ACCOUNT)).reply())
        .isInstanceOfSatisfying(
            Reply.Balance.class,
            balance -> assertThat(balance.redeemed()).isEqualTo(12 * 5000 + 7 + 9));
  }

  @Test
  @ExpectedToFail(
      value = "A recount needs all unsettled records at once, so the index evicts none before it",
      withExceptions = KnownBug.class)
  void aFullStewardRecoversWithoutAnOperatorThoughASiteIsFencedMeanwhile() {
    Story story = storyOf(3, "iad", "ord", "fra");
    story.cluster.site(0).forEach(node -> node.machine().disk().setCapacity(2 * CAPACITY));
    story.buy("fra", story.mintedId("fra"), 10_000_000).answer();
    for (int second = 0; second < 12; second++) {
      spendAtFra(story);
    }
    var _ = story.isolate("ord");
    story.pass(3000);
    var leader = requireNonNull(story.cluster.node(story.leader("fra")).running());
    leader.loop().execute(() -> leader.node().orders().fence("ord", false, _ -> {}));

    story.pass(FORGOTTEN_MILLIS);

    Reply balance = story.ask(story.leader("fra"), Call.balance(Story.ACCOUNT)).reply();
    KnownBug.showsIf(balance instanceof Reply.PartialBalance, "the balance stays incomplete");
    assertThat(balance).isInstanceOf(Reply.Balance.class);
  }

  private static Story withAStewardThatFraHasFilled() {
    Story story = storyWithSmallDisks("iad");
    story.buy("fra", story.mintedId("fra"), 10_000_000).gets("yes", 500);
    for (int second = 0; second < 12; second++) {
      assertThat(spendAtFra(story)).containsOnly("yes");
    }
    assertThat(story.redeem("iad", story.ownId(), 1).answer()).isEqualTo("overloaded");
    Story.Asked balance = story.ask(story.leader("iad"), Call.balance(Story.ACCOUNT));
    assertThat(balance.answer()).isEqualTo("yes");
    assertThat(balance.complete()).as("complete, though IDs wait at fra").isFalse();

    return story;
  }

  @Test
  void itsAccountsHaveTheirTotalsTenSecondsAfterTheLoad() {
    Story story = storyWithSmallDisks("iad");
    story.buy("fra", story.mintedId("fra"), 10_000_000).answer();
    story.cluster.site(0).forEach(node -> node.machine().disk().setCapacity(1_800 << 10));
    for (int second = 0; second < 12; second++) {
      spendAtFra(story);
    }
    story.pass(10_000);

    assertThat(story.ask(story.leader("iad"), Call.balance(Story.ACCOUNT)).reply())
        .isInstanceOfSatisfying(
            Reply.PartialBalance.class,
            balance -> {
              Reply.UncheckedTotals totals = balance.totals().orElseThrow();
              assertThat(totals.redeemed()).isEqualTo(12 * 5000);
              assertThat(totals.unchecked()).isPositive();
            });
  }

  @Test
  void itRecoversThoughTheOtherSiteGoesOnForLonger() {
    Story story = storyWithSmallDisks("iad");
    story.buy("fra", story.mintedId("fra"), 10_000_000).answer();
    for (int second = 0; second < 16; second++) {
      spendAtFra(story);
    }
    story.pass(3 * FORGOTTEN_MILLIS);

    assertThat(story.redeem("iad", story.ownId(), 1).answer()).isNotEqualTo("overloaded");
  }

  /** The backlog is several times what the disks hold, so it is taken over several periods. */
  @Test
  void aStewardOfOneNodeRecoversFromTheBacklogOfACut() {
    recoverFromTheBacklogOfACut(1);
  }

  @Test
  void aStewardOfThreeNodesRecoversFromTheBacklogOfACut() {
    recoverFromTheBacklogOfACut(3);
  }

  private static void recoverFromTheBacklogOfACut(int nodes) {
    Story story = storyOf(nodes, "iad", "fra");
    story.cluster.site(0).forEach(node -> node.machine().disk().setCapacity(2 * CAPACITY));
    story.buy("fra", story.mintedId("fra"), 10_000_000).gets("yes", 500);
    assertThat(spendAtFra(story)).containsOnly("yes");
    Wires.Fault cut = story.isolate("fra");
    story.pass(2000);
    for (int second = 1; second < 24; second++) {
      assertThat(spendAtFra(story)).containsOnly("yes");
    }
    cut.heal();
    story.pass(6 * FORGOTTEN_MILLIS);

    story.redeem("iad", story.ownId(), 10_000_000 - 24 * 5000).gets("yes", 500);
    story.redeem("iad", story.ownId(), 1).gets("insufficient", 500);
  }

  /** Other files take the room, and stay. What the nodes' own logs hold is enough to get by. */
  @Test
  void aSiteThatIsJustBelowItsReserveTrimsItsLogAndGoesOn() {
    assertItServesJustBelowItsReserve("fra");
  }

  @Test
  void aStewardThatIsJustBelowItsReserveGoesOnOnceOtherSitesIdsAreOld() {
    assertItServesJustBelowItsReserve("iad");
  }

  private static void assertItServesJustBelowItsReserve(String site) {
    var log = new RaftLog.Settings(1 << 20, 16 << 10, 1 << 20, 0);
    var settings = new Node.Settings(Node.Settings.DEFAULT.placement(), log, SMALL_STORE);
    var story = new Story(_ -> {}, settings, RETENTION_SECONDS, 3, "iad", "fra");
    story.buy("fra", story.mintedId("fra"), 10_000_000).gets("yes", 500);
    for (int second = 0; second < 16; second++) {
      spendAtFra(story);
    }
    story.pass(1000);
    for (var node : story.cluster.site(story.leader(site).site())) {
      MemoryDisk disk = node.machine().disk();
      disk.setCapacity(disk.usedBytes() + log.reserveBytes() * 9 / 10);
    }
    story.pass(3 * FORGOTTEN_MILLIS);

    story.redeem(site, story.ownId(), 1).gets("yes", 500);
  }

  @Test
  void aSiteWhoseIdsFillItsDisksInACutRecoversAPeriodAfterTheHeal() {
    Story story = storyWithSmallDisks("fra");
    story.buy("fra", story.mintedId("fra"), 10_000_000).gets("yes", 500);
    assertThat(spendAtFra(story)).containsOnly("yes");
    Wires.Fault cut = story.isolate("fra");
    story.pass(2000);
    for (int second = 0; second < 10; second++) {
      assertThat(spendAtFra(story)).isSubsetOf("yes", "overloaded");
    }
    assertThat(spendAtFra(story)).containsOnly("overloaded");
    story.pass(FORGOTTEN_MILLIS);
    cut.heal();
    story.pass(1000 * RETENTION_SECONDS + 30_000);
    assertThat(story.alarms("fra")).isEmpty();
    assertThat(spendAtFra(story)).containsOnly("yes");
  }

  @Test
  void aPeriodAfterAFenceTheDisksThatFilledInItsCutAreFree() {
    Story story = storyOf(3, "iad", "ord", "fra");
    story.buy("fra", story.mintedId("fra"), 10_000_000).gets("yes", 500);
    story.pass(3000);
    var _ = story.isolate("iad");
    story.pass(2000);
    for (int second = 0; second < 12; second++) {
      assertThat(spendAtFra(story)).containsOnly("yes");
    }
    story.pass(3 * FORGOTTEN_MILLIS);
    var fra = story.cluster.site(story.leader("fra").site());
    // The disks shrink in steps, so that checkpoints free all that they can.
    var leader = requireNonNull(fra.get(story.leader("fra").node()).running());
    for (long capacity = 8 * CAPACITY;
        leader.node().status().progress().majoritySpace().isBetterThan(DiskSpace.VERY_LOW);
        capacity -= CAPACITY / 8) {
      for (var node : fra) {
        node.machine().disk().setCapacity(capacity);
      }
      story.pass(5000);
    }
    assertThat(leader.node().status().progress().majoritySpace()).isEqualTo(DiskSpace.VERY_LOW);

    leader.loop().execute(() -> leader.node().orders().fence("iad", false, _ -> {}));
    story.pass(30_000);

    story.redeem("ord", story.ownId(), 99_000_000).gets("insufficient", 500);
    story.pass(1000 * RETENTION_SECONDS);
    story.redeem("fra", story.ownId(), 1).gets("yes", 500);
  }

  private static Story storyWithSmallDisks(String site) {
    Story story = storyOf(3, "iad", "fra");
    story
        .cluster
        .site(story.leader(site).site())
        .forEach(node -> node.machine().disk().setCapacity(2 * CAPACITY));
    return story;
  }

  private static Story storyOf(int nodes, String... sites) {
    // A backlog comes in entries of 128 KiB, so the margins must be larger than LoneSite's.
    var log = new RaftLog.Settings(128 << 10, 16 << 10, 256 << 10, 1 << 20);
    var settings = new Node.Settings(Node.Settings.DEFAULT.placement(), log, SMALL_STORE);
    return new Story(_ -> {}, settings, RETENTION_SECONDS, nodes, sites);
  }

  private static List<String> spendAtFra(Story story) {
    List<Story.Asked> asked = new ArrayList<>();
    for (int job = 0; job < 5000; job++) {
      asked.add(story.redeem("fra", story.ownId(), 1));
      story.pass(job % 50 == 0 ? 10 : 0);
    }
    return asked.stream().map(Story.Asked::answer).distinct().toList();
  }

  private static LoneSite siteWithSmallDisks(long seed, List<Integer> small) {
    var site = new LoneSite(seed, 5, SMALL_STORE, RETENTION_SECONDS);
    site.buy(100_000_000);
    small.forEach(node -> site.disk(node).setCapacity(CAPACITY));
    return site;
  }

  /** Redeems until the site has taken no new ID for several bursts, and counts the yeses. */
  private int fill(LoneSite site) {
    int charged = 0;
    for (int fruitless = 0; fruitless < 5; ) {
      List<Reply> replies = burst(site, 5000);
      assertThat(replies.stream().distinct())
          .allMatch(reply -> reply.equals(CHARGED) || blamesTheDisks(reply));
      int yeses = (int) replies.stream().filter(CHARGED::equals).count();
      charged += yeses;
      fruitless = yeses == 0 ? fruitless + 1 : 0;
    }
    return charged;
  }

  private List<Reply> burst(LoneSite site, int jobs) {
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int job = 0; job < jobs; job++) {
      replies.add(site.send(site.leader(), LoneSite.job(nextJob++)));
      site.pass(job % 100 == 0 ? 10 : 0);
    }
    site.pass(2100);
    assertThat(replies).allMatch(CompletableFuture::isDone);
    return replies.stream().map(CompletableFuture::join).toList();
  }

  private static boolean blamesTheDisks(Reply reply) {
    return reply instanceof Reply.Problem problem
        && problem.code() == Code.OVERLOADED
        && problem.detail().contains("disks");
  }
}
