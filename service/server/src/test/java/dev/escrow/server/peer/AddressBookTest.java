package dev.escrow.server.peer;

import static dev.escrow.server.Clusters.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.server.config.Address;
import dev.escrow.server.machine.NettyLoop;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AddressBookTest {
  private static final Address PEER = new Address("fra-0.example", 7100);
  private static final InetSocketAddress FIRST = new InetSocketAddress("192.0.2.1", 7100);
  private static final InetSocketAddress SECOND = new InetSocketAddress("192.0.2.2", 7100);

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  @AutoClose private final NettyLoop loop = new NettyLoop(failures::add);

  @AfterEach
  void nothingHasFailed() {
    assertThat(failures).isEmpty();
  }

  @Test
  void aNameThatComesLateAndThenMovesIsFollowed() {
    var unknown = InetSocketAddress.createUnresolved(PEER.host(), PEER.port());
    var answers = new CopyOnWriteArrayList<>(List.of(unknown, FIRST, SECOND));
    var book =
        new AddressBook(loop, _ -> answers.isEmpty() ? unknown : answers.removeFirst(), _ -> {});

    await(
        "it is found in its second place",
        () -> {
          loop.execute(() -> book.doubt(PEER));
          return isAt(SECOND, book);
        });
  }

  @Test
  void aPeerIsFollowedToItsDatagramsSourceWhileItsNameLagsBehind() {
    var book = new AddressBook(loop, _ -> FIRST, _ -> {});
    await("it is found", () -> isAt(FIRST, book));

    loop.execute(() -> book.heard(PEER, FIRST));
    loop.execute(() -> book.heard(PEER, SECOND));
    loop.execute(() -> book.heard(PEER, new InetSocketAddress("192.0.2.2", 40_000)));

    assertThat(isAt(SECOND, book)).isTrue();
  }

  @Test
  void aPeerBehindANatIsSoughtByItsName() {
    var book = new AddressBook(loop, _ -> FIRST, _ -> {});
    await("it is found", () -> isAt(FIRST, book));

    loop.execute(() -> book.heard(PEER, SECOND));

    assertThat(isAt(FIRST, book)).isTrue();
  }

  @Test
  void aLookupThatHangsHoldsUpNeitherTheLoopNorOtherNamesAndIsNotRepeated() {
    var hanging = new Address("sin-0.example", 7100);
    var answer = new CompletableFuture<InetSocketAddress>();
    var hangs = new AtomicInteger();
    var book =
        new AddressBook(
            loop,
            name -> {
              if (name.equals(PEER)) {
                return FIRST;
              }
              hangs.incrementAndGet();
              return answer.join();
            },
            _ -> {});
    for (int n = 0; n < 100; n++) {
      loop.execute(() -> book.doubt(hanging));
    }

    await("the other is found", () -> isAt(FIRST, book) && hangs.get() > 0);
    assertThat(hangs).hasValue(1);
    answer.complete(SECOND);
  }

  private boolean isAt(InetSocketAddress place, AddressBook book) {
    return loop.call(() -> place.equals(book.find(PEER)));
  }
}
