package dev.escrow.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.api.Call;
import dev.escrow.api.CallBatches;
import dev.escrow.api.Code;
import dev.escrow.api.NodeHint;
import dev.escrow.api.Priority;
import dev.escrow.api.Reply;
import dev.escrow.api.Window;
import dev.escrow.client.core.AttemptListener.Silence;
import dev.escrow.client.core.Connector.TimedCall;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Makes single attempts at one site: picks the node, sends in batches, and ends each attempt once,
 * by a few milliseconds after its deadline. It never sends an attempt twice. What the node's {@link
 * Window} has no room for waits here, and is soon answered {@code overloaded}.
 */
public final class Dispatcher {
  /** In place of a node: let the dispatcher pick. */
  public static final int ANY_NODE = -1;

  /**
   * A site that takes longer to answer has slower machines or makes fewer entries, so it is sent
   * fewer batches: this many in the time of its quickest answer.
   */
  private static final int BATCHES_PER_ANSWER = 8;

  private static final long MAX_BATCH_GAP_NANOS = MILLISECONDS.toNanos(8);

  /** A crowded front may ask for more, up to this. */
  private static final long MAX_ASKED_GAP_NANOS = MILLISECONDS.toNanos(25);

  private static final int MAX_BATCH_CALLS = 1024;
  private static final long TICK_NANOS = MILLISECONDS.toNanos(20);
  private static final Reply NO_ROOM =
      new Reply.Problem(
          Code.OVERLOADED, "the site is behind with its calls, so this one was not sent");

  private final String site;
  private final Connector connector;
  private final Timers timers;
  private final List<Link> links = new ArrayList<>();
  private final Router router;
  private final OpenAttempts open;
  private final Queues unpinned = new Queues();
  private final Unresolved unresolved = new Unresolved();

  private boolean flushScheduled;
  private long nextFlushNanos;
  private long paceNanos;
  private long quickestThisTickNanos = Long.MAX_VALUE;
  private int lastTurn;
  private boolean closed;
  private String lastFailure = "none responds";

  /** Starts connecting at once. The nodes are best listed in the order of the cluster file. */
  public Dispatcher(
      String site, int nodeCount, Connector connector, Timers timers, RandomGenerator random) {
    this.site = site;
    this.timers = timers;
    this.nextFlushNanos = timers.nanos();
    this.open = new OpenAttempts(timers, this::expire);
    this.connector = connector;
    growTo(nodeCount);
    this.router = new Router(links, timers, random.nextInt(nodeCount));
    timers.schedule(TICK_NANOS, this::tick);
  }

  /** Takes up further nodes, which the connector has found since the start. */
  public void growTo(int nodeCount) {
    while (links.size() < nodeCount) {
      links.add(new Link(links.size(), site, connector, timers, new LinkEvents()));
    }
  }

  String site() {
    return site;
  }

  /**
   * Sends the call once, to the given node whatever its state, or to {@link #ANY_NODE}. It does not
   * enter the log after the deadline, which is on {@link Timers#nanos}. The listener may start
   * further attempts.
   */
  public void attempt(Call call, int node, long deadlineNanos, AttemptListener listener) {
    attempt(call, node, deadlineNanos, deadlineNanos, deadlineNanos, listener);
  }

  /**
   * Likewise, for one of several attempts at a call.
   *
   * @param awaitedUntilNanos a node that stays responsive has until then to answer
   * @param promisedNanos the call's own deadline. Only that allows for slewed clocks, since an
   *     attempt that enters behind its retry's refusal is not charged anyway
   */
  void attempt(
      Call call,
      int node,
      long deadlineNanos,
      long awaitedUntilNanos,
      long promisedNanos,
      AttemptListener listener) {
    if (closed) {
      listener.unanswered(node == ANY_NODE ? router.lastTried() : node, Silence.NOT_SENT);
      return;
    }
    Attempt attempt =
        open.open(unresolved.contains(call) ? call.asRetry() : call, deadlineNanos, listener);
    attempt.awaitedUntilNanos = awaitedUntilNanos;
    attempt.promisedNanos = promisedNanos;
    Priority priority = Priority.of(attempt.call, timers.wallMillis());
    if (node == ANY_NODE) {
      unpinned.of(priority).add(attempt);
    } else {
      Link link = links.get(node);
      assign(attempt, link);
      link.pinned.of(priority).add(attempt);
      link.openSoon();
    }
    scheduleFlush();
  }

