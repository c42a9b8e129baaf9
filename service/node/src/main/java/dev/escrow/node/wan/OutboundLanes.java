package dev.escrow.node.wan;

import dev.escrow.host.Network.Channel;
import dev.escrow.ledger.channel.Frame;
import dev.escrow.ledger.channel.Streams;
import dev.escrow.ledger.model.Lane;
import dev.escrow.node.config.Millis;
import java.util.List;

/**
 * What a link sends in order, which is both lanes of the stream and the pipe, and when it sends
 * that again.
 */
final class OutboundLanes {
  /** A connection that datagrams have overtaken by this much has stalled. */
  private static final long STALL_NANOS = Millis.toNanos(100);

  final Pipe pipe;
  final LaneSender<Frame> urgent;
  final LaneSender<Pipe.Segment> piped;
  private final LaneSender<Frame> bulk;

  /** The senders that carry IDs, in order of priority. */
  final List<LaneSender<?>> ids;

  /** The urgent lane, and then those. */
  final List<LaneSender<?>> all;

  private int members;

  OutboundLanes(Streams streams, int site, Pipe pipe) {
    this.pipe = pipe;
    urgent = LaneSender.of(streams.outbox(site, Lane.URGENT), new Window(Window.Traffic.URGENT));
    bulk = LaneSender.of(streams.outbox(site, Lane.BULK), new Window(Window.Traffic.BULK));
    piped = new LaneSender<>(pipe, new Window(Window.Traffic.CHARGES));
    ids = List.of(piped, bulk);
    all = List.of(urgent, piped, bulk);
  }

  LaneSender<Frame> of(Lane lane) {
    return lane == Lane.URGENT ? urgent : bulk;
  }

  int waitingIdBytes(int limit) {
    return piped.waitingBytes(limit) + bulk.waitingBytes(limit);
  }

  boolean hasMoreIds() {
    return piped.hasMore() || bulk.hasMore();
  }

  boolean idsAreDrained() {
    return bulk.isDrained() && piped.isDrained();
  }

  boolean fewIdsAreInFlight() {
    return bulk.inFlightBytes() + piped.inFlightBytes() <= LaneSender.FEW_BYTES;
  }

  void rewind() {
    all.forEach(LaneSender::rewind);
  }

  /** When the cluster's sites change, totals are restated and charges fetched by new readers. */
  void noteMembers(int sites) {
    if (members != sites) {
      members = sites;
      ids.forEach(LaneSender::expectBacklog);
    }
  }

  /** Sends what is urgent again, and the pipe too, as far as that takes no more than so much. */
  void repeatUpTo(int bytes) {
    if (urgent.inFlightBytes() + piped.inFlightBytes() <= bytes) {
      piped.rewind();
    }
    if (urgent.inFlightBytes() <= bytes) {
      urgent.rewind();
    }
  }

  /** Returns whether the connection has held up a few of the lane's bytes, which then go again. */
  static boolean rewindIfStalled(LaneSender<?> lane, long echoedNanos) {
    return lane.inFlightBytes() <= LaneSender.FEW_BYTES
        && lane.rewindIfOvertaken(Channel.SITES, echoedNanos - STALL_NANOS).isPresent();
  }
}
