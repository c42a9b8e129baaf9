package dev.escrow.store;

import static dev.escrow.store.Rig.key;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.Key;
import dev.escrow.store.ids.Charges;
import dev.escrow.store.ids.Memtable;
import dev.escrow.store.ids.SSTable;
import dev.escrow.store.lsm.FilterBuilder;
import dev.escrow.store.lsm.Shape;
import dev.escrow.store.lsm.SortedFile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Only the leader looks IDs up, so whichever bit flips in what it keeps for that, a lookup must be
 * right or stop the node.
 */
class FlippedBitsTest {
  private static final String COMPLAINT = "check this machine's memory";

  private final Map<Key, Charge> charges = new LinkedHashMap<>();
  private final Rig rig = new Rig(1, new Store.Settings(4096, 1 << 20, 1024, 0));

  @Test
  void noBitOfATableChangesAnAnswer() throws Exception {
    var table = new Memtable(24);
    for (int i = 0; i < table.capacity(); i++) {
      charges.put(key(i), new Charge(i + 1, i, 10));
      if (i % 3 == 0) {
        table.cache(key(i), new Charge(i + 1, i, 10));
      } else {
        table.put(key(i), new Charge(i + 1, i, 10));
      }
    }
    Runnable rightOrStopped =
        () ->
            charges.forEach(
                (key, charge) -> {
                  try {
                    assertThat(table.get(key)).isEqualTo(charge);
                  } catch (IllegalStateException stop) {
                    assertThat(stop).hasMessageContaining(COMPLAINT);
                  }
                });

    withEachBitFlipped((int[]) field(table, "index"), rightOrStopped);
    withEachBitFlipped(((long[][]) field(table, "pages"))[0], rightOrStopped);
  }

  @Test
  @Tag("long")
  void noBitOfAFilterHidesAnId() {
    SSTable run = runOf(150);

    for (long[][] plane : run.filter().planes()) {
      withEachBitFlipped(plane[0], this::findsEveryCharge);
    }
  }

  @Test
  void noBitOfTheFencesHidesAnId() throws Exception {
    SSTable run = runOf(1_000);

    withEachBitFlipped(((int[][]) field(run, "fences"))[0], this::findsEveryCharge);
  }

  /** It would be written under a good checksum, and copied to other nodes. */
  @Test
  void aFilterIsNotBuiltFromEquationsThatHaveChanged() throws Exception {
    var builder = new FilterBuilder(Shape.of(20));
    IntStream.range(0, 20).forEach(i -> builder.add(key(i).high(), (int) key(i).low()));
    long[] equations = (long[]) field(builder, "equations");
    equations[7] ^= 1 << 9;

    assertThatThrownBy(() -> builder.solve(0)).hasMessageContaining(COMPLAINT);
  }

  private SSTable runOf(int count) {
    for (int i = 0; i < count; i++) {
      charges.put(key(i), new Charge(i + 1, 0, 10));
    }
    charges.forEach(rig.charges()::put);
    rig.checkpoint("saved", List.of());
    rig.restore("saved");
    rig.settle();
    return ((Charges) rig.charges()).runs().getLast();
  }

  private void findsEveryCharge() {
    assertThat(rig.find(List.copyOf(charges.keySet())).charges()).isEqualTo(charges);
  }

  private static void withEachBitFlipped(long[] words, Runnable check) {
    for (int bit = 0; bit < words.length * Long.SIZE; bit++) {
      words[bit / Long.SIZE] ^= 1L << bit;
      check.run();
      words[bit / Long.SIZE] ^= 1L << bit;
    }
  }

  private static void withEachBitFlipped(int[] words, Runnable check) {
    for (int bit = 0; bit < words.length * Integer.SIZE; bit++) {
      words[bit / Integer.SIZE] ^= 1 << bit;
      check.run();
      words[bit / Integer.SIZE] ^= 1 << bit;
    }
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    var field =
        (owner instanceof SSTable ? SortedFile.class : owner.getClass()).getDeclaredField(name);
    field.setAccessible(true);
    return requireNonNull(field.get(owner));
  }
}
