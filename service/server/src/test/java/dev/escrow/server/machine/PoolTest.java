package dev.escrow.server.machine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PoolTest {
  @Test
  void anIdleConnectionGivesWayBeforeAnOlderOneThatIsInUse() {
    var pool = new Pool<String>();
    pool.add("busy", "token", 0);
    pool.add("idle", "token", 0);
    pool.weigh("busy", 100);
    pool.add("new", "token", 0);

    assertThat(pool.shed(2, Long.MAX_VALUE)).containsExactly("idle");
  }
}
