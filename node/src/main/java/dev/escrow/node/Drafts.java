package dev.escrow.node;

import dev.escrow.core.Answer;
import dev.escrow.core.EntryIds;
import dev.escrow.core.Frame;
import dev.escrow.core.Lane;
import dev.escrow.core.Request;
import dev.escrow.log.DiskSpace;
import dev.escrow.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses what goes into a leader's next entry, from the attempts that are queued here and the
 * frames in the {@link Inbox}, and has the store look up their IDs.
 */
final class Drafts {
  /** A queue that is this old, and longer than any entry, will not be cleared in time. */
  private static final long MAX_QUEUE_NANOS = Millis.toNanos(150);

  /** The contents of the next entry, with what the store holds for their IDs. */
  record Draft(List<Attempt> attempts, List<Frame> frames, IdPrefetch prefetch) {}

  private final Store store;
  private final Attempts attempts;
  private final Inbox inbox;
  private final Runnable onReady;
  private final ArrayDeque<Attempt> queue = new ArrayDeque<>();

  private DiskSpace space = DiskSpace.AMPLE;
  private List<Frame> takenFrames = List.of();
  private boolean lookingUp;
  private long begunNanos;
  private @Nullable Draft ready;
  private long behindNanos;

  /**
   * @param onReady called when the IDs of a draft have been looked up
   */
  Drafts(Store store, Attempts attempts, Inbox inbox, Runnable onReady) {
    this.store = store;
    this.attempts = attempts;
    this.inbox = inbox;
    this.onReady = onReady;
  }

  /** Queues the attempt, or turns it away. */
  void add(Attempt attempt) {
    if (lacksSpaceFor(attempt)) {
      attempts.answer(attempt, Answer.No.DISKS_FULL);
    } else if (queue.size() >= EntrySize.MOST_PER_SPELL
        && attempt.arrivedNanos - queue.getFirst().arrivedNanos > MAX_QUEUE_NANOS) {
      attempts.answer(attempt, Answer.No.OVERLOADED);
    } else {
      queue.add(attempt);
    }
  }

  int queued() {
    return queue.size();
  }

  /**
   * The age of the oldest request that the last entry had no room for. Waiting for the next entry
   * does not count, or slow disks would pass for too many callers.
   */
  long behindNanos() {
    return queue.isEmpty() ? 0 : behindNanos;
  }

  /** Whether something should have an entry now. */
  boolean pressing() {
    return lookingUp || ready != null || !queue.isEmpty() || inbox.pressing();
  }

  boolean isLookingUp() {
    return lookingUp;
  }

  /** How long the store has been looking up IDs that an entry waits for. */
  long lookupNanos(long nowNanos) {
    return lookingUp ? nowNanos - begunNanos : 0;
  }

  boolean disksAreFull() {
    return space != DiskSpace.AMPLE;
  }

  /**
   * Takes in less as the disks fill. Frames that are not taken stay in their senders' outboxes, so
   * nothing is lost.
   *
   * @param counting whether a census is under way. It cannot end without the bulk lane, and only
   *     its end drops a fenced site's outboxes
   */
  void watchSpace(DiskSpace majoritySpace, boolean counting) {
    space = majoritySpace;
    DiskSpace bulkLimit = counting ? DiskSpace.CRITICAL : DiskSpace.VERY_LOW;
    inbox.setPaused(Lane.BULK, !space.isBetterThan(bulkLimit));
    inbox.setPaused(Lane.URGENT, space == DiskSpace.CRITICAL);
    if (space == DiskSpace.CRITICAL) {
      List<Attempt> turnedAway = queue.stream().filter(this::lacksSpaceFor).toList();
      queue.removeIf(this::lacksSpaceFor);
      turnedAway.forEach(attempt -> attempts.answer(attempt, Answer.No.DISKS_FULL));
    }
  }

  /** A fence is taken, since it drops the lost site's outboxes, which may have filled the disks. */
  private boolean lacksSpaceFor(Attempt attempt) {
    return space == DiskSpace.CRITICAL && !(attempt.request instanceof Request.Fence);
  }

  void forgetExpired() {
    while (!queue.isEmpty() && queue.getFirst().done) {
      queue.removeFirst();
    }
  }

  /** Begins a draft of at most so many requests, unless one is being looked up. */
  void begin(int mostRequests, long nowNanos) {
    if (lookingUp) {
      return;
    }
    List<Attempt> batch = mostRequests == 0 ? List.of() : nextBatch(mostRequests, nowNanos);
    List<Frame> frames =
        batch.isEmpty() || queue.isEmpty()
            ? inbox.takeFrames()
            : inbox.takeFramesBeside(batch.size());
    takenFrames = frames;
    lookingUp = true;
    begunNanos = nowNanos;
    IdPrefetch.lookUp(
        store,
        new EntryIds(frames, batch.stream().map(attempt -> attempt.request).toList()),
        prefetch -> {
          lookingUp = false;
          ready = new Draft(batch, frames, prefetch);
          onReady.run();
        });
  }

  private List<Attempt> nextBatch(int mostRequests, long nowNanos) {
    List<Attempt> batch = new ArrayList<>(Math.min(queue.size(), mostRequests));
    while (!queue.isEmpty() && batch.size() < mostRequests) {
      Attempt attempt = queue.remove();
      if (!attempt.done) {
        batch.add(attempt);
      }
    }
    behindNanos = queue.isEmpty() ? 0 : nowNanos - queue.getFirst().arrivedNanos;
    return batch;
  }

  /** Hands over the draft whose IDs have been looked up, if there is one. */
  @Nullable Draft takeReady() {
    Draft draft = ready;
    if (draft != null) {
      ready = null;
      takenFrames = List.of();
    }
    return draft;
  }

  /** Returns the frames of an unfinished draft to the inbox. */
  void abandon() {
    inbox.putBack(takenFrames);
  }
}
