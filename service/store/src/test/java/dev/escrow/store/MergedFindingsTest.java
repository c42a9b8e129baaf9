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
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Overlapping lookups are merged in any order and cached late, while charges come and expire. */
class MergedFindingsTest {
  private static final int IDS = 1_500;
  private static final long KEPT_SECONDS = 300;

  private record Lookup(List<Key> keys, Findings findings) {}

  @Test
  @Tag("long")
  void everyAnswerIsTheLatestCharge() {
    for (long seed = 1; seed <= 40; seed++) {
      play(seed);
    }
  }

  private static void play(long seed) {
    var random = new SplittableRandom(seed);
    var rig =
        new Rig(seed, new Store.Settings(16 << random.nextInt(4), random.nextInt(4096), 64, 0));
    rig.charges().keepFor(KEPT_SECONDS);
    rig.disk.delayReads(random.nextLong(Duration.ofMillis(20).toNanos()));
    Map<Key, Charge> latest = new HashMap<>();
    List<Lookup> ended = new ArrayList<>();
    long second = 0;
    for (int step = 0; step < 3_000; step++) {
      Key key = key(random.nextInt(IDS));
      switch (random.nextInt(20)) {
        case 0 -> {
          List<Key> keys = random.ints(random.nextInt(200), 0, IDS).mapToObj(Rig::key).toList();
          rig.store().find(IdKind.MINTED, keys, found -> ended.add(new Lookup(keys, found)));
        }
        case 1 -> primeWithTwo(rig, ended, random);
        case 2, 3 -> rig.world.runFor(Duration.ofMillis(random.nextInt(30)));
        case 4 -> {
          second += random.nextInt(10);
          rig.charges().forgetBefore(second - KEPT_SECONDS);
        }
        case 5, 6, 7, 8, 9, 10 -> {
          Charge charge = latest.get(key);
          boolean kept = charge != null && charge.second() >= second - KEPT_SECONDS;
          assertThat(rig.charges().get(key)).as("seed %d", seed).isEqualTo(kept ? charge : null);
        }
        default -> {
          latest.put(key, new Charge(step + 1, 0, second));
          rig.charges().put(key, new Charge(step + 1, 0, second));
        }
      }
    }
    for (int id = 0; id < IDS; id++) {
      Charge charge = latest.get(key(id));
      boolean kept = charge != null && charge.second() >= second - KEPT_SECONDS;
      assertThat(rig.charges().get(key(id))).as("seed %d", seed).isEqualTo(kept ? charge : null);
    }
  }

  private static void primeWithTwo(Rig rig, List<Lookup> ended, SplittableRandom random) {
    if (ended.size() >= 2) {
      Lookup one = ended.remove(random.nextInt(ended.size()));
      Lookup other = ended.remove(random.nextInt(ended.size()));
      List<Key> keys = new ArrayList<>(one.keys);
      keys.addAll(other.keys);
      rig.store().prime(IdKind.MINTED, keys, one.findings.and(List.of(other.findings)));
    }
  }
}