  /** For a retry: the node that left a call undecided may itself be at fault. */
  void avoid(int node) {
    router.avoid(links.get(node));
  }

  /** Ends every attempt and stream, and leaves no timer that sets another. */
  public void close() {
    closed = true;
    links.forEach(Link::close);
    open.all().forEach(attempt -> abandon(attempt, Silence.BROKEN));
  }

  /**
   * Batches leave no closer together than this, since a message costs both ends as much as dozens
   * of the calls in it. A call that follows a quiet spell does not wait.
   */
  public long batchGapNanos() {
    long askedNanos = Math.min(router.askedGapNanos(), MAX_ASKED_GAP_NANOS);
    return Math.max(Math.max(paceNanos, askedNanos), CallBatches.MIN_GAP_NANOS);
  }

  /** What the node that was last tried says that a slow link between sites adds to a round trip. */
  long addedDelayNanos() {
    NodeHint hint = links.get(router.lastTried()).hint();
    return hint == null ? 0 : Math.max(0, hint.addedDelayNanos());
  }

  /** For people: why a node was last found unreachable. */
  String lastFailure() {
    return lastFailure;
  }

  private void tick() {
    if (closed) {
      return;
    }
    timers.schedule(TICK_NANOS, this::tick);
    adjustPace();
    unpinned.forgetEnded();
    unresolved.forgetOld(timers.nanos());
    router.maintain(!unpinned.isEmpty());
    for (Link link : links) {
      link.pinned.forgetEnded();
      if (!link.pinned.isEmpty()) {
        link.openSoon();
        scheduleFlush();
      }
    }
    if (!unpinned.isEmpty()) {
      scheduleFlush();
    }
  }

