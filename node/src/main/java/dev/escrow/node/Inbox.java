package dev.escrow.node;

import dev.escrow.core.Frame;
import dev.escrow.core.Lane;
import dev.escrow.core.Ledger;
import dev.escrow.core.Receipt;
import dev.escrow.core.Streams;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Frames that have come from other sites in order, on their way into the log. */
final class Inbox {
  /** A backlog is taken a little at a time, so that local requests do not wait behind it. */
  private static final int BYTES_PER_LANE_PER_ENTRY = 128 << 10;

  /**
   * An ID costs as much to apply as a request, and nobody is waiting for it. While callers queue,
   * IDs get about half as much of each entry as they do.
   */
  private static final int BULK_BYTES_PER_REQUEST = 8;

  private final int self;
  private final Ledger ledger;
  private final Streams streams;
  private final long[][] queuedEnds;
  private final int[][] queuedChecksums;
  private final List<ArrayDeque<Frame>> lanes = List.of(new ArrayDeque<>(), new ArrayDeque<>());
  private final Receipt[] receipts;
  private final Set<Lane> paused = EnumSet.noneOf(Lane.class);
  private boolean hurried;
  private int bulkOverdraftBytes;

  Inbox(int self, int sites, Ledger ledger) {
    this.self = self;
    this.ledger = ledger;
    streams = ledger.streams();
    queuedEnds = new long[sites][Lane.ALL.size()];
    queuedChecksums = new int[sites][Lane.ALL.size()];
    receipts = new Receipt[sites * Lane.ALL.size()];
  }

  Packet.Position position(int site, Lane lane) {
    long received = streams.cursor(site, lane);
    long queued = Math.max(0, queuedEnds[site][lane.ordinal()] - received);
    return new Packet.Position(
        received, streams.checksum(site, lane), queued, streams.outbox(site, lane).start());
  }

  void offer(Frame frame) {
    int lane = frame.lane().ordinal();
    int from = frame.from();
    if (queuedEnds[from][lane] <= streams.cursor(from, frame.lane())) {
      queuedEnds[from][lane] = streams.cursor(from, frame.lane());
      queuedChecksums[from][lane] = streams.checksum(from, frame.lane());
    }
    if (ledger.takesFramesFrom(from)
        && frame.continues(queuedEnds[from][lane], queuedChecksums[from][lane])) {
      hurried |= frame.isHurried(self) && !paused.contains(frame.lane());
      lanes.get(lane).add(frame);
      queuedEnds[from][lane] = frame.end();
      queuedChecksums[from][lane] = frame.checksum();
    }
  }

  /** A stopped ledger drops the frames in its entries, so their senders must send them again. */
  void forgetFrames() {
    lanes.forEach(ArrayDeque::clear);
    Arrays.stream(queuedEnds).forEach(ends -> Arrays.fill(ends, 0));
  }

  void offer(Receipt receipt) {
    if (streams.isNews(receipt)) {
      receipts[receipt.from() * Lane.ALL.size() + receipt.lane().ordinal()] = receipt;
    }
  }

  /** The frames of a paused lane wait here. Its sender stops once some megabytes do. */
  void setPaused(Lane lane, boolean isPaused) {
    if (isPaused) {
      paused.add(lane);
    } else {
      paused.remove(lane);
    }
  }

  private int takeable(Lane lane) {
    return paused.contains(lane) ? 0 : lanes.get(lane.ordinal()).size();
  }

  /** Whether something here should have an entry of its own, and not wait for the next. */
  boolean pressing() {
    return hurried || takeable(Lane.BULK) > queuedEnds.length;
  }

  /** Loans and reports wait for the next tick, since a caller's request usually comes sooner. */
  boolean isDueAtTick() {
    return takeable(Lane.URGENT) > 0;
  }

  boolean isEmpty() {
    return takeable(Lane.BULK) + takeable(Lane.URGENT) == 0
        && Arrays.stream(receipts).allMatch(Objects::isNull);
  }

  List<Frame> takeFrames() {
    return takeFrames(BYTES_PER_LANE_PER_ENTRY);
  }

  /** For an entry that has room for only so many of the requests that wait. */
  List<Frame> takeFramesBeside(int requests) {
    return takeFrames(requests * BULK_BYTES_PER_REQUEST);
  }

  private List<Frame> takeFrames(int bulkBytes) {
    List<Frame> frames = new ArrayList<>();
    take(Lane.URGENT, BYTES_PER_LANE_PER_ENTRY, frames);
    bulkOverdraftBytes = take(Lane.BULK, bulkBytes - bulkOverdraftBytes, frames);
    hurried = isDueAtTick();
    return frames;
  }

  /** Undoes the taking of the latest frames, which have not entered the log. */
  void putBack(List<Frame> frames) {
    frames.reversed().forEach(frame -> lanes.get(frame.lane().ordinal()).addFirst(frame));
  }

  /** Frames are taken whole. Returns by how much they exceed the allowance. */
  private int take(Lane lane, int allowedBytes, List<Frame> into) {
    ArrayDeque<Frame> queue = lanes.get(lane.ordinal());
    int leftBytes = allowedBytes;
    while (takeable(lane) > 0 && leftBytes > 0) {
      into.add(queue.remove());
      leftBytes -= into.getLast().bytes();
    }
    return Math.max(0, -leftBytes);
  }

  List<Receipt> takeReceipts() {
    List<Receipt> taken = new ArrayList<>();
    for (int i = 0; i < receipts.length; i++) {
      if (receipts[i] != null) {
        taken.add(receipts[i]);
      }
    }
    Arrays.fill(receipts, null);
    return taken;
  }
}
