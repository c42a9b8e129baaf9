package dev.escrow.store;

import static dev.escrow.store.Rig.key;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import dev.escrow.store.ids.Findings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Lookups while runs of two and three partitions are merged into one of four. */
class LargeMergeTest {
  private static final int FIRST_RUN_IDS = 1_300_000;
  private static final int IDS = 3_500_000;
  private static final int SAMPLED_EVERY = 5000;
  private static final long FILTER_BYTES = IDS;

  private final Rig rig = new Rig(1, new Store.Settings(1 << 20, FILTER_BYTES, 64, 0));
  private final Map<Key, Charge> sample = new HashMap<>();

  private void put(long id, Charge charge) {
    rig.charges().put(key(id), charge);
    if (id % SAMPLED_EVERY == 0) {
      sample.put(key(id), charge);
    }
  }

  /** Each of two windows becomes one run, and the second charges some IDs of the first again. */
  private void fillAGeneration() {
    rig.charges().keepFor(8 * 144);
    for (int id = 0; id < IDS; id++) {
      put(id, new Charge(1, 0, id < FIRST_RUN_IDS ? 0 : 100));
    }
    for (int id = 0; id < FIRST_RUN_IDS; id += 2 * SAMPLED_EVERY) {
      put(id, new Charge(2, 0, 100));
    }
    put(-1, new Charge(1, 0, 142));
    put(-2, new Charge(1, 0, 143));
    rig.settle();
  }

  @Test
  @Tag("long")
  void everyIdIsFoundThroughoutAndLookupsNeedNoMoreReadsThanBefore() {
    fillAGeneration();
    double readsBefore = rig.usage().readsPerNewId();
    put(-3, new Charge(1, 0, 144));
    put(-4, new Charge(1, 0, 145));

    // Each lookup is slow, so that the merge ends a partition while some are under way.
    rig.disk.delayReads(Duration.ofSeconds(1).toNanos());
    List<Findings> found = new ArrayList<>();
    Set<Long> filterSizes = new HashSet<>();
    for (int step = 0; step < 100; step++) {
      rig.store().find(IdKind.MINTED, List.copyOf(sample.keySet()), found::add);
      sample.forEach((key, charge) -> assertThat(rig.charges().get(key)).isEqualTo(charge));
      assertThat(rig.usage().readsPerNewId()).isLessThan(1.1 * readsBefore);
      filterSizes.add(rig.usage().filterBytes());
      rig.world.runFor(Duration.ofMillis(200));
    }
    rig.settle();

    assertThat(found).hasSize(100).allMatch(findings -> findings.charges().equals(sample));
    assertThat(filterSizes).as("one for each partition of the output").hasSizeGreaterThan(4);
    assertThat(filterSizes).allMatch(bytes -> bytes < FILTER_BYTES * 4 / 3);
  }
}
