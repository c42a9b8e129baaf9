package dev.escrow.server.peer;

import dev.escrow.host.Network;
import dev.escrow.host.NodeId;
import dev.escrow.node.wire.Packet.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * A fenced site spends until it hears of its fence, so that notice passes even on a connection that
 * either end refuses. The fence is no secret, and only the holder of a listed key is believed.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class FencedPeers {
  private static final int NOTICE_TYPE = Network.Channel.SITES.ordinal();

  private final int ownSite;
  private final Predicate<NodeId> isFenced;
  private final Network.Receiver hearer;

  FencedPeers(int ownSite, Predicate<NodeId> isFenced, Network.Receiver hearer) {
    this.ownSite = ownSite;
    this.isFenced = isFenced;
    this.hearer = hearer;
  }

  boolean contains(NodeId peer) {
    return isFenced.test(peer);
  }

  void tellIfFenced(NodeId peer, Channel socket) {
    if (contains(peer)) {
      ByteBuf notice = socket.alloc().ioBuffer();
      Frames.write(notice, NOTICE_TYPE, Envelope.noticeOfFence(ownSite, peer.site()));
      socket.writeAndFlush(notice);
    }
  }

  /** For a peer that holds its listed key, with a certificate that this node cannot accept. */
  LastFrameReader noticeReader(NodeId peer, int roundTripMillis) {
    byte[] notice = Envelope.noticeOfFence(peer.site(), ownSite);
    return new LastFrameReader(
        roundTripMillis,
        frame -> {
          if (frame.type() == NOTICE_TYPE && Arrays.equals(frame.message(), notice)) {
            hearer.receive(peer, notice);
          }
        });
  }
}
