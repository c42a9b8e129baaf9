package dev.escrow.client.core;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.api.Code;
import dev.escrow.api.NodeClock;
import dev.escrow.api.NodeHint;
import dev.escrow.api.Priority;
import dev.escrow.api.Reply;
import dev.escrow.api.Window;
import dev.escrow.api.v1.Confirmation;
import dev.escrow.api.v1.Question;
import dev.escrow.client.core.Connector.Connection;
import dev.escrow.client.core.Connector.TimedCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The client's dealings with one node, over one stream after another.
 *
 * <p>A link is closed, opening, responsive or stalled. It stalls when a probe goes unanswered,
 * which is how a paused or unplugged node shows itself. Any word from the node revives it, so a
 * false alarm costs nothing; only a long silence ends the stream.
 */
final class Link {
  private static final long STALL_NANOS = MILLISECONDS.toNanos(100);
  private static final long GIVE_UP_NANOS = MILLISECONDS.toNanos(3000);
  private static final long MIN_REOPEN_NANOS = MILLISECONDS.toNanos(25);
  private static final long MAX_REOPEN_NANOS = MILLISECONDS.toNanos(400);

  /** What a link tells its owner. */
  interface Events {
    void changed();

    void waitedOnWan(Link link, long tag);

    void replied(Link link, long tag, Reply reply);

    /** Whether the attempt with this tag is still open at that node. */
    boolean awaits(Link link, long tag);

    void closed(Link link, Reply.Problem why);
  }

  final int node;

  /** Attempts that only this node may have. */
  final Queues pinned = new Queues();

  /** How many open attempts are pinned to this node or were sent to it. */
  int attempts;

  /** How many of those were sent. */
  int sent;

  private final String site;
  private final Connector connector;
  private final Timers timers;
  private final Events events;

  private @Nullable Stream stream;

  /** One for each priority. Each stream has its own. */
  private List<Window> windows;

  private int number;
  private long usedNanos;
  private long heardNanos;
  private long failedNanos;
  private long reopenAtNanos;
  private long reopenDelayNanos = MIN_REOPEN_NANOS;
  private boolean failed;
  private Reply.@Nullable Problem ending;
  private long endedStreamOpenedNanos;
  private long firstObjectionNanos;
  private boolean everLost;
  private long lostNanos;

  Link(int node, String site, Connector connector, Timers timers, Events events) {
    this.node = node;
    this.site = site;
    this.connector = connector;
    this.timers = timers;
    this.events = events;
    this.number = node;
    this.windows = Window.forEachPriority(timers.nanos());
    this.reopenAtNanos = timers.nanos();
    this.failedNanos = reopenAtNanos - MIN_REOPEN_NANOS;
  }

  /** The node's number in its site. Until it has spoken, its place in our list is the guess. */
  int number() {
    return number;
  }

  long heardNanos() {
    return heardNanos;
  }

  /** Whether a stream has stalled or broken since the node last spoke. */
  boolean hasFailed() {
    return failed;
  }

  /**
   * Whether a stream that was opened after the other node began to object, and after the call, has
   * ended with no word since. A mere stall may be a slow start, and an older failure may be from a
   * past outage.
   */
  boolean hasEndedSince(Link objector, long calledNanos) {
    return ending != null
        && endedStreamOpenedNanos - objector.firstObjectionNanos >= 0
        && endedStreamOpenedNanos - calledNanos >= 0;
  }

  /** Whether the last stream ended with an objection, such as to the token. */
  boolean objects() {
    return ending != null && !ending.code().unresolved();
  }

  boolean isOpen() {
    return stream != null;
  }

  /** What the node last said of itself, or null unless it is responsive. */
  @Nullable NodeHint hint() {
    return stream == null || stream.stalled ? null : stream.hint;
  }

  /** Whether some of these can be written, though the node may be stalled. */
  boolean takesAnyOf(Queues queues) {
    for (Priority priority : Priority.ALL) {
      if (queues.has(priority) && window(priority).hasRoom()) {
        return stream != null
            && stream.hint != null
            && !stream.holding
            && !stream.connection.congested();
      }
    }
    return false;
  }

  boolean canSendPinned() {
    return takesAnyOf(pinned);
  }

  Window window(Priority priority) {
    return windows.get(priority.ordinal());
  }

  /** Whether a window was full after the last round of sending. */
  boolean isHolding() {
    return window(Priority.FRESH).isHolding() || window(Priority.OVERDUE).isHolding();
  }

  /** Whether it is silent, and can have been at work after that time. */
  boolean wasLostAfter(long nanos) {
    return everLost && hint() == null && lostNanos - nanos > 0;
  }

  boolean unusedFor(long nanos) {
    return attempts == 0 && timers.nanos() - usedNanos > nanos;
  }

  /** Returns false if it is open already, or failed too lately to try again. */
  boolean maybeOpen() {
    if (stream != null || timers.nanos() - reopenAtNanos < 0) {
      return false;
    }
    stream = new Stream();
    windows = Window.forEachPriority(timers.nanos());
    usedNanos = timers.nanos();
    return true;
  }

  /** An attempt that no other node may have should not sit out a long pause once this is back. */
  void openSoon() {
    if (timers.nanos() - failedNanos >= MIN_REOPEN_NANOS) {
      reopenAtNanos = timers.nanos();
      maybeOpen();
    }
  }