  /** It widens slowly, so that the answers that follow a pause delay no more calls. */
  private void adjustPace() {
    if (quickestThisTickNanos != Long.MAX_VALUE) {
      long fittingNanos = Math.min(quickestThisTickNanos / BATCHES_PER_ANSWER, MAX_BATCH_GAP_NANOS);
      paceNanos = Math.min(fittingNanos, batchGapNanos() * 5 / 4);
      quickestThisTickNanos = Long.MAX_VALUE;
    }
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      timers.schedule(Math.max(0, nextFlushNanos - timers.nanos()), this::flush);
    }
  }

  private void flush() {
    flushScheduled = false;
    long nowNanos = timers.nanos();
    nextFlushNanos = nowNanos + batchGapNanos();
    sendPinned(nowNanos);
    Link choice = router.choice(unpinned);
    while (choice != null && choice.takesAnyOf(unpinned)) {
      sendBatch(unpinned, choice, nowNanos);
      choice = router.choice(unpinned);
    }
    for (Priority priority : Priority.ALL) {
      for (Link link : links) {
        Window window = link.window(priority);
        window.noteHolding(!window.hasRoom(), nowNanos);
        turnAway(link.pinned, priority, link, nowNanos);
      }
      if (choice != null) {
        turnAway(unpinned, priority, choice, nowNanos);
      }
    }
  }

  /**
   * The nodes take turns, or a storm of retries would cost each a message in every round. A longer
   * gap has more turns, since a call must not wait out one gap for each node.
   */
  private void sendPinned(long nowNanos) {
    long turns = Math.max(1, batchGapNanos() / CallBatches.MIN_GAP_NANOS);
    for (int tried = 0; tried < links.size() && turns > 0; tried++) {
      lastTurn = (lastTurn + 1) % links.size();
      Link link = links.get(lastTurn);
      if (link.canSendPinned()) {
        while (link.canSendPinned()) {
          sendBatch(link.pinned, link, nowNanos);
        }
        turns--;
      }
    }
    if (links.stream().anyMatch(Link::canSendPinned)) {
      scheduleFlush();
    }
  }

  private void turnAway(Queues queues, Priority priority, Link link, long nowNanos) {
    ArrayDeque<Attempt> queue = queues.of(priority);
    Window window = link.window(priority);
    while (!queue.isEmpty() && window.turnsAway(queue.element().startedNanos, nowNanos)) {
      answer(queue.remove(), link, NO_ROOM);
    }
  }

  private static void sendBatch(Queues queues, Link link, long nowNanos) {
    var batch = new ArrayList<TimedCall>(Math.min(queues.size(), MAX_BATCH_CALLS));
    for (Priority priority : Priority.ALL) {
      ArrayDeque<Attempt> queue = queues.of(priority);
      Window window = link.window(priority);
      while (!queue.isEmpty() && batch.size() < MAX_BATCH_CALLS && window.hasRoom()) {
        Attempt attempt = queue.remove();
        long timeoutNanos = attempt.timeoutNanos(nowNanos);
        if (!attempt.ended && timeoutNanos > 0) {
          if (link.holdsForAReading(attempt, nowNanos)) {
            queue.addFirst(attempt);
            break;
          }
          assign(attempt, link);
          attempt.window = window;
          window.callSent();
          link.sent++;
          batch.add(new TimedCall(attempt.tag, attempt.call, timeoutNanos));
        }
      }
    }
    if (!batch.isEmpty()) {
      link.send(nowNanos, batch);
    }
  }

  private static void assign(Attempt attempt, Link link) {
    if (attempt.link == null) {
      attempt.link = link;
      link.attempts++;
    }
  }

  private void expire(Attempt attempt) {
    long leftNanos = attempt.awaitedUntilNanos - timers.nanos();
    boolean inGoodHands = attempt.isSent() && attempt.link != null && attempt.link.hint() != null;
    if (leftNanos > 0 && inGoodHands && !attempt.ended) {
      timers.schedule(Math.min(leftNanos, TICK_NANOS), () -> expire(attempt));
    } else {
      abandon(attempt, Silence.TIMED_OUT);
    }
  }

  private void answer(Attempt attempt, Link from, Reply reply) {
    if (end(attempt)) {
      if (reply instanceof Reply.Problem problem && problem.code().unresolved()) {
        unresolved.add(attempt.call, timers.nanos());
      }
      attempt.listener.answered(from.node, reply);
    }
  }

  private void abandon(Attempt attempt, Silence ifSent) {
    if (end(attempt)) {
      unresolved.add(attempt.call, timers.nanos());
      int node = attempt.link == null ? router.lastTried() : attempt.link.node;
      attempt.listener.unanswered(node, attempt.isSent() ? ifSent : Silence.NOT_SENT);
    }
  }

  /** Returns false if it had ended already, as when a listener closes the dispatcher. */
  private boolean end(Attempt attempt) {
    if (attempt.ended) {
      return false;
    }
    open.end(attempt);
    if (attempt.link != null) {
      attempt.link.attempts--;
      attempt.link.sent -= attempt.isSent() ? 1 : 0;
    }
    if (attempt.window != null) {
      attempt.window.callEnded();
    }
    return true;
  }

  private final class LinkEvents implements Link.Events {
    @Override
    public void changed() {
      router.reconsider();
      scheduleFlush();
    }

    @Override
    public void waitedOnWan(Link link, long tag) {
      Attempt attempt = open.find(tag);
      if (attempt != null && attempt.link == link) {
        attempt.listener.waitedOnWan();
      }
    }

    @Override
    public void replied(Link link, long tag, Reply reply) {
      Attempt attempt = open.find(tag);
      if (attempt != null && attempt.link == link) {
        quickestThisTickNanos =
            Math.min(quickestThisTickNanos, link.heardNanos() - attempt.startedNanos);
        answer(attempt, link, reply);
      }
      if (link.window(Priority.FRESH).isHolding() || link.window(Priority.OVERDUE).isHolding()) {
        scheduleFlush();
      }
    }

    @Override
    public boolean awaits(Link link, long tag) {
      Attempt attempt = open.find(tag);
      return attempt != null && attempt.link == link;
    }

    @Override
    public void closed(Link link, Reply.Problem why) {
      lastFailure = "node " + link.node + ": " + why.detail();
      changed();
      boolean turnedAway = link.objects();
      if (!router.hearsAnyNode() && turnedAway) {
        links.forEach(Link::maybeOpen); // The others may not agree.
      } else if (!router.hearsAnyNode()) {
        router.scout();
      }
      if (link.attempts == 0 && !turnedAway) {
        return;
      }
      var refusal = new Reply.Problem(why.code(), lastFailure);
      for (Attempt attempt : open.all()) {
        boolean hopeless =
            turnedAway
                && (attempt.link == null
                    ? router.siteObjects(link, attempt.startedNanos)
                    : attempt.link == link);
        if (hopeless && !attempt.isSent()) {
          answer(attempt, link, refusal);
        } else if (attempt.link == link) {
          abandon(attempt, Silence.BROKEN);
        }
      }
    }
  }
}
