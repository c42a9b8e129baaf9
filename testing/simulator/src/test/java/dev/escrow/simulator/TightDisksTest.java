package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.ledger.model.Lane;
import dev.escrow.node.Node;
import dev.escrow.raft.RaftLog;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.store.Store;
import dev.escrow.world.MemoryDisk;
import dev.escrow.world.Wires;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Promises that must hold while disks are nearly full. */
@Tag("long")
class TightDisksTest {
  private static final int RETENTION_SECONDS = 60;
  private static final long FORGOTTEN_MILLIS = 1000 * (2 * RETENTION_SECONDS + 30);
  private static final long ROOMY = 1L << 40;
  private static final RaftLog.Settings SMALL_LOG =
      new RaftLog.Settings(128 << 10, 16 << 10, 256 << 10, 1 << 20);
  private static final Store.Settings SMALL_STORE =
      new Store.Settings(1 << 12, 1 << 20, 16 << 10, 0);

  /** The two attempts are a second apart, and no site is ever cut off. */
  @Test
  void aRetryAtAnotherSiteCountsOnceThoughTheStewardsDisksStayFull() {
    Story story = storyOf("iad", "ord", "fra");
    story.buy("ord", story.mintedId("ord"), 1000).gets("yes", 500);
    story.buy("fra", story.mintedId("fra"), 1000).gets("yes", 500);
    story.redeem("ord", "job", 5).gets("yes", 500);
    story.pass(500);
    shrinkUntil(story, "iad", DiskSpace.VERY_LOW);
    story.redeem("fra", "job", 5).gets("yes", 500);

    story.pass(1000 * (RETENTION_SECONDS + 5));
    disksOf(story, "iad").forEach(disk -> disk.setCapacity(ROOMY));
    story.pass(20_000);

    assertThat(story.ask(story.leader("iad"), Call.balance(Story.ACCOUNT)).reply())
        .isInstanceOfSatisfying(
            Reply.Balance.class, balance -> assertThat(balance.redeemed()).isEqualTo(5));
  }

  /** It may forget them only once the other sites have shown that they repeat none. */
  @ParameterizedTest
  @EnumSource(names = {"CRITICAL", "EXHAUSTED"})
  void aStewardThatTakesNoMessagesStillForgetsItsIds(DiskSpace level) {
    Story story = withIdsAtTheSteward();
    holdAt(story, "iad", level);

    story.pass(2 * FORGOTTEN_MILLIS);

    story.redeem("iad", story.ownId(), 1).gets("yes", 500);
  }

  /** It can forget nothing until the heal, so until then it spends no space on the others. */
  @Test
  void aStewardThatRunsOutOfSpaceInACutRecoversAfterTheHeal() {
    Story story = storyOf("iad", "ord", "fra");
    story.buy("iad", story.mintedId("iad"), 10_000_000).gets("yes", 500);
    Wires.Fault cut = story.isolate("fra");
    for (int job = 0; job < 120_000; job++) {
      var _ = story.redeem("iad", story.ownId(), 1);
      story.pass(job % 100 == 0 ? 10 : 0);
    }
    story.pass(FORGOTTEN_MILLIS);
    shrinkUntil(story, "iad", DiskSpace.VERY_LOW);
    shrinkForGood(story, DiskSpace.CRITICAL);
    long taken = story.ledger("iad").streams().cursor(1, Lane.URGENT);
    story.pass(5_000);
    assertThat(story.ledger("iad").streams().cursor(1, Lane.URGENT)).isEqualTo(taken);
    shrinkForGood(story, DiskSpace.EXHAUSTED);

    cut.heal();
    story.pass(FORGOTTEN_MILLIS);

    story.redeem("iad", story.ownId(), 1).gets("yes", 500);
  }

  /** It can forget nothing during the cut, and has no room to take at once what then queues up. */
  @Test
  void aFullStewardOutlastsALongCutAndThenForgetsItsIds() {
    Story story = afterABacklogOfAsksAtAFullSteward();

    story.redeem("iad", story.ownId(), 1).gets("yes", 500);
  }

