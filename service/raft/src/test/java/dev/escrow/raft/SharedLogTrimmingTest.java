package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Disk;
import dev.escrow.host.Network.Channel;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.model.ReplicatedLog.Obstacle;
import dev.escrow.raft.snapshot.CheckpointFiles;
import dev.escrow.raft.wal.Files;
import dev.escrow.raft.wire.Wire;
import dev.escrow.world.Wires;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a divided site bounds its log, and mends and replaces the nodes that hold its parts. */
class SharedLogTrimmingTest {
  private static final int PARTS = 3;

  private static Site running(long seed, int size) {
    Site site = new Site(seed, size, PARTS);
    site.entryBytes = 600;
    return site.found();
  }

  private static long trimmedIndex(Site site, int node) {
    return DividedNode.savedIndex(site.disk(node), "");
  }

  private static long savedIndex(Site site, int node, int part) {
    return DividedNode.savedIndex(site.disk(node), DividedNode.folderOf(part));
  }

  @Test
  void idlePartsDoNotHoldTheLogBack() {
    Site site = new Site(1, 3, PARTS);
    site.settings = RaftLog.Settings.DEFAULT.checkpointingEvery(256 << 10);
    site.entryBytes = 600;
    site.idleParts = 0b110;
    site.found();

    for (int second = 0; second < 30; second++) {
      site.runMillis(1_000);
      for (int node : site.founders) {
        assertThat(site.log(node).workings().segments().fileBytes()).isLessThan(3 * (256 << 10));
      }
    }
    assertThat(site.history.length() * 600).isGreaterThan(12 * (256 << 10));
  }

  /** A site that is out of space makes entries only while its log is trimmed. */
  @Test
  void onePartCanWorkThroughNearlyFullDisksWhileTheOthersAreIdle() {
    Site site = new Site(15, 3, PARTS);
    site.settings = new RaftLog.Settings(256 << 10, 32 << 10, 64 << 10, 0);
    site.idleParts = 0b110;
    site.entryBytes = 600;
    site.found();
    site.runMillis(6_000);
    site.loaded = false;
    for (int node : site.founders) {
      site.tally(node).cannotWaitForSpace = true;
      site.disk(node).setCapacity(4 << 20);
      site.tally(node).writeWorkingFile((int) site.disk(node).freeBytes() - (128 << 10));
    }
    int before = site.history.length();

    for (int turn = 0; turn < 4_000; turn++) {
      site.runMillis(5);
      Tally primary = site.tally(site.primary(0));
      site.loaded = primary.log.isTrimmed();
      assertThat(site.founders).noneMatch(node -> site.log(node).shortOfDisk());
    }

    assertThat((site.history.length() - before) * 600).isGreaterThan(1 << 20);
    assertThat(site.tally(site.primary(0)).log.majoritySpace()).isNotEqualTo(DiskSpace.AMPLE);
  }

  @Test
  void aCopyComesFromANodeThatLeadsNothingAtALimitedRate() {
    Site site = new Site(16, 7, PARTS);
    site.stateBytes = 8 << 20;
    site.settings = RaftLog.Settings.DEFAULT.checkpointingEvery(2 << 20);
    site.entryBytes = 600;
    site.found();
    site.runMillis(20_000);
    Set<Integer> leaders = new TreeSet<>(Set.of(site.leader()));
    IntStream.range(0, PARTS).map(site::primary).forEach(leaders::add);
    int node =
        site.followers().stream().filter(it -> !leaders.contains(it)).findFirst().orElseThrow();
    List<Long> chunkNanos = new ArrayList<>();
    site.world
        .wires()
        .filter(
            (from, _, channel, message) -> {
              if (channel == Channel.CATCH_UP && message[0] == 0 && message.length > 1 << 20) {
                assertThat(leaders).doesNotContain(from.number());
                chunkNanos.add(site.world.nanos());
              }
              return false;
            });

    site.wipeAndRestart(node);
    site.awaitRecovery();

    assertThat(chunkNanos).hasSize(8);
    assertThat(chunkNanos.getLast() - chunkNanos.getFirst()).isGreaterThan(7 * 20_000_000L);
  }

  @Test
  void aFullNodeReplacesAPartThatHasShrunkElsewhere() {
    Site site = running(17, 3);
    site.runMillis(2_000);
    int node = site.followers().getFirst();
    site.disk(node).setCapacity(4 << 20);

    site.tally(node, 1).writeWorkingFile((int) site.disk(node).freeBytes() - (10 << 10));
    site.runMillis(20_000);

    assertThat(site.log(node).shortOfDisk()).isTrue();
    site.awaitRecovery();
    assertThat(site.log(node).shortOfDisk()).isFalse();
  }

