package dev.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.model.Charge;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Damage may strike a frame's length. The memory that a scrub needs must not follow that length:
 * runs grow to many gigabytes, and a node that runs out of heap meets the same frame at each start.
 */
class DamagedLengthTest {
  private static final int LENGTH_AT = 5;

  @Test
  void aScrubRefusesAWrongLengthWithoutTakingThatMuchMemory() {
    var rig = new Rig(1, new Store.Settings(1 << 20, 1 << 20, 64, Long.MAX_VALUE));
    for (int id = 0; id < 3_000_000; id++) {
      rig.charges().put(Rig.key(id), new Charge(1, 0, 0));
    }
    rig.charges().put(Rig.key(-1), new Charge(1, 0, 1000));
    rig.checkpoint("first", List.of());
    rig.settle(); // The window has ended, so its runs become one.
    rig.checkpoint("saved", List.of());
    String run = rig.disk.list("saved/charges-0-3000000-").getFirst();
    int length = 1 << 25;
    try (var file = rig.disk.open(run)) {
      assertThat(file.size()).isGreaterThan(length);
      file.write(
          LENGTH_AT, ByteBuffer.allocate(4).order(ByteOrder.LITTLE_ENDIAN).putInt(0, length));
    }

    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();
    assertThatThrownBy(() -> rig.store().restore("saved")).isInstanceOf(MalformedException.class);

    assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(length / 2);
  }
}