  @Test
  void aFullStewardKeepsItsLeaderAndItsReserveThroughABacklogOfAsks() {
    Story story = afterABacklogOfAsksAtAFullSteward();

    assertThat(disksOf(story, "iad"))
        .allMatch(disk -> disk.freeBytes() >= SMALL_LOG.reserveBytes());
    long entries = story.ledger("iad").entries();
    story.pass(10_000);
    assertThat(story.ledger("iad").entries()).isGreaterThan(entries);

    story.redeem("iad", story.ownId(), 1).gets("yes", 500);
    assertThat(story.ask(story.leader("iad"), Call.balance(Story.ACCOUNT)).complete()).isTrue();
  }

  private static Story afterABacklogOfAsksAtAFullSteward() {
    Story story = withIdsAtTheSteward();
    var cut = story.isolate("fra");
    story.pass(FORGOTTEN_MILLIS);
    holdAt(story, "iad", DiskSpace.EXHAUSTED);
    disksOf(story, "iad").forEach(disk -> disk.setCapacity(disk.totalBytes() - (48 << 10)));
    for (int job = 0; job < 20_000; job++) {
      var _ = story.redeem("ord", story.ownId(), 200);
      story.pass(job % 10 == 0 ? 10 : 0);
    }

    cut.heal();
    story.pass(2 * FORGOTTEN_MILLIS);
    return story;
  }

  /** The steward's disks shrink until no checkpoint brings them back from that level. */
  private static void shrinkForGood(Story story, DiskSpace level) {
    for (int calmSeconds = 0; calmSeconds < 30; story.pass(1000)) {
      calmSeconds++;
      if (levelOf(story, "iad").isBetterThan(level)) {
        calmSeconds = 0;
        disksOf(story, "iad").forEach(disk -> disk.setCapacity(disk.totalBytes() - (32 << 10)));
      }
    }
  }

  private static Story withIdsAtTheSteward() {
    Story story = storyOf("iad", "ord", "fra");
    story.buy("iad", story.mintedId("iad"), 10_000_000).gets("yes", 500);
    for (int job = 0; job < 100_000; job++) {
      var _ = story.redeem("iad", story.ownId(), 1);
      story.pass(job % 50 == 0 ? 10 : 0);
    }
    story.pass(20_000);
    return story;
  }

  /**
   * Nothing expires until a lost site is fenced, so the last of a site's space is kept for that.
   */
  @ParameterizedTest
  @ValueSource(strings = {"fra", "ord"})
  void aFenceFreesDisksThatAreAtTheLastLevel(String orderedAt) {
    Story story = withABacklogAtFra();
    shrinkUntil(story, "fra", DiskSpace.CRITICAL);

    fenceTheSteward(story, orderedAt);
    story.pass(1000 * RETENTION_SECONDS / 2);
    assertThat(story.ledger("ord").topology().roster().isFenced(0)).as("the fence").isTrue();

    story.redeem("ord", story.ownId(), 99_000_000).gets("insufficient", 500);
    story.pass(1000 * RETENTION_SECONDS);
    story.redeem("fra", story.ownId(), 1).gets("yes", 500);
  }

  /** The IDs of the cut expire a retention period after the fence. */
  @ParameterizedTest
  @ValueSource(strings = {"fra", "ord"})
  void aFenceFreesDisksThatHaveNoRoomEvenForRestating(String orderedAt) {
    Story story = withABacklogAtFra();
    shrinkUntil(story, "fra", DiskSpace.EXHAUSTED);

    fenceTheSteward(story, orderedAt);
    story.pass(3 * FORGOTTEN_MILLIS);

    story.redeem("ord", story.ownId(), 99_000_000).gets("insufficient", 500);
    story.redeem("fra", story.ownId(), 1).gets("yes", 500);
  }

  @Test
  void aFenceCompletesSoonThoughAMemberIsFullOfOldIds() {
    Story story = withABacklogAtFra();
    shrinkUntil(story, "fra", DiskSpace.EXHAUSTED);

    fenceTheSteward(story, "fra");
    story.pass(1000 * RETENTION_SECONDS / 2);

    story.redeem("ord", story.ownId(), 99_000_000).gets("insufficient", 500);
  }

  @Test
  void aFenceCompletesSoonThoughAMemberIsFullOfFreshIds() {
    Story story = withAFreshBacklogAtFra();
    holdAt(story, "fra", DiskSpace.EXHAUSTED);

    fenceTheSteward(story, "fra");
    for (int millis = 0; millis < 1000 * RETENTION_SECONDS / 2; millis += 10) {
      story.pass(10);
      assertThat(disksOf(story, "fra"))
          .as("every disk keeps its reserve, %d ms after the fence", millis)
          .allMatch(disk -> disk.freeBytes() >= SMALL_LOG.reserveBytes());
    }

    story.redeem("ord", story.ownId(), 99_000_000).gets("insufficient", 500);
  }

