package dev.escrow.ledger.hold;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.ids.HoldIds;
import dev.escrow.ledger.ids.IdUse;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.HoldStatus;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.proto.HoldStoreState;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.ledger.state.Spools;
import dev.escrow.ledger.state.Table;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Every hold's record and timer.
 *
 * <p>A timer waits for the largest power of two seconds that its hold has left, and for 2,048 at
 * most. If time is left after that, it is set again for the rest. So a few queues serve every
 * timeout, and a hold that closes in the first half of its time is never visited. The record is
 * stored again with each timer, so the ID store can forget by age and yet keep every open hold. See
 * journal/holds.md.
 */
public final class HoldStore implements HoldIds, Component {
  private static final int QUEUES = 12;

  private final LedgerContext site;
  private final LedgerStorage.Charges records;
  private final BitPages bits = new BitPages();

  /** The queue at index k delays its timers by 2 to the power of k seconds. */
  private final List<TimerQueue> queues;

  private long openHolds;

  /** How many live timers carry the use of their holds' IDs. */
  private long tracked;

  private long forgottenBeforeSecond;

  /** False until the first hold, so that a site without holds does no work for them. */
  private boolean hasRecords;

  public HoldStore(LedgerContext site, LedgerStorage storage) {
    this.site = site;
    records = storage.charges(IdKind.HOLD);
    queues =
        IntStream.range(0, QUEUES)
            .mapToObj(k -> new TimerQueue(1L << k, Spools.HOLD_TIMERS.on(storage, k), bits))
            .toList();
  }

  @Nullable Hold find(Key hold) {
    Charge stored = records.get(hold);
    return stored == null ? null : Hold.of(stored);
  }

  @Override
  public @Nullable Answer replay(Request.Redeem request) {
    Hold hold = find(request.id().key());
    if (hold == null) {
      return null;
    }
    return hold.units() == request.units() ? hold.yes(site.self, true) : Answer.No.ID_REUSED;
  }

  @Override
  public void open(Request.Redeem request, IdUse use) {
    hasRecords = true;
    openHolds++;
    set(
        new Timer(
            request.account(),
            request.id().key(),
            request.units(),
            deadlineAfter(request.holdSeconds()),
            request.id().label(),
            use,
            datesHolds() ? site.feed.millis() : 0));
  }

  @Override
  public void noteUse(Key account, RequestId id, IdUse use) {
    Key key = RequestId.holdKeyOf(id.key());
    Hold hold = find(key);
    if (hold != null && hold.status().isOpen()) {
      long deadline = Math.max(hold.deadlineSecond(), site.nowSecond() + 1); // It may be overdue.
      Timer old = timerOf(hold);
      cancelTimer(hold);
      set(new Timer(account, key, hold.units(), deadline, old.label(), use, old.heldMillis()));
    }
  }

  /** Only an expiry needs a hold's time, and reading that back may wait for the disk. */
  private boolean datesHolds() {
    return site.feed.latestExpiryMillis() > 0 && site.upgrade.active() >= ProtocolVersion.SECOND;
  }

  /** See {@link Timer#heldMillis}. */
  long heldMillis(Hold open) {
    return datesHolds() ? timerOf(open).heldMillis() : 0;
  }

  private Timer timerOf(Hold open) {
    return queueFor(open.secondsLeft()).read(open.timer());
  }

  IdUse useOf(Hold open) {
    return open.use() == IdUse.Kind.RECORDED ? timerOf(open).use() : new IdUse(open.use(), 0);
  }

  @Override
  public boolean hasRecords() {
    return hasRecords;
  }

  @Override
  public boolean hasTracked() {
    return tracked > 0;
  }

  @Override
  public boolean hasUntracked() {
    return openHolds > tracked;
  }

  /** It is rounded up, since a hold must never time out early. */
  long deadlineAfter(long seconds) {
    return Math.ceilDiv(site.nowMillis, 1000) + seconds;
  }

