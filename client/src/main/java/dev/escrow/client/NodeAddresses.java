package dev.escrow.client;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives each node a number of its own, even if several share one name in the client's list. gRPC
 * would stay with a name's first address that accepts a connection, and a frozen node still does.
 *
 * <p>A listed address keeps its position as its number, and a name's further addresses get the
 * numbers after the list. A number keeps its address for as long as the name has it.
 */
final class NodeAddresses {
  /** Looks a host name up. It may block. */
  interface Resolver {
    InetAddress[] resolve(String host) throws UnknownHostException;
  }

  /**
   * @param position where its name is in the client's list
   * @param dialled its {@code host:port}, or null while the name has no address for it
   */
  private record Node(int position, @Nullable String dialled) {}

  private final List<String> listed;
  private final Resolver resolver;
  private final List<Node> nodes = new CopyOnWriteArrayList<>();

  NodeAddresses(List<String> listed, Resolver resolver) {
    this.listed = listed;
    this.resolver = resolver;
    listed.forEach(address -> nodes.add(new Node(nodes.size(), address)));
  }

  /** It never falls. */
  int count() {
    return nodes.size();
  }

  int position(int node) {
    return nodes.get(node).position;
  }

  /** The address as it was listed, which the node's certificate must name. */
  String authority(int node) {
    return listed.get(position(node));
  }

  @Nullable String dialled(int node) {
    return nodes.get(node).dialled;
  }

  /** Looks every name up again. One thread at a time may call it, and it may block. */
  void refresh() {
    for (int position = 0; position < listed.size(); position++) {
      try {
        assign(position, expand(listed.get(position)));
      } catch (UnknownHostException e) {
        // The last addresses stay in use, since a cut may take the name server with it.
      }
    }
  }

  /** A name with one address, or one in each family, is one node, and gRPC dials it by name. */
  private Set<String> expand(String address) throws UnknownHostException {
    URI parsed = URI.create("//" + address);
    Set<InetAddress> found = new HashSet<>(List.of(resolver.resolve(parsed.getHost())));
    if (found.stream().map(Object::getClass).distinct().count() == found.size()) {
      return Set.of(address);
    }
    return found.stream()
        .map(
            ip ->
                ip instanceof Inet6Address ? "[" + ip.getHostAddress() + "]" : ip.getHostAddress())
        .map(host -> host + ":" + parsed.getPort())
        .collect(Collectors.toSet());
  }

  /** Addresses are taken in order, so that clients of a large site choose the same fronts. */
  private void assign(int position, Set<String> addresses) {
    var unassigned = new TreeSet<>(addresses);
    List<Integer> free = new ArrayList<>();
    for (int node = 0; node < nodes.size(); node++) {
      String dialled = dialled(node);
      if (position(node) == position && (dialled == null || !unassigned.remove(dialled))) {
        free.add(node);
      }
    }
    free.forEach(node -> nodes.set(node, new Node(position, unassigned.pollFirst())));
    unassigned.forEach(address -> nodes.add(new Node(position, address)));
  }
}
