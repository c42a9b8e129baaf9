package dev.escrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.core.Entry;
import dev.escrow.core.Lane;
import dev.escrow.core.Ledger;
import dev.escrow.core.Objections;
import dev.escrow.core.Observer;
import dev.escrow.core.Outbox;
import dev.escrow.core.Topology;
import dev.escrow.core.View;
import dev.escrow.core.placement.Layered;
import dev.escrow.host.NodeId;
import dev.escrow.store.Store;
import dev.escrow.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class LaneSenderTest {
  @Test
  void sendsWhatTheFarSiteTookByAnotherWayAndThenLetGo() {
    var sender = new LaneSender(outboxWithOneRecord(), new Window(Lane.URGENT));
    sender.heard(new Packet.Position(0, 0, 1, 0), OptionalLong.empty(), 1, 1);
    assertThat(sender.hasMore()).isFalse();
    sender.heard(new Packet.Position(0, 0, 0, 0), OptionalLong.empty(), 1, 2);
    assertThat(sender.hasMore()).isTrue();
  }

  /** A site that was away pings the others. */
  private static Outbox outboxWithOneRecord() {
    List<Store> stores = new ArrayList<>();
    new World(1).addMachine(new NodeId(0, 0), host -> stores.add(new Store(host))).start();
    var topology = new Topology(List.of("a", "b"), List.of(0), new int[][] {{2, 9}, {9, 2}}, 60);
    var ledger =
        new Ledger(topology, 0, new Layered(), stores.getFirst().shelf(), new Observer() {});
    ledger.apply(
        new Entry(
            0,
            0,
            View.CONNECTED,
            true,
            Objections.News.NONE,
            null,
            List.of(),
            List.of(),
            List.of()));
    return ledger.streams().outbox(1, Lane.URGENT);
  }
}