  @Test
  void aFenceCompletesSoonThoughABystanderIsFull() {
    Story story = spendInACutAtFra(storyOf("iad", "ord", "fra", "sin"));
    holdAt(story, "sin", DiskSpace.EXHAUSTED);

    fenceTheSteward(story, "fra");
    story.pass(1000 * RETENTION_SECONDS / 2);

    assertThat(story.ledger("ord").isCounting()).as("some site has yet to restate").isFalse();
  }

  @Test
  void aFenceCompletesSoonThoughTheHeirIsFull() {
    Story story = withAFreshBacklogAtFra();
    holdAt(story, "ord", DiskSpace.EXHAUSTED);

    fenceTheSteward(story, "fra");
    story.pass(1000 * RETENTION_SECONDS / 2);

    story.redeem("fra", story.ownId(), 99_000_000).gets("insufficient", 500);
  }

  @Test
  void aFullHeirHasTheTotalsOfAnAccountThatHasNoOwnIds() {
    Story story = storyOf("iad", "ord", "fra");
    var fra = story.leader("fra");
    story.buy("fra", story.mintedId("fra"), 1000).answer();
    story.ask(fra, Call.purchase("other", story.mintedId("fra"), 1000)).answer();
    story.pass(3000);
    var _ = story.isolate("iad");
    story.pass(2000);
    fenceTheSteward(story, "fra");
    story.pass(10_000);
    shrinkUntil(story, "ord", DiskSpace.VERY_LOW);
    if (!story.ask(fra, Call.balance("other")).complete()) {
      throw new IllegalStateException("incomplete before any ID was waiting");
    }

    story.redeem("fra", "job", 1).answer();

    assertThat(story.ask(fra, Call.balance("other")).complete()).isTrue();
  }

  @Test
  void otherSitesCopiesLeaveAnIdleSiteRoomForItsOwnCallers() {
    Story story = storyOf("iad", "ord", "fra");
    disksOf(story, "fra").forEach(disk -> disk.setCapacity(2 << 20));
    story.buy("ord", story.mintedId("ord"), 10_000_000).answer();
    story.buy("fra", story.mintedId("fra"), 1000).answer();
    if (!story.redeem("fra", story.ownId(), 1).answer().equals("yes")) {
      throw new IllegalStateException("turned away before any copy had come");
    }
    for (int job = 0; job < 60_000; job++) {
      var _ = story.redeem("ord", story.ownId(), 1);
      story.pass(job % 50 == 0 ? 10 : 0);
    }
    story.pass(2000);

    assertThat(story.redeem("fra", story.ownId(), 1).answer()).isEqualTo("yes");
  }

  /** The usual log alone would take more than this disk has beyond its reserve. */
  @Test
  void aStewardOnAVerySmallDiskRecoversFromTheBacklogOfACut() {
    recoverOnAVerySmallDisk(200_000, 200, 240_000);
  }

  /**
   * The IDs reach the disk later than the log does, and in steps that are larger than a margin. The
   * backlog is taken in over several periods.
   */
  @Test
  void aStewardOnAVerySmallDiskRecoversFromABacklogThatIsLargerThanItsRoom() {
    recoverOnAVerySmallDisk(600_000, 400, 600_000);
  }

  private static void recoverOnAVerySmallDisk(int jobs, int jobsPerBurst, long allowedMillis) {
    var story = new Story(_ -> {}, Node.Settings.DEFAULT, 20, 1, "iad", "ord");
    var machine = story.cluster.site(0).getFirst().machine();
    machine.losePower();
    machine.disk().setCapacity(72 << 20);
    machine.start();
    story.pass(10_000);
    story.buy("ord", story.mintedId("ord"), 10_000_000).gets("yes", 500);
    story.pass(3000);
    var cut = story.isolate("iad");
    for (int job = 0; job < jobs; job++) {
      var _ = story.redeem("ord", story.ownId(), 1);
      story.pass(job % jobsPerBurst == 0 ? 10 : 0);
    }

    cut.heal();
    story.pass(allowedMillis);

    story.redeem("iad", story.ownId(), 1).gets("yes", 500);
  }