  @Test
  void anIdleSiteWritesNothing() {
    Site site = running(2, 3);
    site.runMillis(15_000);
    site.loaded = false;
    site.runMillis(2_000);
    long index = site.log(0).progress().appliedIndex();
    List<String> files = site.disk(0).list("");

    site.runMillis(20_000);

    assertThat(site.log(0).progress().appliedIndex()).isEqualTo(index);
    assertThat(site.disk(0).list("")).isEqualTo(files);
  }

  @Test
  void noNodeTrimsWhileAMajorityLacksBothCheckpointsAndFragmentsOfSomePart() {
    Site site = running(3, 5);
    site.runMillis(2_000);
    List<Integer> team = site.tally(0, 1).log.members();
    assertThat(team).containsExactly(0, 1, 3, 4);

    Wires.Fault noFragments = VaultTest.dropParcels(site, _ -> true);
    site.losePower(List.of(3, 4));
    long lostIndex = Math.max(savedIndex(site, 3, 1), savedIndex(site, 4, 1));
    site.runMillis(5_000);

    assertThat(savedIndex(site, 0, 1)).isGreaterThan(lostIndex + 500);
    assertThat(List.of(0, 1, 2)).allMatch(node -> trimmedIndex(site, node) <= lostIndex);
    site.start(List.of(3));
    site.runMillis(5_000);
    assertThat(trimmedIndex(site, 0)).isGreaterThan(lostIndex + 500);

    site.losePower(List.of(3));
    long lostAgainIndex = savedIndex(site, 3, 1);
    noFragments.heal();
    site.runMillis(5_000);
    assertThat(trimmedIndex(site, 0)).isGreaterThan(lostAgainIndex + 500);
    site.checkTrimming(_ -> false);
  }

  @Test
  void everyDiskCanBeEmptiedAsSoonAsTheLastNodeIsReady() {
    Site site = running(4, 3);
    site.runMillis(2_000);
    for (int turn = 0; turn < 12; turn++) {
      int node = turn % 3;
      site.loaded = turn < 6;
      site.wipeAndRestart(node);
      site.awaitMillis("it is ready", () -> site.ready(node));
      for (int part = 0; part < PARTS; part++) {
        assertThat(savedIndex(site, node, part)).isGreaterThan(Position.ORIGIN.index());
      }
      site.checkTrimming(_ -> false);
    }
    site.loaded = true;
    site.awaitRecovery();
  }

  @Test
  void aRestartReplaysTheLogAndCopiesNothing() {
    Site site = running(5, 3);
    site.runMillis(2_000);

    site.losePower(site.founders);
    site.start(site.founders);
    site.awaitRecovery();

    for (int part = 0; part < PARTS; part++) {
      for (int node : site.founders) {
        assertThat(site.tally(node, part).restores).isEqualTo(1);
      }
    }
  }

  @Test
  void aPartThatFallsFarBehindReadsTheDisk() {
    Site site = new Site(6, 3, PARTS);
    site.settings = RaftLog.Settings.DEFAULT;
    site.entryBytes = 30_000;
    site.found();
    int node = site.followers().getFirst();

    site.stall(node, 0, 3_000);
    site.runMillis(2_500);

    assertThat(site.log(node).workings().syncer().congested()).isTrue();
    site.awaitRecovery();
    assertThat(site.tally(node).restores).isEqualTo(1);
  }

  @Test
  void aSiteShrinksThoughTheSurvivorsCheckpointsAreNoMajorityOfItsMembers() {
    Site site = running(7, 11);
    site.runMillis(2_000);

    List<Integer> lost = List.of(3, 4, 5, 9, 10);
    site.losePower(lost);
    site.awaitEntries(10);
    site.handOver(site.leader(), () -> {});
    site.runMillis(1_000);
    Set<Integer> rest = new TreeSet<>(site.founders);
    rest.removeAll(lost);
    site.want(rest);

    site.awaitRecovery();
    site.checkTrimming(_ -> false);
  }

  @Test
  void anIdleSiteReplacesAllItsNodesAndKeepsEveryPart() {
    Site site = running(8, 3);
    site.runMillis(2_000);
    site.loaded = false;

    site.want(Site.range(3, 6));
    site.start(Site.range(3, 6));
    site.awaitMillis(
        "the members are replaced",
        () -> {
          site.checkTrimming(_ -> false);
          return site.leader() >= 0
              && site.log(site.leader()).progress().members().equals(site.wanted());
        });

    site.losePower(Site.range(0, 4));
    site.disk(3).wipe();
    site.machine(3).start();
    site.loaded = true;
    site.awaitRecovery();
  }

  @Test
  void aMemberStaysUntilEveryPartCanDoWithoutIt() {
    Site site = running(9, 4);
    site.founders.forEach(node -> site.tally(node, 2).mayLeave = false);

    site.want(Site.range(0, 3));
    site.runMillis(3_000);

    assertThat(site.log(site.leader()).members()).hasSize(4);
    site.founders.forEach(node -> site.tally(node, 2).mayLeave = true);
    site.awaitRecovery();
  }

