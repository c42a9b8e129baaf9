package dev.escrow.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.host.Loop;
import dev.escrow.server.config.Address;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Where datagrams go. A peer's name may appear only after this node has started, or move to another
 * machine, and no failure would say so. So every name is looked up again and again.
 */
final class AddressBook {
  /** The JVM remembers answers for longer, so most rounds ask nobody. */
  private static final long ROUND_NANOS = SECONDS.toNanos(2);

  private final Loop loop;
  private final Function<Address, InetSocketAddress> resolver;
  private final Map<Address, InetSocketAddress> found = new ConcurrentHashMap<>();
  private long edition;

  /** The resolver may block. */
  AddressBook(Loop loop, Function<Address, InetSocketAddress> resolver) {
    this.loop = loop;
    this.resolver = resolver;
  }

  /** Takes the place of any earlier list. On the loop. */
  void list(List<Address> peers) {
    lookUp(peers, ++edition);
  }

  /** The last place where it was found, if any. */
  @Nullable InetSocketAddress find(Address peer) {
    return found.get(peer);
  }

  private void lookUp(List<Address> peers, long ofEdition) {
    if (ofEdition == edition) {
      Thread.startVirtualThread(
          () -> {
            peers.forEach(this::lookUp);
            loop.execute(() -> loop.schedule(ROUND_NANOS, () -> lookUp(peers, ofEdition)));
          });
    }
  }

  private void lookUp(Address peer) {
    InetSocketAddress address = resolver.apply(peer);
    if (!address.isUnresolved()) {
      found.put(peer, address);
    }
  }
}