  /** Sets the timer of an open hold that has no other, and stores the record that points to it. */
  void set(Timer timer) {
    long now = site.nowSecond();
    long left = timer.deadlineSecond() - now;
    long number = queueFor(left).add(timer, now);
    IdUse.Kind use = timer.use().kind();
    count(use, 1);
    records.put(
        timer.hold(), new Hold(timer.units(), HoldStatus.OPEN, now, left, number, use).toCharge());
  }

  void cancelTimer(Hold open) {
    queueFor(open.secondsLeft()).cancel(open.timer());
    count(open.use(), -1);
  }

  private void count(IdUse.Kind use, int change) {
    tracked += use == IdUse.Kind.UNTRACKED ? 0 : change;
  }

  /** A timer moves only to the back of its own queue, or to a later one of these. */
  List<TimerQueue> queuesLongestFirst() {
    return queues.reversed();
  }

  private TimerQueue queueFor(long secondsLeft) {
    return queues.get(Math.min(QUEUES - 1, Long.SIZE - 1 - Long.numberOfLeadingZeros(secondsLeft)));
  }

  /** Stores the end of a hold whose timer has gone. */
  void close(Key key, long units, HoldStatus status) {
    openHolds--;
    records.put(key, Hold.closed(units, status, site.nowSecond()).toCharge());
  }

  /**
   * Visits at most so many due timers, and hands over those whose holds have no time left.
   *
   * @param neededSinceSecond no record of this second or a later one is forgotten
   */
  void advance(int mostTimers, long neededSinceSecond, Consumer<Timer> timedOut) {
    if (!hasRecords) {
      return;
    }
    long now = site.nowSecond();
    int left = mostTimers;
    for (TimerQueue queue : queues) {
      for (Timer timer; left > 0 && (timer = queue.pollDue(now)) != null; left--) {
        count(timer.use().kind(), -1);
        if (timer.deadlineSecond() > now) {
          set(timer);
        } else {
          timedOut.accept(timer);
        }
      }
    }
    forgetClosed(neededSinceSecond);
  }

  /** An open hold's record is as old as its timer, so the oldest timer bounds what may go. */
  private void forgetClosed(long neededSinceSecond) {
    long keptSeconds = IdKind.HOLD.keptSeconds(site.wallClock.retentionSeconds());
    records.keepFor(keptSeconds);
    long needed = Math.min(neededSinceSecond, least(TimerQueue::oldestSecond));
    long horizon = Math.min(site.nowSecond() - keptSeconds, needed);
    if (horizon - forgottenBeforeSecond >= site.wallClock.stepSeconds()) {
      forgottenBeforeSecond = horizon;
      records.forgetBefore(horizon);
    }
  }

  /** When the next timer is due, or {@link Long#MAX_VALUE} if there is none. */
  long dueSecond() {
    return hasRecords ? least(TimerQueue::dueSecond) : Long.MAX_VALUE;
  }

  private long least(ToLongFunction<TimerQueue> figure) {
    long least = Long.MAX_VALUE;
    for (TimerQueue queue : queues) {
      least = Math.min(least, figure.applyAsLong(queue));
    }
    return least;
  }

  public long openHolds() {
    return openHolds;
  }

  /** How many timers take up room on the disk. */
  long timers() {
    return hasRecords ? queues.stream().mapToLong(TimerQueue::size).sum() : 0;
  }

  @Override
  public List<Table> tables() {
    return List.of(bits.table);
  }

  @Override
  public HoldStoreState save() {
    return HoldStoreState.newBuilder()
        .setOpenHolds(openHolds)
        .setTrackedHolds(tracked)
        .setForgottenBeforeSecond(forgottenBeforeSecond)
        .setHasRecords(hasRecords)
        .addAllQueues(queues.stream().map(TimerQueue::save).toList())
        .addAllFreeBitPages(bits.save())
        .build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    var state = HoldStoreState.parseFrom(saved);
    openHolds = state.getOpenHolds();
    tracked = state.getTrackedHolds();
    forgottenBeforeSecond = state.getForgottenBeforeSecond();
    hasRecords = state.getHasRecords();
    for (int queue = 0; queue < state.getQueuesCount(); queue++) {
      queues.get(queue).load(state.getQueues(queue));
    }
    bits.load(state.getFreeBitPagesList());
  }
}
