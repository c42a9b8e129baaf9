package dev.escrow.node.wan;

import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.channel.Frame;
import dev.escrow.ledger.channel.Streams;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Receipt;
import dev.escrow.node.wire.Packet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Frames that have come from other sites in order, on their way into the log. */
public final class Inbox {
  /** The urgent lane may add twice the work of a full entry's requests to that entry. */
  private static final int URGENT_BYTES_PER_REQUEST = 32;

  /** The bulk lane is taken in pieces of this size, so that an entry can hold little of it. */
  private static final int PIECE_BYTES = 4 << 10;

  /** So many of a lane's bytes cost about as much to apply as one request. */
  private static final int BYTES_PER_ID = 16;

  private final int self;
  private final Ledger ledger;
  private final Streams streams;
  private final long[][] queuedEnds;
  private final int[][] queuedChecksums;
  private final List<ArrayDeque<Frame>> lanes = List.of(new ArrayDeque<>(), new ArrayDeque<>());
  private final Receipt[] receipts;
  private final Set<Lane> paused = EnumSet.noneOf(Lane.class);
  private boolean hurried;

  /** How much of each lane may be taken although it is paused. */
  private final int[] trickleBytes = new int[Lane.ALL.size()];

  /** How much of each lane has been taken, and not yet applied. */
  private final long[] unappliedBytes = new long[Lane.ALL.size()];

  /** How much more of each lane may be taken before the disks' space is judged again. */
  private final long[] windowBytes = new long[Lane.ALL.size()];

  /** By sender, the lane headers that a new site's ledger needs before it takes any record. */
  private final Map<Integer, Frame> headers = new TreeMap<>();

  public Inbox(int self, int sites, Ledger ledger) {
    this.self = self;
    this.ledger = ledger;
    streams = ledger.streams();
    queuedEnds = new long[sites][Lane.ALL.size()];
    queuedChecksums = new int[sites][Lane.ALL.size()];
    receipts = new Receipt[sites * Lane.ALL.size()];
    openWindows(Long.MAX_VALUE);
  }

  Packet.Position position(int site, Lane lane) {
    long received = streams.cursor(site, lane);
    long queued = Math.max(0, queuedEnds[site][lane.ordinal()] - received);
    return new Packet.Position(
        received, streams.checksum(site, lane), queued, streams.outbox(site, lane).start());
  }

  /** Returns false if the frame has come too early to be taken. */
  boolean offer(Frame frame) {
    int lane = frame.lane().ordinal();
    int from = frame.from();
    if (queuedEnds[from][lane] <= streams.cursor(from, frame.lane())) {
      queuedEnds[from][lane] = streams.cursor(from, frame.lane());
      queuedChecksums[from][lane] = streams.checksum(from, frame.lane());
    }
    Frame header = ledger.headerNews(frame);
    if (header != null) {
      var _ = header.isHurried(self); // It throws for a header that must not reach the log.
      headers.put(from, header);
    }
    if (ledger.isReadyFor(frame)
        && frame.continues(queuedEnds[from][lane], queuedChecksums[from][lane])) {
      hurried |= frame.isHurried(self) && !paused.contains(frame.lane());
      lanes
          .get(lane)
          .addAll(frame.split(queuedEnds[from][lane], queuedChecksums[from][lane], PIECE_BYTES));
      queuedEnds[from][lane] = frame.end();
      queuedChecksums[from][lane] = frame.checksum();
    }
    return frame.first() <= queuedEnds[from][lane];
  }

  /** A stopped ledger drops the frames in its entries, so their senders must send them again. */
  public void forgetFrames() {
    lanes.forEach(ArrayDeque::clear);

    Arrays.stream(queuedEnds).forEach(ends -> Arrays.fill(ends, 0));
  }

  void offer(Receipt receipt) {
    if (streams.isNews(receipt)) {
      receipts[receipt.from() * Lane.ALL.size() + receipt.lane().ordinal()] = receipt;
    }
  }

  /**
   * Whether another site's receipt shows that it remembers more of this one than the ledger does.
   */
  public boolean holdsAContradiction() {
    return Arrays.stream(receipts).anyMatch(it -> it != null && streams.contradicts(it));
  }

