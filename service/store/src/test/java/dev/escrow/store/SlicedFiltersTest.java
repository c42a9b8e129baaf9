package dev.escrow.store;

import static dev.escrow.store.Rig.key;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import dev.escrow.store.ids.Findings;
import dev.escrow.store.lsm.Slice;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A store that keeps the filters of one slice, and takes findings from other replicas. */
class SlicedFiltersTest {
  /** They make one run of six partitions. */
  private static final int IDS = 6_000_000;

  private static final Charge PAID = new Charge(1, 0, 0);
  private static final List<Key> CHARGED = keys(0, IDS, 2_000);
  private static final List<Key> FRESH = keys(IDS, 2 * IDS, 2_000);
  private static final Store.Settings SMALL = new Store.Settings(64, 1 << 20, 64, 0);

  private static List<Key> keys(long from, long to, long step) {
    return LongStream.iterate(from, n -> n < to, n -> n + step).mapToObj(Rig::key).toList();
  }

  private static void assertFindsAll(Rig rig) {
    assertThat(rig.find(CHARGED).charges().keySet()).hasSameSizeAs(CHARGED);
  }

  private static double readsPerFreshId(Rig rig, Slice slice) {
    List<Key> keys = FRESH.stream().filter(slice::contains).toList();
    long before = rig.usage().reads();
    assertThat(rig.find(keys).charges()).isEmpty();
    return (double) (rig.usage().reads() - before) / keys.size();
  }

  @Test
  @Tag("long")
  void onlyTheOwnedSliceIsQuickAndEveryIdIsFoundThroughMergesRestoresAndChangesOfSlice() {
    // Two bits for each ID would rule out half of the fresh ones, were they spent on all.
    var rig = new Rig(1, new Store.Settings(1 << 20, IDS / 4, 64, 0));
    var first = new Slice(0, 6);
    var last = new Slice(5, 6);
    rig.store().keepFiltersOf(first);
    rig.charges().keepFor(8 * 144 * 100);
    LongStream.range(0, IDS).forEach(id -> rig.charges().put(key(id), PAID));
    rig.charges().put(key(-1), new Charge(1, 0, 100));
    rig.charges().put(key(-2), new Charge(1, 0, 200));
    for (int step = 0; step < 100; step++) {
      rig.world.runFor(Duration.ofMillis(10));
      assertFindsAll(rig);
    }
    rig.settle();

    assertThat(rig.usage().filterBytes()).isLessThanOrEqualTo(IDS / 4);
    assertThat(readsPerFreshId(rig, first)).isLessThan(0.1);
    assertThat(readsPerFreshId(rig, last)).isGreaterThanOrEqualTo(1);

    rig.store().keepFiltersOf(last);
    assertThat(rig.store().isCold()).isTrue();
    assertFindsAll(rig);
    rig.settle();
    assertThat(rig.store().isCold()).isFalse();
    assertThat(readsPerFreshId(rig, last)).isLessThan(0.1);

    var half = new Slice(11, 12);
    rig.store().keepFiltersOf(half);
    assertThat(rig.store().isCold()).isFalse();

    rig.checkpoint("saved", List.of());
    rig.restore("saved");
    assertFindsAll(rig);
    rig.settle();
    assertThat(readsPerFreshId(rig, half)).isLessThan(0.1);
    assertThat(readsPerFreshId(rig, first)).isGreaterThanOrEqualTo(1);
    assertFindsAll(rig);
  }

  @Test
  void aWaitingRequestsKeyNeedsNoReadAfterTwoCheckpointsInQuickSuccession() {
    var rig = new Rig(1, new Store.Settings(64, 0, 64, 0));
    List<Key> waiting = List.of(key(-1), key(-2));
    var paidLater = new Charge(7, 0, 0);
    rig.charges().put(key(1), PAID);
    rig.store().prime(IdKind.MINTED, waiting, rig.find(waiting));
    assertThat(rig.charges().get(key(-1))).isNull();
    rig.checkpoint("first", List.of());
    rig.charges().put(key(-2), paidLater);
    rig.checkpoint("second", List.of());

    assertThat(rig.charges().get(key(-1))).isNull();
    assertThat(rig.charges().get(key(-2))).isEqualTo(paidLater);
    assertThat(rig.usage().readsOnLoop()).isZero();
  }

  /** Applies so many entries of one charge each, from the one with this number on. */
  private static void apply(Rig rig, int first, int end) {
    for (int entry = first; entry < end; entry++) {
      rig.store().prime(IdKind.MINTED, List.of(), rig.find(List.of()));
      rig.charges().put(key(entry), PAID);
    }
  }

  @Test
  void aLeaderRecognizesAnOwnerThatLagsALittleButNoneFarBehindAheadOrDiverged() {
    var leader = new Rig(1, SMALL);
    var owner = new Rig(2, SMALL);
    var diverged = new Rig(3, SMALL);
    apply(leader, 0, 300);
    apply(diverged, 1, 301);

    Findings empty = owner.find(CHARGED);
    apply(owner, 0, 290);
    Findings lagging = owner.find(CHARGED);
    apply(owner, 290, 295);
    Findings twoLookups = lagging.and(List.of(owner.find(CHARGED)));
    apply(owner, 295, 301);
    Findings ahead = owner.find(CHARGED);

    assertThat(List.of(empty, lagging, twoLookups, ahead, diverged.find(CHARGED)))
        .filteredOn(findings -> leader.store().recognizes(IdKind.MINTED, findings))
        .containsExactly(lagging, twoLookups);
  }
}
