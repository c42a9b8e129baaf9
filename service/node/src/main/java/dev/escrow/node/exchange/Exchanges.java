package dev.escrow.node.exchange;

import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.raft.model.Cadence;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One process's {@link Exchange}, and its {@link Outlet} for each part. All run on the site's loop.
 */
public final class Exchanges {
  /** Takes a datagram as if it had come straight from that node. */
  public interface Parts {
    void receive(int part, NodeId from, byte[] datagram);
  }

  private final Host host;
  private final int datagramBytes;
  private final Predicate<NodeId> refuses;
  private final Exchange exchange;
  private final List<Outlet> outlets;

  /**
   * @param host its network is the site's share
   */
  public Exchanges(
      Host host, int count, int datagramBytes, Predicate<NodeId> refuses, Parts parts) {
    this.host = host;
    this.datagramBytes = datagramBytes;
    this.refuses = refuses;
    var post = new Post(host);
    exchange = new Exchange(host, count, datagramBytes, post);
    outlets =
        IntStream.range(0, count)
            .mapToObj(
                part ->
                    new Outlet(
                        host, part, post, (from, datagram) -> parts.receive(part, from, datagram)))
            .toList();
  }

  public void start() {
    host.network().listen(Channel.SITES, this::receive);
    host.network().listen(Channel.EXPRESS, this::receive);
  }

  /** Says whether the part may use an exchange at all. For any thread. */
  public void allow(int part, boolean isAllowed) {
    outlets.get(part).allow(isAllowed);
  }

  /**
   * Takes the sequencer's word to a primary on this node.
   *
   * @param hasApplied whether the primary has just applied a record, and sent what that called for
   */
  public void advise(int part, long epoch, int node, Cadence cadence, boolean hasApplied) {
    outlets.get(part).advise(epoch, node, cadence, hasApplied);
  }

  /** Returns false if that datagram of the part must go straight. */
  public boolean take(int part, NodeId to, byte[] datagram) {
    return to.site() != host.self().site()
        && Bundle.CROSSING_BYTES + Bundle.CARRIED_BYTES + datagram.length <= datagramBytes
        && outlets.get(part).take(to, datagram);
  }

  private void receive(NodeId from, byte[] message) {
    boolean isNear = from.site() == host.self().site();
    if (refuses.test(from) || (!isNear && message.length > datagramBytes)) {
      return;
    }
    Bundle bundle;
    try {
      bundle = Bundle.decode(message, outlets.size());
    } catch (MalformedException _) {
      return;
    }
    switch (bundle) {
      case Bundle.Outgoing it when isNear -> exchange.hear(from.number(), it);
      case Bundle.Delivery it when isNear -> outlets.get(it.part()).hear(from.number(), it);
      case Bundle.Hail it when !isNear -> outlets.get(it.part()).hear(from, it);
      case Bundle.Crossing it when !isNear -> exchange.hear(from, it);
      default -> {} // Another site has no say in what passes within this one.
    }
  }
}
