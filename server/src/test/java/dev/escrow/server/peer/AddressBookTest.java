package dev.escrow.server.peer;

import static dev.escrow.server.Clusters.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.server.config.Address;
import dev.escrow.server.machine.NettyLoop;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class AddressBookTest {
  private static final Address PEER = new Address("fra-0.example", 7100);

  @Test
  void aNameThatComesLateAndThenMovesIsFollowed() {
    var first = new InetSocketAddress("192.0.2.1", PEER.port());
    var second = new InetSocketAddress("192.0.2.2", PEER.port());
    var unknown = InetSocketAddress.createUnresolved(PEER.host(), PEER.port());
    var answers = new CopyOnWriteArrayList<>(List.of(unknown, first, second));
    List<Throwable> failures = new CopyOnWriteArrayList<>();

    try (var loop = new NettyLoop(failures::add)) {
      var book = new AddressBook(loop, _ -> answers.isEmpty() ? unknown : answers.removeFirst());
      loop.execute(() -> book.list(List.of(PEER)));

      await("it is found in its second place", () -> second.equals(book.find(PEER)));
    }
    assertThat(failures).isEmpty();
  }
}
