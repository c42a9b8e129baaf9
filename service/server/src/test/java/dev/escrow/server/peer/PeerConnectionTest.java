package dev.escrow.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.NodeId;
import dev.escrow.server.Clusters;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.machine.NettyLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class PeerConnectionTest {
  private static final NodeId SELF = new NodeId(0, 0);
  private static final NodeId PEER = new NodeId(0, 1);

  /** A name is looked up on another thread, which on one core now and then loses a race. */
  @Test
  void aNamedPeerThatHangsUpAtOnceIsAlwaysDialledAgain() throws IOException {
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (var peer = new ServerSocket(0, 0, InetAddress.getByName("localhost"));
        var loop = new NettyLoop(failures::add)) {
      ClusterFile file = withPeerAt(new Address("localhost", peer.getLocalPort()));
      var seals = new Seals(SELF, new PairKeys(SELF, _ -> null), Instant.now());
      var dialer =
          new Dialer(
              file,
              SELF,
              null,
              new AddressBook(loop, Address::resolve, _ -> {}),
              seals,
              new SiteSizes(new NodeId(0, 0)),
              loop,
              new Complaints(),
              (_, _) -> {},
              new FencedPeers(0, 1, _ -> false, (_, _) -> {}));
      var link = new PeerConnection(PEER, /* bulk= */ false, dialer, loop, _ -> {}, () -> {});
      peer.setSoTimeout(1);

      for (int round = 0; round < 1_000; round++) {
        long deadlineNanos = loop.nanos() + 20_000_000_000L;
        do {
          assertThat(deadlineNanos - loop.nanos()).as("time left to dial again").isPositive();
          loop.execute(link::stayConnected);
        } while (!hangsUp(peer));
      }
    }
    assertThat(failures).isEmpty();
  }

  private static boolean hangsUp(ServerSocket peer) throws IOException {
    try {
      peer.accept().close();
      return true;
    } catch (SocketTimeoutException _) {
      return false;
    }
  }

  private static ClusterFile withPeerAt(Address address) {
    ClusterFile usual = Clusters.of(2);
    ClusterFile.Member peer = usual.member(PEER);
    var moved = new ClusterFile.Member(peer.name(), address, peer.http(), peer.grpc());
    var site = new ClusterFile.Site("iad", List.of(usual.member(SELF), moved));
    return new ClusterFile("secret", null, null, null, List.of(site));
  }
}
