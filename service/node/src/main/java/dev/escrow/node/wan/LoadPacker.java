package dev.escrow.node.wan;

import dev.escrow.host.Network;
import dev.escrow.host.Network.Channel;
import dev.escrow.ledger.channel.Frame;
import dev.escrow.node.config.Millis;
import dev.escrow.node.wire.Packet.Envelope;
import dev.escrow.node.wire.Packet.Load;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides what waits for one site into the loads of packets, and chooses the channel for each.
 *
 * <p>What fits goes in one datagram, since a connection holds everything back behind one lost
 * packet and takes round trips to come back after a cut. The connection takes what does not fit,
 * what is relayed, and everything while datagrams are not known to arrive. While the connection may
 * be slow, datagrams take all that callers wait for. While it is blocked, they take everything.
 */
final class LoadPacker {
  /** It leaves room for a packet's other fields and a usual beacon. */
  static final int DATAGRAM_LOAD_BYTES = Network.MAX_DATAGRAM_BYTES - 150;

  /** More never go in datagrams at once, or a backlog would cost a leader thousands a second. */
  private static final int BURST_BYTES = 4 * DATAGRAM_LOAD_BYTES;

  private static final int CONNECTION_LOAD_BYTES = 320 << 10;

  /** A pipe is filled only as far as its window is open, and by at most this much in one tick. */
  private static final int PIPE_BACKLOG_BYTES = 512 << 10;

  /** IDs that do not fit in a datagram are gathered for this long, unless someone waits. */
  private static final long GATHER_IDS_NANOS = Millis.toNanos(100);

  /** So little is repeated in every datagram after trouble, so that a loss costs no round trip. */
  private static final int REPEATED_BYTES = 2 * DATAGRAM_LOAD_BYTES;

  /** Which channels can be used. */
  enum Route {
    BOTH,
    /** The connection is new or has lately stalled, so TCP's window may be small. */
    SLOW_CONNECTION,
    DATAGRAMS_ONLY,
    CONNECTION_ONLY,
    RELAYED
  }

  interface Sender {
    void send(Envelope.Kind kind, Load load, long nowNanos);
  }

  private final OutboundLanes lanes;
  private final List<LaneSender<?>> urgentLane;
  private final RemoteCalls calls;
  private final FarLeader leader;
  private final Sender sender;
  private long idsDueNanos;

  LoadPacker(
      OutboundLanes lanes, RemoteCalls calls, FarLeader leader, Sender sender, long nowNanos) {
    this.lanes = lanes;
    this.calls = calls;
    this.leader = leader;
    this.sender = sender;
    urgentLane = List.of(lanes.urgent);
    idsDueNanos = nowNanos;
  }

  void stopGatheringIds(long nowNanos) {
    idsDueNanos = nowNanos;
  }

  boolean pipeHasRoom() {
    return unsentPipeBytes()
        < Math.clamp(lanes.piped.spareBytes(), BURST_BYTES, PIPE_BACKLOG_BYTES);
  }

  /** The message leaves with the next packet that takes IDs. A backlog is not gathered further. */
  void writeToPipe(byte[] message, long nowNanos) {
    lanes.pipe.write(message);
    if (unsentPipeBytes() > LaneSender.FEW_BYTES) {
      stopGatheringIds(nowNanos);
    }
  }

  private long unsentPipeBytes() {
    return lanes.pipe.bytesFrom(lanes.piped.firstUnsent());
  }

  /** Nothing is gained by gathering more than a datagram holds, except for IDs that are not due. */
  boolean hasFullPacket(long nowNanos) {
    int idBytes = nowNanos - idsDueNanos >= 0 ? lanes.waitingIdBytes(DATAGRAM_LOAD_BYTES) : 0;
    return lanes.urgent.waitingBytes(DATAGRAM_LOAD_BYTES) + idBytes > DATAGRAM_LOAD_BYTES;
  }

