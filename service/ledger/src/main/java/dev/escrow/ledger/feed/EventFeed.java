package dev.escrow.ledger.feed;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.FlatRequests;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Label;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.proto.FeedState;
import dev.escrow.ledger.proto.FeedState.Mark;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.ledger.state.Spools;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * This site's newest events, numbered from 1. Full {@linkplain EventBlock blocks} lie in a spool,
 * so the store writes, checks and checkpoints them like any other. None is dropped before its
 * {@link Archivers} have it. See journal/feed.md.
 */
public final class EventFeed implements Component {
  /** The ID of the credit with which a migrated account's events begin. */
  public static final String OPENING_BALANCE = "opening-balance";

  /** Two leaders' clocks that are each an hour off differ by this much. */
  public static final long MOST_SETBACK_MILLIS = 2 * 60 * 60 * 1000;

  /** The feed is trimmed in steps of about this share of its size. */
  private static final int STEPS = 128;

  public final AccountNames names;
  public final Archivers archivers;
  public final ClockErrors clockErrors = new ClockErrors();
  private final LedgerStorage.Spool blocks;
  private final EventBlock open = new EventBlock();

  /** The places at which the feed can be trimmed, oldest first. */
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();

  /** Each takes an operator's word after a disaster, so they stay few. */
  private final List<FeedState.LostTime> lostTimes = new ArrayList<>();

  private long stamp;
  private long lastSeq;
  private long millis;
  private long appendedBytes;
  private long trimmedBytes;
  private long latestExpiryMillis;

  public EventFeed(LedgerStorage storage, AccountNames names, int self) {
    archivers = new Archivers(self);
    blocks = Spools.FEED.on(storage);
    this.names = names;
  }

  /**
   * Begins an entry. The feed's time waits for a clock that has gone back, so that a reader knows
   * when it has all the events before a time. It follows only a clock that corrects a gross error.
   */
  public void advance(long wallMillis, long mostBytes) {
    if (wallMillis > millis || millis - wallMillis > MOST_SETBACK_MILLIS) {
      millis = wallMillis;
    }
    trim(mostBytes);
  }

  /**
   * It also follows each acknowledgement and release, since full disks may allow no later entry.
   */
  public void trim(long mostBytes) {
    while (marks.size() > 1
        && appendedBytes - trimmedBytes > mostBytes
        && marks.getFirst().getBlocks() * EventBlock.EVENTS <= archivers.leastAcknowledged()) {
      Mark oldest = marks.removeFirst();
      blocks.trim(oldest.getBlocks());
      trimmedBytes = oldest.getBytes();
    }
  }

  /** Any events since the last entry that the log still has are lost. */
  public void noteLossUntil(long wallMillis) {
    lostTimes.add(
        FeedState.LostTime.newBuilder()
            .setSinceMillis(millis)
            .setUntilMillis(Math.max(millis, wallMillis))
            .build());
  }

  public List<FeedState.LostTime> lostTimes() {
    return List.copyOf(lostTimes);
  }

  /** For a feed that has no event yet. */
  public void beginNoEarlierThan(long earliestMillis) {
    millis = Math.max(millis, earliestMillis);
  }

  public Answer acknowledge(Request.Acknowledge word) {
    return word.seq() > lastSeq ? Answer.No.BEYOND_THE_FEED : archivers.acknowledge(word);
  }

  /** About how much room the kept events after that one take. */
  public long bytesAfter(long seq) {
    long kept = lastSeq - lastTrimmedSeq();
    double share = (double) Math.clamp(lastSeq - seq, 0, kept) / Math.max(1, kept);
    return (long) (share * (double) (appendedBytes - trimmedBytes));
  }

  /** Adds the event of a caller's request. */
  public void add(EventType type, Label label, long units) {
    add(type, new StoredEvent.Labelled(label), units, 0, 0);
    boolean isSale = type == EventType.PURCHASE || type == EventType.WITNESSED;
    long expiresMillis = isSale ? label.unpack().expiresMillis() : 0;
    if (expiresMillis > 0) {
      noteExpiry(Math.max(expiresMillis, millis));
    }
  }

  /** The same for the plain redemption at that position. */
  public void addRedemption(FlatRequests requests, int position) {
    open.addRedemption(millis, requests, position);
    count();
  }

  /** Adds the capture of a hold that was made at that time, or at an unknown one if it is 0. */
  public void addCapture(Label label, long units, long heldMillis) {
    add(EventType.CAPTURE, new StoredEvent.Labelled(label), units, 0, Math.min(heldMillis, millis));
  }

  /** The latest expiry of any site's purchases that is known here, or 0. */
  public long latestExpiryMillis() {
    return latestExpiryMillis;
  }

