package dev.escrow.local;

import static dev.escrow.server.config.Address.loopback;

import dev.escrow.host.NodeId;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.ClusterFile.Member;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Ports that stay a cluster's own even while its nodes are down. They lie below those that the
 * system hands to outgoing connections, in blocks that a cluster claims by listening just below the
 * block. The first block has HTTP from 8100, gRPC from 8200 and peers from 8300.
 */
public final class Ports implements Closeable {
  private static final int FIRST = 8100;
  private static final int LAST = 32_000;
  private static final int NODES_PER_BLOCK = 100;
  private static final int BLOCK = 4 * NODES_PER_BLOCK;

  private final List<ServerSocket> claims = new ArrayList<>();

  public Ports(int nodes) throws IOException {
    for (int base = FIRST; claims.size() * NODES_PER_BLOCK < nodes; base += BLOCK) {
      if (base > LAST) {
        close();
        throw new BindException("too few ports are free between " + FIRST + " and " + LAST);
      }
      tryToClaim(base, Math.min(NODES_PER_BLOCK, nodes - claims.size() * NODES_PER_BLOCK));
    }
  }

  public List<ClusterFile.Site> sites(Layout layout) {
    List<NodeId> ids = layout.nodes();
    return layout.describe(id -> member(layout.name(id), ids.indexOf(id)));
  }

  public Member member(String name, int node) {
    int http = claims.get(node / NODES_PER_BLOCK).getLocalPort() + 1 + node % NODES_PER_BLOCK;
    return new Member(
        name,
        loopback(http + 2 * NODES_PER_BLOCK),
        loopback(http),
        loopback(http + NODES_PER_BLOCK));
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket claim : claims) {
      claim.close();
    }
  }

  private void tryToClaim(int base, int nodes) throws IOException {
    ServerSocket claim = null;
    try {
      claim = listen(base - 1);
      for (int port = base; port < base + nodes; port++) {
        listen(port).close();
        listen(port + NODES_PER_BLOCK).close();
        listen(port + 2 * NODES_PER_BLOCK).close();
      }
      claims.add(claim);
    } catch (BindException taken) {
      if (claim != null) {
        claim.close();
      }
    }
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
