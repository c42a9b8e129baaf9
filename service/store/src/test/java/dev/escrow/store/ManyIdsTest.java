package dev.escrow.store;

import static dev.escrow.store.Rig.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.store.ids.Findings;
import dev.escrow.store.ids.MergePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a full retention period of IDs costs in reads, memory and disk. */
class ManyIdsTest {
  private static final int RETENTION_SECONDS = 1152;
  private static final int PER_SECOND = 1000;
  private static final long IDS = (long) RETENTION_SECONDS * PER_SECOND;
  private static final List<Key> STRANGERS = keys(-20_000, 0);

  private static List<Key> keys(long first, long end) {
    return LongStream.range(first, end).mapToObj(Rig::key).toList();
  }

  private static Rig filled(int tableCharges, double filterBitsPerId) {
    var rig =
        new Rig(1, new Store.Settings(tableCharges, (long) (IDS * filterBitsPerId / 8), 64, 0));
    rig.charges().keepFor(RETENTION_SECONDS);
    for (long id = 0; id < IDS; id++) {
      rig.charges().put(key(id), chargeOf(id));
      if (id % PER_SECOND == 0) {
        rig.world.runFor(Duration.ofSeconds(1));
      }
    }
    rig.settle();
    return rig;
  }

  private static Charge chargeOf(long id) {
    return new Charge(1 + id % 5, (int) (id % 12), id / PER_SECOND);
  }

  private static double readsPerStranger(Rig rig) {
    long before = rig.usage().reads();
    assertThat(rig.find(STRANGERS).charges()).isEmpty();
    return (double) (rig.usage().reads() - before) / STRANGERS.size();
  }

  @Test
  @Tag("long")
  void theStoreIsCongestedWhileTooManyChargesWaitForTheDisk() {
    var rig = new Rig(1, new Store.Settings(1 << 20, 1 << 20, 64, 0));
    rig.disk.setCapacity(0);
    long puts = 0;
    while (!rig.store().congested() && puts < 10_000_000) {
      rig.charges().put(key(puts++), new Charge(1, 0, 0));
    }
    assertThat(puts).isBetween(4_000_000L, 5_300_000L);
    rig.settle();
    assertThat(rig.store().congested()).isTrue();

    rig.disk.setCapacity(Long.MAX_VALUE);
    rig.settle();

    assertThat(rig.store().congested()).isFalse();
  }

  @Test
  @Tag("long")
  void readsGrowGraduallyAsMemoryShrinksAndAreWhatTheStoreReports() {
    double[][] mostReadsByBits = {{12, 0.02}, {8, 0.2}, {6, 0.7}, {4, 2.5}};
    for (double[] row : mostReadsByBits) {
      Rig rig = filled(4096, row[0]);
      Store.Usage usage = rig.usage();

      assertThat(usage.filterBytes()).isLessThanOrEqualTo(usage.filterBudgetBytes());
      assertThat(readsPerStranger(rig))
          .isLessThan(row[1])
          .isCloseTo(usage.readsPerNewId(), withinPercentage(30));
    }
  }

  @Test
  @Tag("long")
  void theSizingModelErrsOnTheSafeSide() {
    var sizing = new Sizing(PER_SECOND, RETENTION_SECONDS);
    for (int bits : List.of(6, 8, 10)) {
      double measured = readsPerStranger(filled(4096, bits));

      assertThat(sizing.readsPerId(IDS * bits / 8)).isBetween(measured, 6 * measured);
    }
  }

  @Test
  void theDiskIsForecastToFillOnlyIfTheIdsThatExpireDoNotMakeRoom() {
    Rig rig = filled(4096, 8);
    long generationBytes = rig.usage().diskBytes() / MergePolicy.GENERATIONS;

    Store.Usage tight = rig.store().usage(RETENTION_SECONDS, generationBytes / 2);
    Store.Usage ample = rig.store().usage(RETENTION_SECONDS, 2 * generationBytes);

    assertThat(tight.idsPerSecond()).isCloseTo(PER_SECOND, withinPercentage(10));
    assertThat(tight.secondsUntilDiskFull())
        .isCloseTo(RETENTION_SECONDS / 16.0, withinPercentage(30));
    assertThat(ample.secondsUntilDiskFull()).isInfinite();
  }

  @Test
  void anIdTakesUnderSixteenBytesOfDiskWithItsFilter() {
    Rig rig = filled(4096, 8);

    assertThat(rig.disk.usedBytes()).isLessThan(16 * IDS);
    assertThat(rig.usage().ids()).isEqualTo(IDS);
  }

