package dev.escrow.node;

import dev.escrow.api.Behind;
import dev.escrow.core.Lane;
import dev.escrow.core.Streams;
import dev.escrow.host.Network;
import dev.escrow.node.Forwarded.News;
import dev.escrow.node.Packet.Load;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Gatherers;

/**
 * A second way to another site, in datagrams. A connection holds everything back behind one lost
 * packet, and takes round trips to come back after a cut.
 *
 * <p>It is idle while the connection is prompt. While that is slow, a few heartbeats race it. Only
 * once they get through where it does not are frames and calls copied. So it adds little to a link
 * that is full or a node that is busy. The connection still carries everything.
 */
final class Express {
  /** An echo waits for a heartbeat at each end, so it is half this late anyway. */
  private static final long SLOW_NANOS = Millis.toNanos(80);

  /** Two of these can be lost before the site falls silent. */
  private static final long RACE_NANOS = Millis.toNanos(40);

  /** A connection that has stalled will probably do so again. */
  private static final long WARY_NANOS = Millis.toNanos(2_000);

  /** One that a cut has broken will not, and its leaders have a backlog to see to. */
  private static final long HEALED_NANOS = Millis.toNanos(300);

  /** It leaves room for a packet's other fields. */
  private static final int FRAME_BYTES = Network.MAX_DATAGRAM_BYTES * 3 / 4;

  /** Nothing else holds datagrams back, so a lane sends no more than this in a round trip. */
  private static final int WINDOW_BYTES = 32 << 10;

  /** So little is repeated in every packet, and then a lost one costs no round trip. */
  private static final int REPEATED_BYTES = 2 * FRAME_BYTES;

  /** A backlog of IDs would cost a steward thousands of datagrams a second, just after a heal. */
  private static final int BULK_FRAMES_PER_PACKET = 1;

  private static final int CALLS_PER_DATAGRAM = 10;
  private static final int MAX_CALLS_PER_PACKET = 4 * CALLS_PER_DATAGRAM;

  private final List<LaneSender> lanes;

  /** When the latest packet was sent that has got there and back over connections alone. */
  private long echoedNanos;

  private long racedNanos;
  private long heardNanos;
  private long leadsUntilNanos;
  private long cutNanos;

  Express(Streams streams, int site, long nowNanos) {
    var window = new Window.Fixed(WINDOW_BYTES, FRAME_BYTES);
    lanes = Lane.ALL.stream().map(l -> new LaneSender(streams.outbox(site, l), window)).toList();
    echoedNanos = nowNanos;
    racedNanos = nowNanos;
    heardNanos = nowNanos - Reachability.SILENT_AFTER_NANOS;
    leadsUntilNanos = nowNanos;
    cutNanos = nowNanos - WARY_NANOS;
  }

  void echoedByConnection(long sentNanos) {
    echoedNanos = Reachability.later(echoedNanos, sentNanos);
  }

  void heardDatagram(OptionalLong echoed, long nowNanos) {
    heardNanos = nowNanos;
    lanes.forEach(lane -> echoed.ifPresent(lane::rewindIfOvertaken));
  }

  /** Either end has just gone without the other's connection for as long as makes a silence. */
  void connectionIsSilent(long nowNanos) {
    if (nowNanos - heardNanos < Reachability.SILENT_AFTER_NANOS) {
      leadsUntilNanos =
          nowNanos + (nowNanos - cutNanos < WARY_NANOS / 2 ? HEALED_NANOS : WARY_NANOS);
    }
  }

  LaneSender lane(Lane lane) {
    return lanes.get(lane.ordinal());
  }

  /**
   * What to send beside a packet that took this load over the connection. Only heartbeats go to a
   * site that is {@code cut}.
   */
  List<Load> loadsBeside(Load sent, boolean cut, long rttNanos, long nowNanos) {
    cutNanos = cut ? nowNanos : cutNanos;
    if (cut || leadsUntilNanos - nowNanos <= 0) {
      lanes.forEach(LaneSender::rewind);
      if (nowNanos - echoedNanos <= rttNanos + SLOW_NANOS || nowNanos - racedNanos < RACE_NANOS) {
        return List.of();
      }
      racedNanos = nowNanos;
      return List.of(Load.NONE);
    }
    List<Load> loads = framesOf(Lane.BULK, BULK_FRAMES_PER_PACKET, nowNanos);
    loads.addAll(framesOf(Lane.URGENT, Integer.MAX_VALUE, nowNanos));
    for (List<Forwarded> calls : pieces(sent.calls())) {
      loads.add(new Load(List.of(), calls, List.of(), Behind.NONE));
    }
    for (List<News> answers : pieces(sent.answers())) {
      loads.add(new Load(List.of(), List.of(), answers, sent.behind()));
    }
    return packed(loads);
  }

  private List<Load> framesOf(Lane which, int most, long nowNanos) {
    LaneSender lane = lane(which);
    if (lane.inFlightBytes() <= Math.min(REPEATED_BYTES, (long) most * FRAME_BYTES)) {
      lane.rewind();
    }
    List<Load> loads = new ArrayList<>();
    while (lane.hasMore() && loads.size() < most) {
      loads.add(new Load(List.of(lane.nextFrame(nowNanos)), List.of(), List.of(), Behind.NONE));
    }
    return loads;
  }

  /** In as few datagrams as keep their order, and at least one. */
  private static List<Load> packed(List<Load> loads) {
    List<Load> packed = new ArrayList<>(List.of(Load.NONE));
    int bytes = 0;
    for (Load load : loads) {
      int more = load.bytes();
      if (bytes > 0 && bytes + more > FRAME_BYTES) {
        packed.add(Load.NONE);
        bytes = 0;
      }
      packed.add(packed.removeLast().and(load));
      bytes += more;
    }
    return packed;
  }

  private static <T> List<List<T>> pieces(List<T> items) {
    return items.stream()
        .limit(MAX_CALLS_PER_PACKET)
        .gather(Gatherers.windowFixed(CALLS_PER_DATAGRAM))
        .toList();
  }
}