  private static Story withABacklogAtFra() {
    Story story = withAFreshBacklogAtFra();
    story.pass(3 * FORGOTTEN_MILLIS);
    return story;
  }

  private static Story withAFreshBacklogAtFra() {
    return spendInACutAtFra(storyOf("iad", "ord", "fra"));
  }

  private static Story spendInACutAtFra(Story story) {
    story.buy("fra", story.mintedId("fra"), 10_000_000).gets("yes", 500);
    story.pass(3000);
    var _ = story.isolate("iad");
    story.pass(2000);
    for (int job = 0; job < 60_000; job++) {
      var _ = story.redeem("fra", story.ownId(), 1);
      story.pass(job % 50 == 0 ? 10 : 0);
    }
    return story;
  }

  @Test
  void aHolderWhoseDisksFillInALongCutTurnsNewIdsAwayAndForgetsNone() {
    Story story = withAFreshBacklogAtFra();
    story.redeem("fra", "job", 1).gets("yes", 200);
    story.pass(3 * FORGOTTEN_MILLIS);

    holdAt(story, "fra", DiskSpace.LOW);
    story.pass(3_000);

    story.redeem("fra", story.ownId(), 1).gets("overloaded", 200);
    assertThat(story.redeem("fra", "job", 1).reply()).isEqualTo(new Reply.Yes(1, "fra", true));
  }

  @Test
  void aSecondReaderThatOtherSitesFillRecoversWhenTheirIdsExpire() {
    Story story = storyOf("iad", "ord", "fra");
    disksOf(story, "fra").forEach(disk -> disk.setCapacity(2 << 20));
    story.buy("ord", story.mintedId("ord"), 10_000_000).gets("yes", 500);
    story.buy("fra", story.mintedId("fra"), 1000).gets("yes", 500);
    for (int job = 0; job < 60_000; job++) {
      var _ = story.redeem("ord", story.ownId(), 1);
      story.pass(job % 50 == 0 ? 10 : 0);
    }
    story.pass(12_000);
    assertThat(story.alarms("fra")).anyMatch(alarm -> alarm.contains("duplicate index"));

    story.pass(FORGOTTEN_MILLIS);

    assertThat(story.alarms("fra")).isEmpty();
    story.redeem("fra", story.ownId(), 1).gets("yes", 500);
  }

  private static void fenceTheSteward(Story story, String at) {
    var leader = requireNonNull(story.cluster.node(story.leader(at)).running());
    leader.loop().execute(() -> leader.node().orders().fence("iad", false, _ -> {}));
  }

  /** Otherwise the site would take IDs into that room, and the merge would then fill its disks. */
  @Test
  void theRoomThatAMergeHasYetToTakeDoesNotCountAsFree() {
    var site = new LoneSite(1, 1, SMALL_STORE, RETENTION_SECONDS);
    site.buy(1_000_000);
    MemoryDisk disk = site.disk(0);
    int jobs = 0;
    while (disk.list("store/").stream().noneMatch(path -> putsIn(path) > 120_000)) {
      assertThat(jobs).as("jobs before a large merge").isLessThan(1_000_000);
      for (int end = jobs + 300; jobs < end; jobs++) {
        var _ = site.send(0, LoneSite.job(jobs));
      }
      site.pass(10);
    }
    disk.setCapacity(disk.usedBytes() + (1 << 20));
    site.pass(110);

    assertThat(site.ask(0, LoneSite.job(jobs)))
        .isInstanceOfSatisfying(
            Reply.Problem.class, problem -> assertThat(problem.detail()).contains("disks"));
  }

  private static long putsIn(String path) {
    Matcher run = Pattern.compile("charges-(\\d+)-(\\d+)-").matcher(path);
    return run.find() ? Long.parseLong(run.group(2)) - Long.parseLong(run.group(1)) : 0;
  }

