package dev.escrow.node.wire;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.host.Network;
import dev.escrow.host.Network.Channel;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.wire.Packet.Envelope;
import java.util.List;

/**
 * A message between sites, on its hop inside one of them. Its envelope names the two sites.
 *
 * @param farNode the node of the other site that it is for, or that it came from
 * @param channel the one on which it crosses between the sites
 */
@SuppressWarnings("ArrayRecordComponent")
public // Parcels are never compared.
record Parcel(int farNode, Channel channel, byte[] message) {
  /** The most that a datagram grows by in a parcel. */
  public static final int WRAPPING_BYTES = 8;

  /** It is far more than any site sends, and leaves room for the wrapping. */
  public static final int MOST_BYTES = Network.MAX_MESSAGE_BYTES - 64;

  private static final List<Channel> CHANNELS =
      List.of(Channel.SITES, Channel.EXPRESS, Channel.BEACON);

  public byte[] encode(int fromSite, int toSite) {
    Encoder out = new Envelope(Envelope.Kind.PARCEL, fromSite, toSite).encode(new Encoder());
    return out.count(farNode).count(CHANNELS.indexOf(channel)).blob(message).take();
  }

  public static Parcel decode(Decoder in) {
    return new Parcel(
        in.below(Cluster.MAX_NODES_PER_SITE), CHANNELS.get(in.below(CHANNELS.size())), in.blob());
  }
}
