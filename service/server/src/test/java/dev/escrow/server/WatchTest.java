package dev.escrow.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Loop;
import dev.escrow.node.status.NodeStatus;
import dev.escrow.server.ingress.View;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class WatchTest {
  private long nowNanos;

  /** It tells the time, and runs none of its tasks. */
  private final Loop stuck =
      (Loop)
          Proxy.newProxyInstance(
              Loop.class.getClassLoader(), new Class<?>[] {Loop.class}, (_, _, _) -> nowNanos);

  @Test
  void aLoopThatDoesNotRunIsUnreadyAfterASecondAndHungAfterAMinute() {
    NodeStatus status = new ScriptedNode(stuck).status();
    var healthy =
        new View(
            Clusters.of(1),
            "iad",
            "iad-0",
            0,
            View.State.RUNNING,
            true,
            status,
            List.of(status),
            List.of(0),
            List.of(),
            List.of(),
            new TreeMap<>(),
            null,
            60);
    var watch = new Watch(stuck, () -> healthy);
    watch.start();
    assertThat(watch.view().ready()).isTrue();

    nowNanos = SECONDS.toNanos(2);
    assertThat(watch.view().ready()).isFalse();
    assertThat(watch.view().state()).isEqualTo(View.State.STALLED);

    nowNanos = SECONDS.toNanos(61);
    assertThat(watch.view().state()).isEqualTo(View.State.HUNG);
  }
}