  /** Only one disk of three is ever bad, and the leader has every entry throughout. */
  @Test
  void aNodeThatMadeRoomForACopyIsNotCountedAsADamagedDisk() {
    var site = new LoneSite(1, 3, SMALL_STORE, RETENTION_SECONDS);
    site.feedBytes = 1; // Or dropping the feed would make room enough.
    site.handOutFile();
    site.buy(1_000_000);
    int away = (site.leader() + 1) % 3;
    int rotten = (site.leader() + 2) % 3;
    assertThat(site.redeem(20_000)).allMatch(Reply.Yes.class::isInstance);
    site.losePower(List.of(away));
    site.pass(FORGOTTEN_MILLIS);
    assertThat(site.redeem(20_000)).allMatch(Reply.Yes.class::isInstance);

    MemoryDisk tight = site.disk(away);
    tight.setCapacity(tight.usedBytes() + 150_000);
    site.start(List.of(away));
    boolean madeRoom =
        site.world.runUntil(() -> tight.list("checkpoints/").isEmpty(), Duration.ofSeconds(10));
    assertThat(madeRoom).as("it has deleted its checkpoint").isTrue();
    site.losePower(List.of(rotten));
    site.disk(rotten).list("checkpoints/").stream()
        .filter(path -> path.contains("image"))
        .forEach(site.disk(rotten)::corrupt);
    site.start(List.of(rotten));
    tight.setCapacity(ROOMY);
    site.pass(60_000);

    assertThat(site.members()).allMatch(site::serves);
    assertThat(site.ask(site.leader(), LoneSite.job(0))).isInstanceOf(Reply.Yes.class);
  }

  /** It takes no entries, so it would never learn that its IDs have expired. */
  @Test
  void aNodeBelowItsReserveRejoinsOnceItsSiteHasForgottenTheIdsThatFillIt() {
    var site = new LoneSite(1, 3, SMALL_STORE, RETENTION_SECONDS);
    site.buy(1_000_000);
    int full = (site.leader() + 1) % 3;
    assertThat(site.redeem(20_000)).allMatch(Reply.Yes.class::isInstance);
    site.pass(5_000);
    MemoryDisk disk = site.disk(full);
    long reserveBytes = LoneSite.SMALL_LOG.reserveBytes();
    // At first it frees what it can by itself.
    for (int second = 0; second < 5; second++) {
      disk.setCapacity(disk.usedBytes() + reserveBytes / 2);
      site.pass(1000);
    }
    assertThat(disk.freeBytes()).isLessThan(reserveBytes);
    site.pass(FORGOTTEN_MILLIS);
    assertThat(site.redeem(5_000)).allMatch(Reply.Yes.class::isInstance);
    site.pass(60_000);

    assertThat(disk.freeBytes()).isGreaterThan(reserveBytes);
    assertThat(site.members()).allMatch(site::serves);
  }

  /** The disks shrink in steps, as when other files grow, so checkpoints free all that they can. */
  private static void shrinkUntil(Story story, String site, DiskSpace level) {
    List<MemoryDisk> disks = disksOf(story, site);
    for (MemoryDisk disk : disks) {
      try (var other = disk.open("other")) {
        other.write(0, ByteBuffer.allocate(4 << 20)); // Or the margins would shrink with the disk.
      }
    }
    for (long free = 2 << 20; levelOf(story, site) != level; free -= free / 8) {
      assertThat(free).as("free bytes, above the reserve").isGreaterThan(256 << 10);
      for (MemoryDisk disk : disks) {
        disk.setCapacity(disk.usedBytes() + free);
      }
      story.pass(300);
    }
  }

  /** The next checkpoints would lift the disks by a level, so what they free is taken too. */
  private static void holdAt(Story story, String site, DiskSpace level) {
    shrinkUntil(story, site, level);
    // What a checkpoint frees in the last steps takes a few more to be taken.
    for (int step = 0; step < (levelOf(story, site).isBetterThan(level) ? 110 : 100); step++) {
      if (levelOf(story, site).isBetterThan(level)) {
        disksOf(story, site).forEach(disk -> disk.setCapacity(disk.totalBytes() - (16 << 10)));
      }
      story.pass(250);
    }
    assertThat(levelOf(story, site)).isEqualTo(level);
  }

  private static DiskSpace levelOf(Story story, String site) {
    var leader = requireNonNull(story.cluster.node(story.leader(site)).running());
    return leader.node().status().progress().majoritySpace();
  }

  private static List<MemoryDisk> disksOf(Story story, String site) {
    List<MemoryDisk> disks = new ArrayList<>();
    story.cluster.site(story.leader(site).site()).forEach(node -> disks.add(node.machine().disk()));
    return disks;
  }

  private static Story storyOf(String... sites) {
    var settings = new Node.Settings(Node.Settings.DEFAULT.placement(), SMALL_LOG, SMALL_STORE);
    return new Story(_ -> {}, settings, RETENTION_SECONDS, 3, sites);
  }
}
