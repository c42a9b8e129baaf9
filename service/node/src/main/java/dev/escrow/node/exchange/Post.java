package dev.escrow.node.exchange;

import dev.escrow.base.Encoder;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;

/** Sends {@link Bundle}s: on a connection within the site, and in datagrams between sites. */
final class Post {
  private final Host host;
  private final Encoder out = new Encoder();

  Post(Host host) {
    this.host = host;
  }

  void toNeighbour(int node, Bundle bundle) {
    host.network().send(new NodeId(host.self().site(), node), Channel.SITES, bundle.encode(out));
  }

  void toOtherSite(NodeId node, Bundle bundle) {
    host.network().send(node, Channel.EXPRESS, bundle.encode(out));
  }
}