  /** The frames of a paused lane wait here. Its sender stops once some megabytes do. */
  public void setPaused(Lane lane, boolean isPaused) {
    if (isPaused) {
      paused.add(lane);
    } else {
      paused.remove(lane);
    }
  }

  /** Until the next call, each lane gets about so many bytes past those that have been applied. */
  public void openWindows(long bytes) {
    Arrays.setAll(windowBytes, lane -> bytes - unappliedBytes[lane]);
  }

  public void applied(List<Frame> frames) {
    frames.forEach(frame -> unappliedBytes[frame.lane().ordinal()] -= frame.bytes());
  }

  /** Lets about one piece of the lane through its pause, and tells whether any waits. */
  public boolean trickle(Lane lane) {
    trickleBytes[lane.ordinal()] = PIECE_BYTES;
    return takeable(lane) > 0;
  }

  /** Whether news of a fence or a join waits in the urgent lane. */
  public boolean holdsANewConfiguration() {
    Configuration ours = ledger.topology().configuration();
    return lanes.get(Lane.URGENT.ordinal()).stream()
        .map(frame -> frame.header().configuration())
        .anyMatch(theirs -> theirs != null && !ours.merge(theirs).equals(ours));
  }

  private int takeable(Lane lane) {
    boolean trickles = trickleBytes[lane.ordinal()] > 0;
    boolean shut = (paused.contains(lane) && !trickles) || windowBytes[lane.ordinal()] <= 0;
    return shut ? 0 : lanes.get(lane.ordinal()).size();
  }

  /** Whether something here should have an entry of its own, and not wait for the next. */
  public boolean pressing() {
    return hurried;
  }

  /** Loans and reports wait for the next tick, since a caller's request usually comes sooner. */
  public boolean isDueAtTick() {
    return takeable(Lane.URGENT) > 0 || !headers.isEmpty();
  }

  public boolean isEmpty() {
    for (Receipt receipt : receipts) {
      if (receipt != null) {
        return false;
      }
    }
    return takeable(Lane.BULK) + takeable(Lane.URGENT) == 0;
  }

  /** Whether the bulk lane holds anything, or for {@code many}, a whole piece. */
  public boolean hasIds(boolean many) {
    int bytes = 0;
    for (Frame frame : lanes.get(Lane.BULK.ordinal())) {
      bytes += frame.bytes();
      if (!many || bytes >= PIECE_BYTES) {
        return !paused.contains(Lane.BULK) && takeable(Lane.BULK) > 0;
      }
    }
    return false;
  }

  public static int idsIn(List<Frame> frames) {
    int bytes = 0;
    for (Frame frame : frames) {
      bytes += frame.bytes();
    }
    return Math.ceilDiv(bytes, BYTES_PER_ID);
  }

  /** Takes what an entry with room for so many requests may hold of the urgent lane. */
  public List<Frame> takeUrgent(int requests) {
    List<Frame> frames = take(Lane.URGENT, requests * URGENT_BYTES_PER_REQUEST);
    frames.addAll(headers.values());
    headers.clear();
    hurried = isDueAtTick();
    return frames;
  }

  public List<Frame> takeBulkPiece() {
    return take(Lane.BULK, PIECE_BYTES);
  }

  /** Takes the first frames of both lanes. */
  public List<Frame> takeFrames(int requests) {
    List<Frame> frames = takeUrgent(requests);
    frames.addAll(takeBulkPiece());
    return frames;
  }

  private List<Frame> take(Lane lane, int bytes) {
    List<Frame> frames = new ArrayList<>();
    int leftBytes = bytes;
    while (takeable(lane) > 0 && leftBytes > 0) {
      frames.add(lanes.get(lane.ordinal()).remove());
      int taken = frames.getLast().bytes();
      int at = lane.ordinal();
      leftBytes -= taken;
      trickleBytes[at] = Math.max(0, trickleBytes[at] - taken);
      windowBytes[at] -= taken;
      unappliedBytes[at] += taken;
    }
    return frames;
  }

  /** Undoes the taking of the latest frames, which have not entered the log. */
  public void putBack(List<Frame> frames) {
    frames.reversed().forEach(frame -> lanes.get(frame.lane().ordinal()).addFirst(frame));
  }

  public List<Receipt> takeReceipts() {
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
