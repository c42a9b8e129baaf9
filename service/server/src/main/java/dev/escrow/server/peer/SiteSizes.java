package dev.escrow.server.peer;

import dev.escrow.host.NodeId;
import dev.escrow.server.config.ClusterFile;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * What a node and its peers tell each other of the sizes of their sites, so that a node can find
 * out that its cluster file is stale. Each tells a peer how large it knows the peer's site to be.
 *
 * <p>Nodes that were restored from old images do not know the addresses of their site's newer
 * nodes, and may reach only other sites. So a node also tells other sites how many of its own have
 * joined, and they repeat that to the rest of its site. Nothing is repeated any further, so a false
 * report ends when the nodes that heard it are restarted.
 */
final class SiteSizes {
  /** Of the receiver's site: how many are listed, how many have joined. Then the sender's site. */
  record Report(int listed, int joined, int joinedAtSender) {
    static final int BYTES = 3;

    byte[] encode() {
      return new byte[] {(byte) listed, (byte) joined, (byte) joinedAtSender};
    }

    static Report read(ByteBuffer in) {
      if (in.remaining() < BYTES) {
        throw new CorruptedFrameException("its report of the sites' sizes is too short");
      }
      return new Report(in.get(), in.get(), in.get());
    }
  }

  private final int ownSite;
  private final Map<Integer, Integer> joinedBySite = new HashMap<>();
  private SiteSize reported = SiteSize.UNKNOWN;

  SiteSizes(int ownSite) {
    this.ownSite = ownSite;
  }

  /** The most that any peer has said of this node's site. */
  SiteSize reported() {
    return reported;
  }

  Report reportFor(NodeId peer, ClusterFile file) {
    return new Report(
        file.sites().get(peer.site()).nodes().size(), joinedAt(peer.site()), joinedAt(ownSite));
  }

  /** Returns whether it has news for the nodes of the sender's site. */
  boolean hear(NodeId from, Report report) {
    reported = reported.max(new SiteSize(report.listed(), report.joined()));
    return from.site() != ownSite && noteJoined(from.site(), report.joinedAtSender());
  }

  /** Returns whether that is more than was known. */
  boolean noteJoined(int site, int joined) {
    boolean grew = joined > joinedAt(site);
    if (grew) {
      joinedBySite.put(site, joined);
    }
    return grew;
  }

  private int joinedAt(int site) {
    return joinedBySite.getOrDefault(site, 0);
  }
}