  public void noteExpiry(long expiresMillis) {
    latestExpiryMillis = Math.max(latestExpiryMillis, expiresMillis);
  }

  /** Adds an event for which there is no request at hand. See {@link #learnName}. */
  public void add(EventType type, Key account, @Nullable Key request, long units, long refunded) {
    add(type, new StoredEvent.Keyed(names.positionOf(account), request), units, refunded, 0);
  }

  /** Adds a change of the account's write-off, with the totals that it leads to. */
  public void addWriteOff(Key account, long units, StoredEvent.LossTotals totals) {
    var subject = new StoredEvent.Keyed(names.positionOf(account), null);
    open.add(millis, EventType.WRITE_OFF, subject, units, 0, 0, totals);
    count();
  }

  private void add(
      EventType type, StoredEvent.Subject subject, long units, long refunded, long heldMillis) {
    open.add(millis, type, subject, units, refunded, heldMillis, null);
    count();
  }

  private void count() {
    if (++lastSeq % EventBlock.EVENTS == 0) {
      seal();
    }
  }

  /**
   * Sees to it that later events can name the account by its key alone. Rights can reach a site
   * before the copy of their sale, which would bring the name.
   */
  public void learnName(Key account, Label label) {
    if (names.positionOf(account) == AccountNames.UNKNOWN) {
      names.learn(account, label.unpack().account());
    }
  }

  private void seal() {
    byte[] block = open.take();
    blocks.append(block);
    appendedBytes += block.length;
    long stepBytes = (appendedBytes - trimmedBytes) / STEPS;
    if (marks.isEmpty() || appendedBytes - marks.getLast().getBytes() >= stepBytes) {
      marks.add(Mark.newBuilder().setBlocks(blocks.end()).setBytes(appendedBytes).build());
    }
  }

  /** Gives the feed its {@link #stamp}, unless it has one. */
  public void stampOnce() {
    stamp = stamp == 0 ? millis : stamp;
  }

  /**
   * Tells this feed from that of a cluster that is founded anew with the same file. It is the time
   * of the first entry in protocol version 12, or 0 until then.
   */
  public long stamp() {
    return stamp;
  }

  /** The number of the newest event, or 0 if there is none. */
  public long lastSeq() {
    return lastSeq;
  }

  /** The number of the newest event that is no longer kept, or 0 if all are. */
  public long lastTrimmedSeq() {
    return blocks.start() * EventBlock.EVENTS;
  }

  /** No later event will have an earlier time than this. */
  public long millis() {
    return millis;
  }

  /** A copy of the block that is not yet full, which follows the last in the spool. */
  public byte[] openBlock() {
    return open.copy();
  }

  /**
   * The kept events after that one. It may make the loop wait for the disk, so only tests use it.
   */
  public List<StoredEvent> eventsAfter(long seq) {
    return LongStream.rangeClosed(EventBlock.numberOf(seq + 1), blocks.end())
        .mapToObj(n -> EventBlock.decode(n, n == blocks.end() ? open.copy() : blocks.read(n)))
        .flatMap(List::stream)
        .filter(event -> event.seq() > seq)
        .toList();
  }

  /** The size of all the full blocks that there have ever been. */
  public long appendedBytes() {
    return appendedBytes;
  }

  /** The part of that which is no longer kept. */
  public long trimmedBytes() {
    return trimmedBytes;
  }

  @Override
  public FeedState save() {
    var state = FeedState.newBuilder();
    if (!archivers.areUnknown()) {
      state.setArchivers(archivers.save());
    }
    return state
        .setLastSeq(lastSeq)
        .setMillis(millis)
        .setStamp(stamp)
        .setOpenBlock(ByteString.copyFrom(open.copy()))
        .setAppendedBytes(appendedBytes)
        .setTrimmedBytes(trimmedBytes)
        .addAllMarks(marks)
        .addAllClockErrors(clockErrors.all())
        .addAllLostTimes(lostTimes)
        .setLatestExpiryMillis(latestExpiryMillis)
        .build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    var state = FeedState.parseFrom(saved);
    stamp = state.getStamp();
    lastSeq = state.getLastSeq();
    millis = state.getMillis();
    for (StoredEvent each : EventBlock.decode(blocks.end(), state.getOpenBlock().toByteArray())) {
      open.add(
          each.millis(),
          each.type(),
          each.subject(),
          each.units(),
          each.refunded(),
          each.heldMillis(),
          each.totals());
    }
    appendedBytes = state.getAppendedBytes();
    trimmedBytes = state.getTrimmedBytes();
    marks.addAll(state.getMarksList());
    clockErrors.load(state.getClockErrorsList());
    lostTimes.addAll(state.getLostTimesList());
    archivers.load(state.getArchivers());
    latestExpiryMillis = state.getLatestExpiryMillis();
  }
}
