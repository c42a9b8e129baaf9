package dev.escrow.node;

import dev.escrow.core.bytes.Decoder;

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

  public static boolean isBriefing(byte[] bytes, int sites) {
    return Packet.Envelope.decode(new Decoder(bytes), sites).kind()
        == Packet.Envelope.Kind.BRIEFING;
  }

  public static void beacon(byte[] bytes, int sites) {
    var _ = Beacon.decode(bytes, sites);
  }
}
