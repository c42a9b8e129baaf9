package dev.escrow.store.ids;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.Key;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MemtableTest {
  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  /** A loop that had to touch all of a large table's memory at once would stall. */
  @Test
  void aTableTakesMostOfItsMemoryAsItFills() {
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    var table = new Memtable(1 << 20);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(13L * table.capacity());
  }

  @Test
  void chargesAreFoundAndSortedAcrossPages() {
    long[] keys = new SplittableRandom(1).longs(1 << 15).toArray();
    var table = new Memtable(keys.length);
    for (int i = 0; i < keys.length; i++) {
      table.put(new Key(keys[i], i), new Charge(i + 1, 0, 0));
    }

    Cursor cursor = table.cursor();
    long lastHigh = 0;
    for (int i = 0; i < keys.length; i++) {
      assertThat(table.get(new Key(keys[i], i))).isEqualTo(new Charge(i + 1, 0, 0));
      assertThat(cursor.advance()).isTrue();
      assertThat(cursor.high).isEqualTo(keys[cursor.low]);
      assertThat(Long.compareUnsigned(cursor.high, lastHigh)).isPositive();
      lastHigh = cursor.high;
    }
    assertThat(cursor.advance()).isFalse();
  }
}
