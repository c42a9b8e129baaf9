package dev.escrow.node;

import dev.escrow.base.Decoder;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.node.wan.Pieces;
import dev.escrow.node.wire.Beacon;
import dev.escrow.node.wire.Packet;
import dev.escrow.node.wire.Parcel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Lets a test of whole clusters reach this package's decoders. */
public final class Decoders {
  private Decoders() {}

  public static void packet(byte[] bytes, int sites) {
    var in = new Decoder(bytes);
    if (Packet.Envelope.decode(in, sites).kind() == Packet.Envelope.Kind.EXPRESS) {
      beacon(in.blob(), sites);
    }
    var _ = Packet.decode(in);
  }

  /** Reads the parcels and pieces of one sender, and the packets in them. */
  public static Consumer<byte[]> unwrapping(int sites) {
    var pieces = new Pieces();
    return bytes -> {
      var in = new Decoder(bytes);
      if (Packet.Envelope.decode(in, sites).kind() == Packet.Envelope.Kind.PIECE) {
        pieces.add(new NodeId(0, 0), in).ifPresent(whole -> packet(whole, sites));
      } else {
        packet(Parcel.decode(in).message(), sites);
      }
    };
  }

  /** The packet in a parcel, and in two pieces. */
  public static List<byte[]> wrapped(byte[] packet) {
    List<byte[]> forms = new ArrayList<>(Pieces.of(packet, packet.length / 2 + 1, 0, 1));
    forms.add(new Parcel(2, Channel.EXPRESS, packet).encode(0, 1));
    return forms;
  }

  public static boolean isBriefing(byte[] bytes, int sites) {
    return Packet.Envelope.decode(new Decoder(bytes), sites).kind()
        == Packet.Envelope.Kind.BRIEFING;
  }

  public static void beacon(byte[] bytes, int sites) {
    var _ = Beacon.decode(bytes, sites);
  }
}
