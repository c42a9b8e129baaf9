package dev.escrow.node.wan;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.host.NodeId;
import dev.escrow.node.wire.Packet.Envelope;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Takes a packet apart into datagrams and puts it together again, for a link whose connection is
 * blocked. If one piece is lost or out of order, so is the packet.
 */
public final class Pieces {
  /** No packet between sites is longer. */
  private static final int MAX_PACKET_BYTES = 1 << 20;

  private record Partial(int checksum, ByteArrayOutputStream bytes) {}

  private final Map<NodeId, Partial> partials = new HashMap<>();

  /** Each piece names its packet by a checksum, and says where in it it belongs. */
  public static List<byte[]> of(byte[] packet, int pieceBytes, int fromSite, int toSite) {
    List<byte[]> pieces = new ArrayList<>();
    int checksum = Arrays.hashCode(packet);
    for (int start = 0; start < packet.length; start += pieceBytes) {
      int end = Math.min(packet.length, start + pieceBytes);
      Encoder out = new Envelope(Envelope.Kind.PIECE, fromSite, toSite).encode(new Encoder());
      out.checksum(checksum).count(start).flag(end == packet.length);
      pieces.add(out.blob(Arrays.copyOfRange(packet, start, end)).take());
    }
    return pieces;
  }

  /** Returns the packet if this piece completes it. */
  public Optional<byte[]> add(NodeId from, Decoder piece) {
    int checksum = piece.checksum();
    int start = piece.below(MAX_PACKET_BYTES);
    boolean last = piece.flag();
    Partial earlier = partials.remove(from);
    Partial partial = start == 0 ? new Partial(checksum, new ByteArrayOutputStream()) : earlier;
    if (partial == null || partial.checksum != checksum || partial.bytes.size() != start) {
      return Optional.empty();
    }
    partial.bytes.writeBytes(piece.blob());
    if (!last) {
      partials.put(from, partial);
      return Optional.empty();
    }
    return Optional.of(partial.bytes.toByteArray());
  }
}
