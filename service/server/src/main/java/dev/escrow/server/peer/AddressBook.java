package dev.escrow.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.host.Loop;
import dev.escrow.server.config.Address;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Where the peers are. Names are looked up in the background, so nothing waits for a name server,
 * and a peer keeps its last address while the name server is down. For use on the loop.
 *
 * <p>A name may move to another machine, and name servers' caches lag behind. So a named peer is
 * also followed to wherever its datagrams come from, as in WireGuard. That holds only for a peer
 * whose datagrams once came from its name's address, since any other is behind a NAT.
 */
final class AddressBook {
  private static final long REFRESH_NANOS = SECONDS.toNanos(30);

  /** A name that is in doubt is looked up no more often than this. */
  private static final long RETRY_NANOS = SECONDS.toNanos(1);

  /** A peer that has been followed, and is then silent for this long, is sought by its name. */
  private static final long FOLLOW_NANOS = SECONDS.toNanos(5);

  private static final int LOOKUP_THREADS = 32;

  private static final class Place {
    @Nullable InetSocketAddress named;
    @Nullable InetSocketAddress heard;
    long heardNanos;
    long askedNanos;
    boolean asking;
    boolean numeric;
    boolean sendsDirectly;
  }

  private final Loop loop;
  private final Function<Address, InetSocketAddress> resolver;
  private final Consumer<Address> onFound;
  private final Map<Address, Place> places = new HashMap<>();

  /** A lookup blocks in native code, where a virtual thread would hold its carrier. */
  private final Executor lookups = Executors.newWorkStealingPool(LOOKUP_THREADS);

  /**
   * @param resolver may block
   * @param onFound told when a lookup has given a peer a new address
   */
  AddressBook(Loop loop, Function<Address, InetSocketAddress> resolver, Consumer<Address> onFound) {
    this.loop = loop;
    this.resolver = resolver;
    this.onFound = onFound;
  }

  /** Starts to look these up, so that they are known before they are needed. */
  void list(List<Address> peers) {
    peers.forEach(this::placeOf);
  }

  /** The last place where the peer was found, if any. */
  @Nullable InetSocketAddress find(Address peer) {
    Place place = placeOf(peer);
    lookUpAfter(place.named == null ? RETRY_NANOS : REFRESH_NANOS, peer, place);
    return place.heard != null && loop.nanos() - place.heardNanos < FOLLOW_NANOS
        ? place.heard
        : place.named;
  }

  /** The peer has lost or made a connection, so it may have moved. */
  void doubt(Address peer) {
    lookUpAfter(RETRY_NANOS, peer, placeOf(peer));
  }

  /** Takes the source of a datagram that is known to be the peer's, and to be no replay. */
  void heard(Address peer, InetSocketAddress source) {
    Place place = placeOf(peer);
    if (place.numeric || source.getPort() != peer.port()) {
      return;
    }
    place.sendsDirectly |= source.equals(place.named);
    if (place.sendsDirectly) {
      place.heard = source;
      place.heardNanos = loop.nanos();
    }
  }

  private Place placeOf(Address peer) {
    Place place = places.get(peer);
    if (place == null) {
      place = new Place();
      places.put(peer, place);
      place.numeric = peer.isNumeric();
      place.named = place.numeric ? peer.resolve() : null;
      place.askedNanos = loop.nanos();
      lookUpAfter(0, peer, place);
    }
    return place;
  }

  private void lookUpAfter(long gapNanos, Address peer, Place place) {
    if (place.numeric || place.asking || loop.nanos() - place.askedNanos < gapNanos) {
      return;
    }
    place.asking = true;
    lookups.execute(
        () -> {
          InetSocketAddress answer = resolver.apply(peer);
          loop.execute(() -> take(answer, peer, place));
        });
  }

  private void take(InetSocketAddress answer, Address peer, Place place) {
    place.asking = false;
    place.askedNanos = loop.nanos();
    if (!answer.isUnresolved() && !answer.equals(place.named)) {
      place.named = answer;
      place.heard = null;
      onFound.accept(peer);
    }
  }
}