  /**
   * Returns whether there was anything to send.
   *
   * @param troubled whether the link has lately been silent, lost packets or stalled
   */
  boolean sendLoads(Route route, boolean troubled, long nowNanos) {
    return switch (route) {
      case BOTH, SLOW_CONNECTION -> sendByBoth(route == Route.SLOW_CONNECTION, troubled, nowNanos);
      case DATAGRAMS_ONLY -> sendWithinDatagramWindows(lanes.all, nowNanos);
      case CONNECTION_ONLY ->
          hasMore(lanes.all) && sendOnConnection(Envelope.Kind.DIRECT, lanes.all, nowNanos);
      case RELAYED -> sendOnConnection(Envelope.Kind.RELAYED, lanes.all, nowNanos);
    };
  }

  private boolean sendByBoth(boolean connectionIsSlow, boolean troubled, long nowNanos) {
    if (troubled) {
      lanes.repeatUpTo(REPEATED_BYTES);
    }
    boolean idsAreDue = nowNanos - idsDueNanos >= 0;
    int limit = troubled ? BURST_BYTES : DATAGRAM_LOAD_BYTES;
    int urgentBytes = lanes.urgent.waitingBytes(limit) + calls.waitingBytes();
    if (urgentBytes > limit && !connectionIsSlow) {
      return sendOnConnection(Envelope.Kind.DIRECT, lanes.all, nowNanos);
    }
    boolean sent = false;
    if (urgentBytes > limit) {
      sent = sendWithinDatagramWindows(urgentLane, nowNanos);
    } else {
      int idLimit = idsAreDue ? limit : DATAGRAM_LOAD_BYTES;
      List<LaneSender<?>> fitting =
          urgentBytes + lanes.waitingIdBytes(idLimit) <= idLimit ? lanes.all : urgentLane;
      for (; hasMore(fitting); sent = true) {
        sendDatagram(fitting, nowNanos);
      }
    }
    if (idsAreDue && lanes.hasMoreIds()) {
      return sendOnConnection(Envelope.Kind.DIRECT, lanes.ids, nowNanos);
    }
    return sent;
  }

  private boolean sendWithinDatagramWindows(List<LaneSender<?>> senders, long nowNanos) {
    for (boolean sent = false; ; sent = true) {
      List<LaneSender<?>> open =
          senders.stream().filter(lane -> lane.hasMore() && lane.hasRoomInDatagrams()).toList();
      if (!hasMore(open)) {
        return sent;
      }
      sendDatagram(open, nowNanos);
    }
  }

  private void sendDatagram(List<LaneSender<?>> senders, long nowNanos) {
    sender.send(Envelope.Kind.EXPRESS, nextLoad(Channel.EXPRESS, senders, nowNanos), nowNanos);
  }

  /** Sends at least one packet, and so returns true. */
  private boolean sendOnConnection(Envelope.Kind kind, List<LaneSender<?>> senders, long nowNanos) {
    do {
      sender.send(kind, nextLoad(Channel.SITES, senders, nowNanos), nowNanos);
    } while (hasMore(senders));
    idsDueNanos = nowNanos + (lanes.idsAreDrained() ? GATHER_IDS_NANOS : 0);
    return true;
  }

  private boolean hasMore(List<LaneSender<?>> senders) {
    for (LaneSender<?> lane : senders) {
      if (lane.hasMore()) {
        return true;
      }
    }
    return calls.waitingBytes() > 0;
  }

  private Load nextLoad(Channel channel, List<LaneSender<?>> senders, long nowNanos) {
    int roomBytes = channel.isDatagram() ? DATAGRAM_LOAD_BYTES : CONNECTION_LOAD_BYTES;
    List<Frame> frames = new ArrayList<>();
    List<Pipe.Segment> segments = new ArrayList<>();
    for (LaneSender<?> lane : senders) {
      if (lane.hasMore()
          && ((frames.isEmpty() && segments.isEmpty())
              || !channel.isDatagram()
              || lane.waitingBytes(roomBytes) <= roomBytes)) {
        LaneSender.Slice<?> slice = lane.nextFrame(channel, roomBytes * 9 / 10, nowNanos);
        roomBytes -= slice.wireBytes();
        if (slice.frame() instanceof Frame frame) {
          frames.add(frame);
        } else {
          segments.add((Pipe.Segment) slice.frame());
        }
      }
    }
    return calls.nextLoad(frames, segments, roomBytes, leader);
  }
}