  @Test
  void anOwnIdsPositionTakesUnderFiveMoreBytesAtTheBusiestSite() {
    var rig = new Rig(1, new Store.Settings(4096, IDS, 64, 0));
    LedgerStorage.Charges own = rig.storage().charges(IdKind.OWN);
    own.keepFor(RETENTION_SECONDS);
    for (long id = 0; id < IDS; id++) {
      Charge plain = chargeOf(id);
      long position = Position.of(5_000 + 16 * id / IDS, 500_000_000 + id);
      own.put(key(id), new Charge(plain.units(), plain.site(), plain.second(), position));
      if (id % PER_SECOND == 0) {
        rig.world.runFor(Duration.ofSeconds(1));
      }
    }
    rig.settle();

    assertThat(rig.disk.usedBytes() - filled(4096, 8).disk.usedBytes()).isBetween(IDS, 5 * IDS);
    assertThat(rig.store().usage(RETENTION_SECONDS, 0).idsPerSecond())
        .isCloseTo(PER_SECOND, withinPercentage(10));
  }

  @Test
  void aReplicaThatIsGivenTheLeadersFindingsReadsNothing() {
    Rig leader = filled(4096, 8);
    Rig follower = filled(1024, 0);
    List<Key> retriesOfEveryAge =
        LongStream.range(0, 1000).mapToObj(i -> key(i * RETENTION_SECONDS)).toList();

    for (List<Key> keys : List.of(retriesOfEveryAge, STRANGERS.subList(0, 500))) {
      Findings findings = leader.find(keys);
      follower.store().prime(IdKind.MINTED, keys, findings);
      keys.forEach(
          key -> assertThat(follower.charges().get(key)).isEqualTo(findings.charges().get(key)));
    }

    assertThat(leader.find(retriesOfEveryAge).charges()).hasSameSizeAs(retriesOfEveryAge);
    assertThat(follower.usage().reads()).isZero();
    assertThat(follower.usage().readsOnLoop()).isZero();
    assertThat(leader.usage().readsOnLoop()).isZero();
  }

  @Test
  void findingsThatAreUsedLateNeverHideANewerCharge() {
    Rig rig = filled(64, 8);
    List<Key> keys = keys(-200, 200);
    rig.store().prime(IdKind.MINTED, keys, rig.find(keys));
    assertThat(rig.charges().get(keys.getFirst())).isNull();

    var newer = new Charge(9, 0, RETENTION_SECONDS);
    keys(-100, 100).forEach(key -> rig.charges().put(key, newer));
    rig.settle();

    for (long id = 199; id >= -200; id--) {
      Charge expected = id >= 100 ? chargeOf(id) : id >= -100 ? newer : null;
      assertThat(rig.charges().get(key(id))).isEqualTo(expected);
    }
  }

  @Test
  void aSmallLookupLeavesTheLoopOnlyToReadTheDisk() {
    Rig rig = filled(4096, 20);
    List<Findings> found = new ArrayList<>();

    rig.store().find(IdKind.MINTED, STRANGERS.subList(0, 4), found::add);
    assertThat(found).hasSize(1);

    rig.store().find(IdKind.MINTED, List.of(key(7)), found::add);
    assertThat(found).hasSize(1);
    rig.settle();
    assertThat(found.getLast().charges()).containsEntry(key(7), chargeOf(7));
    assertThat(rig.usage().readsOnLoop()).isZero();
  }

  @Test
  void aRestoreReadsNoFilterAndTheFiltersFollowInTheBackground() {
    Rig rig = filled(4096, 8);
    rig.checkpoint("saved", List.of());
    rig.losePower();
    rig.restore("saved");

    assertThat(rig.usage().filterBytes()).isZero();
    assertThat(rig.usage().loadingFilters()).isTrue();
    assertThat(rig.charges().get(key(7))).isEqualTo(chargeOf(7));
    rig.settle();
    assertThat(rig.usage().loadingFilters()).isFalse();
    assertThat(readsPerStranger(rig)).isLessThan(0.25);
  }

  @Test
  void replicasWithDifferentSettingsArriveAtTheSameFiles() {
    Rig one = filled(4096, 8);
    Rig other = filled(300, 2);
    one.checkpoint("saved", List.of());
    other.checkpoint("saved", List.of());

    long sharedBytes = 0;
    for (String path : one.disk.list("saved/charges")) {
      if (!other.disk.list(path).isEmpty()) {
        assertThat(other.readFile(path)).isEqualTo(one.readFile(path));
        sharedBytes += one.readFile(path).length;
      }
    }
    assertThat(sharedBytes).isGreaterThan(one.usage().diskBytes() * 99 / 100);
  }
}