  @Test
  void theLastDiskOfASiteHoldsEveryPartWheneverPowerFails() {
    for (int seed = 0; seed < 10; seed++) {
      Site site = running(seed, 3);
      site.disk(0).slowDown(40_000_000);
      site.runMillis(2_000 + 37L * seed);
      site.losePower(site.founders);
      site.disk(0).slowDown(-40_000_000);
      site.disk(1).wipe();
      site.disk(2).wipe();
      site.loaded = false;
      site.start(site.founders);

      site.awaitMillis("all are ready", () -> site.founders.stream().allMatch(site::ready));
      assertThat(site.tally(0).restores).isEqualTo(1);
    }
  }

  @Test
  void aPrimarysCheckpointDoesNotRunAheadOfItsOwnLog() {
    Site site = running(10, 5);
    site.runMillis(15_000);
    int node = site.primary(0);
    site.loaded = false;
    site.runMillis(500);
    int count = site.tally(node).count;
    long saved = savedIndex(site, node, 0);
    List<String> manifests = manifestsOfPartZero(site, node);

    site.world
        .wires()
        .filter(
            (_, to, channel, message) ->
                to.number() == node
                    && channel == Channel.LOG
                    && message[1] == Wire.VERSION
                    && Wire.bringsAppend(Arrays.copyOfRange(message, 1, 3)));
    site.loaded = true;
    site.tally(node).saveNanos = 0;
    site.entryBytes = 6_000;
    site.runMillis(200);

    assertThat(site.tally(node).count).as("applied on notices").isGreaterThan(count + 20);
    assertThat(savedIndex(site, node, 0)).isEqualTo(saved);
    assertThat(manifestsOfPartZero(site, node)).isEqualTo(manifests);
  }

  private static List<String> manifestsOfPartZero(Site site, int node) {
    return site.disk(node).list(DividedNode.folderOf(0)).stream()
        .filter(path -> path.endsWith(CheckpointFiles.MANIFEST))
        .toList();
  }

  @Test
  void aNodeThatHasOnlyTheLogAgainIsNotReady() {
    Site site = new Site(13, 3, PARTS);
    site.settings = RaftLog.Settings.DEFAULT.checkpointingEvery(1 << 20);
    site.entryBytes = 600;
    site.found();
    site.awaitMillis("there is a floor", () -> trimmedIndex(site, 1) > Position.ORIGIN.index());
    site.loaded = false;

    site.saveNanos = 3_000_000_000L;
    site.wipeAndRestart(0);
    site.runMillis(2_000);

    assertThat(site.log(0).ready()).isTrue();
    assertThat(site.tally(0).count).as("replayed").isEqualTo(site.history.length());
    assertThat(site.tally(0).restores).isEqualTo(1);
    assertThat(site.tally(0).log.ready()).isFalse();
    site.awaitMillis("it has saved its parts", () -> site.ready(0));
  }

  /** This is beyond the fault model, since no disk of the site is sound. */
  @Test
  void aPartIsKeptAndExplainedIfAnOperatorGivesUpTheLogBeneathIt() {
    Site site = running(14, 3);
    site.runMillis(3_000);
    site.losePower(site.founders);
    site.disk(1).wipe();
    site.disk(2).wipe();
    site.disk(0).list("log/").forEach(path -> site.disk(0).corrupt(path, 20));
    int ahead =
        IntStream.range(0, PARTS)
            .filter(part -> savedIndex(site, 0, part) > trimmedIndex(site, 0) + 5)
            .findFirst()
            .orElseThrow();
    long saved = savedIndex(site, 0, ahead);

    site.loaded = false;
    site.start(site.founders);
    site.runMillis(15_000);

    assertThat(site.log(0).ready()).isTrue();
    assertThat(site.tally(0, ahead).log.ready()).isFalse();
    assertThat(site.tally(0, ahead).log.obstacle()).contains(new Obstacle.Unled(ahead, true));
    assertThat(savedIndex(site, 0, ahead)).isEqualTo(saved);
  }

  @ParameterizedTest
  @ValueSource(ints = {900, 3_000})
  void aCheckpointOfAnotherHistoryIsReplaced(int millisOfThatHistory) {
    Site other = running(11, 3);
    other.runMillis(millisOfThatHistory);
    Site site = running(12, 3);
    site.runMillis(1_000);
    site.machine(0).losePower();
    String folder = DividedNode.folderOf(1);
    site.disk(0).list(folder).forEach(site.disk(0)::delete);
    for (String path : other.disk(0).list(folder)) {
      try (Disk.File from = other.disk(0).open(path);
          Disk.File to = site.disk(0).open(path)) {
        to.write(0, ByteBuffer.wrap(Files.read(from, 0, from.size())));
      }
    }

    site.machine(0).start();
    site.awaitRecovery();

    assertThat(site.tally(0, 1).restores).isEqualTo(3);
    assertThat(site.tally(0, 1).count).isLessThanOrEqualTo(site.histories.get(1).length());
  }
}