  /** The date of a batch that leaves now. */
  long date(long nowNanos) {
    return requireNonNull(stream).date(nowNanos);
  }

  void send(long nowNanos, List<TimedCall> calls) {
    usedNanos = nowNanos;
    requireNonNull(stream).connection.send(date(nowNanos), calls);
  }

  /**
   * Holds all calls back for a new reading of the node's clock, and returns true, if the last is so
   * old that dating the attempt by it would take half of its time, or if we have let it grow old.
   */
  boolean holdsForAReading(Attempt attempt, long nowNanos) {
    if (stream == null
        || stream.stalled
        || heardNanos - attempt.startedNanos >= 0
        || (!stream.hasRested
            && 2 * lagNanos(nowNanos - heardNanos) <= attempt.timeoutNanos(nowNanos))) {
      return false;
    }
    stream.holding = true;
    probeAfter(0, stream, nowNanos);
    return true;
  }

  /** How far a date falls behind when the node has been quiet for so long. */
  private static long lagNanos(long quietNanos) {
    return Math.max(NodeClock.mostDrift(quietNanos), quietNanos - NodeClock.MOST_AHEAD_NANOS);
  }

  /** Probes a node that has been quiet for so long, and judges one that ignores a probe. */
  void watch(long quietNanos) {
    Stream watched = stream;
    if (watched == null) {
      return;
    }
    long nowNanos = timers.nanos();
    if (!watched.awaited) {
      probeAfter(quietNanos, watched, nowNanos);
      watched.hasRested |= !watched.awaited && nowNanos - heardNanos >= NodeClock.FRESH_NANOS;
    } else if (nowNanos - watched.askedNanos >= GIVE_UP_NANOS) {
      watched.closed(new Reply.Problem(Code.UNAVAILABLE, "it does not respond"));
    } else if (nowNanos - watched.askedNanos >= STALL_NANOS) {
      noteLoss(watched.askedNanos);
      watched.stalled = true;
      watched.holding = false;
    }
  }

  private void probeAfter(long quietNanos, Stream probed, long nowNanos) {
    if (!probed.awaited && nowNanos - heardNanos >= quietNanos) {
      probed.awaited = true;
      probed.askedNanos = nowNanos;
      probed.connection.send(probed.date(nowNanos), List.of());
    }
  }

  void close() {
    if (stream != null) {
      stream.connection.close();
      stream = null;
    }
  }

  private void noteLoss(long sinceNanos) {
    failed = true;
    if (hint() != null) {
      everLost = true;
      lostNanos = sinceNanos;
    }
  }

  private final class Stream implements Connector.Listener {
    final Connection connection = connector.connect(node, this);
    final long openedNanos = timers.nanos();
    @Nullable NodeHint hint;
    @Nullable NodeClock clock;
    boolean awaited = true;
    boolean stalled;

    long askedNanos = timers.nanos();

    /** Whether calls wait for the node's next word. */
    boolean holding;

    /** Whether a new reading of its clock has been due since its last word, and not asked for. */
    boolean hasRested;

    long date(long nowNanos) {
      if (clock == null || hint == null) {
        throw new IllegalStateException("nothing is sent before the node has spoken");
      }
      long aheadNanos = clock.atLeast(nowNanos) - hint.nanos();
      return hint.nanos() + Math.min(aheadNanos, NodeClock.MOST_AHEAD_NANOS);
    }

    @Override
    public void hint(NodeHint next) {
      if (stream != this) {
        return;
      }
      if (!next.site().equals(site)) {
        closed(new Reply.Problem(Code.INVALID, "it is at " + next.site() + ", not " + site));
        return;
      }
      heardNanos = timers.nanos();
      if (clock == null) {
        clock = new NodeClock(next.nanos(), heardNanos);
      }
      clock.read(next.nanos(), heardNanos);
      windows.forEach(window -> window.steer(next.behind(), heardNanos));
      boolean changed =
          hint == null
              || stalled
              || holding
              || hint.leader() != next.leader()
              || hint.ready() != next.ready();
      hint = next;
      number = next.number();
      awaited = false;
      stalled = false;
      holding = false;
      hasRested = false;
      failed = false;
      ending = null;
      reopenDelayNanos = MIN_REOPEN_NANOS;
      if (changed) {
        events.changed();
      }
    }

    @Override
    public void waitedOnWan(long tag) {
      if (stream == this) {
        events.waitedOnWan(Link.this, tag);
      }
    }

    @Override
    public void reply(long tag, Reply reply) {
      if (stream == this) {
        events.replied(Link.this, tag, reply);
      }
    }

    @Override
    public void question(Question question) {
      if (stream == this) {
        boolean waiting = events.awaits(Link.this, question.getTag());
        connection.confirm(
            Confirmation.newBuilder().setQuestion(question).setWaiting(waiting).build());
      }
    }

    @Override
    public void closed(Reply.Problem why) {
      if (stream != this) {
        return;
      }
      noteLoss(timers.nanos());
      close();
      if (!objects()) {
        firstObjectionNanos = timers.nanos(); // It is read only if this ending is an objection.
      }
      ending = why;
      endedStreamOpenedNanos = openedNanos;
      failedNanos = timers.nanos();
      reopenAtNanos = failedNanos + reopenDelayNanos;
      reopenDelayNanos = Math.min(2 * reopenDelayNanos, MAX_REOPEN_NANOS);
      events.closed(Link.this, why);
    }
  }
}
