package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.escrow.raft.replication.Applier;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Random faults under load, watched by {@link History}; then all is mended and must recover. */
@Tag("long")
class RandomFaultsTest {
  static final long FIRST_SEED = Long.getLong("seed", 0);
  static final long SEEDS = Long.getLong("seeds", 300);

  @Test
  void everyPromiseHolds() {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(this::run);
  }

  /** These are applied one at a time, between other events: see {@link Applier}. */
  @Test
  void everyPromiseHoldsWithLargeEntries() {
    LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SEEDS, 10))
        .parallel()
        .forEach(seed -> run(seed, same -> new Storm(same).withEntriesOf(Applier.LARGE_BYTES)));
  }

  @Test
  void everyPromiseHoldsWhileFollowersApplyInBursts() {
    LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SEEDS, 10))
        .parallel()
        .forEach(
            seed -> {
              run(seed, same -> new Storm(same).withBursts());
              run(seed, same -> new MembersStorm(same).withBursts());
              run(seed, same -> new DiskStorm(same).withBursts());
            });
  }

  @Test
  void everyPromiseHoldsWhileFollowersTakeTurns() {
    assumeTrue(partsFor(0) == 1, "only an undivided site takes turns");
    LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SEEDS, 10))
        .parallel()
        .forEach(
            seed -> {
              run(seed, same -> new Storm(same, 0, new int[] {3}).withTurns());
              run(seed, same -> new MembersStorm(same).withTurns());
              run(seed, same -> new DiskStorm(same).withTurns());
              run(seed, same -> new TwinStorm(same).withTurns());
            });
  }

  @Test
  void everyPromiseHoldsOnWorseDisks() {
    LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SEEDS, 3))
        .parallel()
        .forEach(seed -> run(seed, DiskStorm::new));
  }

  @Test
  void everyPromiseHoldsWithFilesThatCopiesSkip() {
    LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SEEDS, 3))
        .parallel()
        .forEach(seed -> run(seed, same -> new DiskStorm(same).withBulkFiles()));
  }

  @Test
  void everyPromiseHoldsWhileNodesStayAway() {
    LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SEEDS, 3))
        .parallel()
        .forEach(seed -> run(seed, AbsenceStorm::new));
  }

  @Test
  void everyPromiseHoldsThroughLargeEditsOfTheMembers() {
    LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SEEDS, 3))
        .parallel()
        .forEach(seed -> run(seed, MembersStorm::new));
  }

  @Test
  void everyPromiseHoldsWhileTwoMachinesRunAsOneNode() {
    LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SEEDS, 3))
        .parallel()
        .forEach(seed -> run(seed, TwinStorm::new));
  }

  @Test
  void everyPromiseHoldsWithTwinsWhileTheMembersChange() {
    LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SEEDS, 6))
        .parallel()
        .forEach(seed -> run(seed, ChangingTwinStorm::new));
  }

  @Test
  void aMajorityCommitsBesideLinksThatStayBroken() {
    LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SEEDS, 6))
        .parallel()
        .forEach(seed -> run(seed, BrokenLinksStorm::new));
  }

  @Test
  void aSeedAlwaysGivesTheSameRun() {
    LongStream.range(0, 10).forEach(seed -> assertThat(run(seed)).isEqualTo(run(seed)));
  }

  int partsFor(long seed) {
    return 1;
  }

  private long run(long seed) {
    return run(seed, Storm::new);
  }

  long run(long seed, Function<Storm.Draw, Storm> storm) {
    try {
      return storm.apply(new Storm.Draw(seed, partsFor(seed))).blow();
    } catch (RuntimeException | AssertionError e) {
      String replay = "./mvnw -pl service/raft -am test -Dseed=" + seed + " -Dseeds=1";
      throw new AssertionError("replay with: " + replay, e);
    }
  }
}
