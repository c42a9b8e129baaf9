package dev.escrow.node;

import dev.escrow.api.Behind;
import dev.escrow.api.Priority;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.channel.Frame;
import dev.escrow.ledger.model.Request;
import dev.escrow.node.config.Millis;
import dev.escrow.node.request.Attempt;
import dev.escrow.node.request.Forwarded;
import dev.escrow.node.request.SeenEntries;
import dev.escrow.node.wan.Authenticator;
import dev.escrow.node.wire.Beacon;
import dev.escrow.node.wire.Packet;
import dev.escrow.node.wire.Packet.Envelope;
import dev.escrow.node.wire.Packet.Load;
import dev.escrow.node.wire.Packet.Position;
import dev.escrow.node.wire.Parcel;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/** Lets a test of whole clusters make the packets that a stolen node could send. */
public final class Forgeries {
  private final Packet model;
  private final int from;
  private final int to;

  /** Forgeries that resemble a true packet, which has been overheard. */
  public Forgeries(byte[] overheard, int sites) {
    var in = new Decoder(overheard);
    Envelope envelope = Envelope.decode(in, sites);
    from = envelope.from();
    to = envelope.to();
    model = Packet.decode(in);
  }

  public static boolean isDirect(byte[] packet, int sites) {
    return Envelope.decode(new Decoder(packet), sites).kind() == Envelope.Kind.DIRECT;
  }

  public static byte[] fenced(int from, int to) {
    return new Envelope(Envelope.Kind.FENCED, from, to).encode(new Encoder()).take();
  }

  /** It asks a follower to send the packet on to that node. */
  public static byte[] parcel(int from, NodeId to, byte[] packet) {
    return new Parcel(to.number(), Channel.SITES, packet).encode(from, to.site());
  }

  public static byte[] beacon(int from, long clockMillis) {
    return new Beacon(from, Beacon.NOBODY, clockMillis, 0, 0, List.of(), new Beacon.Presence(1, 1))
        .encode();
  }

  /** It passes on a fresh report that the other site hears everybody. */
  public static byte[] beaconVouchingFor(int other, int from, long clockMillis) {
    var report = new Beacon.Report(other, 0, 0, false, List.of());
    return new Beacon(from, Beacon.NOBODY, clockMillis, 0, 0, List.of(report), Beacon.Presence.NONE)
        .encode();
  }

  /** The packet in the form that an {@link Authenticator} gives it, but without the keys. */
  public static byte[] withGuessedTags(byte[] packet, int nodes) {
    byte[] tagged = Arrays.copyOf(packet, packet.length + nodes * Long.BYTES + 2);
    tagged[tagged.length - 2] = (byte) nodes;
    return tagged;
  }

  /** It claims to have applied far more records than the receiver has ever written. */
  public byte[] receiptForTooMuch(boolean relayed) {
    var position = new Position(1_000_000, 0, 0, 0);
    Envelope.Kind kind = relayed ? Envelope.Kind.RELAYED : Envelope.Kind.DIRECT;
    return packet(kind, List.of(position, position), Load.NONE);
  }

  public byte[] orderToFence(int site, long receiversNanos) {
    long deadlineNanos = receiversNanos + Millis.toNanos(2_000);
    var order = new Request.Fence(site, /* asMinority= */ true);
    var call =
        new Forwarded(
            1L << 40,
            deadlineNanos,
            deadlineNanos,
            false,
            false,
            SeenEntries.NONE,
            OptionalLong.empty(),
            OptionalLong.empty(),
            Attempt.NO_TICKET,
            false,
            Priority.FRESH,
            false,
            order);
    return packet(
        Envelope.Kind.DIRECT,
        model.lanes(),
        new Load(List.of(), List.of(), List.of(call), List.of(), Behind.NONE, 0));
  }

  public byte[] carrying(Frame frame) {
    return packet(
        Envelope.Kind.DIRECT,
        model.lanes(),
        new Load(List.of(frame), List.of(), List.of(), List.of(), Behind.NONE, 0));
  }

  /** Its clock is a little ahead, so that it is the latest when it arrives. */
  private byte[] packet(Envelope.Kind kind, List<Position> lanes, Load load) {
    return new Packet(
            model.leaderEpoch(),
            model.leader(),
            model.departed(),
            model.clockNanos() + Millis.toNanos(200),
            model.entries(),
            model.echo(),
            model.connectionLagMillis(),
            model.datagrams(),
            model.missesDatagrams(),
            model.connectionIsBlocked(),
            model.probeRequest(),
            model.pathIn(),
            model.wallMinutes(),
            model.hearing(),
            model.calmMillis(),
            lanes,
            model.pipeAck(),
            model.chargesHeld(),
            model.notice(),
            model.receiversReign(),
            load)
        .encode(new Envelope(kind, from, to).encode(new Encoder()));
  }
}
