package dev.escrow.server.peer;

import static dev.escrow.node.config.Cluster.MAX_NODES_PER_SITE;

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
  /**
   * Of the receiver's site: how many are listed, how many have joined. Then the sender's site.
   *
   * @param succession 0 if the sender is its position's first holder, and otherwise its place
   */
  record Report(int listed, int joined, int joinedAtSender, int succession) {
    static final int BYTES = 3;
    static final int TAIL_BYTES = 4 * Integer.BYTES;

    Report(int listed, int joined, int joinedAtSender) {
      this(listed, joined, joinedAtSender, 0);
    }

    byte[] encode() {
      byte[] tail = tail();
      return ByteBuffer.allocate(BYTES + tail.length).put(head()).put(tail).array();
    }

    byte[] head() {
      return new byte[] {small(listed), small(joined), small(joinedAtSender)};
    }

    /** The whole figures. It is empty until one of the two sites has passed a position on. */
    byte[] tail() {
      if (succession == 0
          && Math.max(listed, Math.max(joined, joinedAtSender)) <= MAX_NODES_PER_SITE) {
        return new byte[0];
      }
      var out = ByteBuffer.allocate(TAIL_BYTES);
      return out.putInt(listed).putInt(joined).putInt(joinedAtSender).putInt(succession).array();
    }

    private static byte small(int count) {
      return (byte) Math.min(count, Byte.MAX_VALUE);
    }

    static Report read(ByteBuffer in) {
      if (in.remaining() < BYTES) {
        throw new CorruptedFrameException("its report of the sites' sizes is too short");
      }
      return readHead(in).withTail(in);
    }

    static Report readHead(ByteBuffer in) {
      return new Report(in.get(), in.get(), in.get());
    }

    Report withTail(ByteBuffer in) {
      return in.remaining() < TAIL_BYTES
          ? this
          : new Report(in.getInt(), in.getInt(), in.getInt(), in.getInt());
    }
  }

  private final NodeId self;
  private final int ownSite;
  private final Map<Integer, Integer> joinedBySite = new HashMap<>();
  private SiteSize reported = SiteSize.UNKNOWN;

  SiteSizes(NodeId self) {
    this.self = self;
    ownSite = self.site();
  }

  /** See {@link Report#succession}. */
  static int successionOf(NodeId node, ClusterFile file) {
    int place = file.placeOf(node);
    return place == node.number() ? 0 : place;
  }

  /** The most that any peer has said of this node's site. */
  SiteSize reported() {
    return reported;
  }

  Report reportFor(NodeId peer, ClusterFile file) {
    return new Report(
        file.sites().get(peer.site()).nodes().size(),
        joinedAt(peer.site()),
        joinedAt(ownSite),
        successionOf(self, file));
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
