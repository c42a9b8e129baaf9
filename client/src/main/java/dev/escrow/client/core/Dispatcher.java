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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Makes single attempts at one site: picks the node, sends in batches, and ends each attempt once,
 * by a few milliseconds after its deadline. It never sends an attempt twice.
 *
 * <p>Only the room in a node's {@link Window} and the {@link Credit} decide how much is sent. The
 * rest waits in {@link Queues}, where it costs nothing until it is sent or its time is up, and is
 * then answered {@code overloaded}. No task works through those that wait, so their number never
 * stops the sending.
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
  private static final int MAX_DEMOTED = 16 * MAX_BATCH_CALLS;
  private static final long TICK_NANOS = MILLISECONDS.toNanos(20);
  private static final Reply NO_ROOM =
      new Reply.Problem(
          Code.OVERLOADED, "the site is behind with its calls, so this one was not sent");

  private final String site;
  private final Connector connector;
  private final Timers timers;
  private final List<Link> links = new ArrayList<>();
  private final Router router;
  private final Alarms alarms;
  private final Consumer<Attempt> onAlarm = this::expire;
  private final SentAttempts sent = new SentAttempts();
  private final Queues unpinned = new Queues();

  /** Unsent attempts that have no time left, and only await their alarms. */
  private final Line expiring = new Line();

  private final Unresolved unresolved = new Unresolved();
  private final Credit credit;

  /** Where the unpinned attempts were to go in the last round of sending, if anywhere. */
  private @Nullable Link chosen;

  private long nextTag;
  private long lastExpiryNanos;
  private boolean parks = true;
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
    this.lastExpiryNanos = nextFlushNanos;
    this.alarms = new Alarms(timers);
    this.credit = new Credit(timers, this::enqueue);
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
    if (closed) {
      listener.unanswered(node == ANY_NODE ? router.lastTried() : node, Silence.NOT_SENT);
    } else {
      var unused = attempt(call, node, deadlineNanos, deadlineNanos, deadlineNanos, listener);
    }
  }

  /**
   * Likewise, for one of several attempts at a call. If it cannot be sent in its own time, it waits
   * until the call's deadline, and its time begins again when it is sent.
   *
   * @param awaitedUntilNanos a node that stays responsive has until then to answer
   * @param promisedNanos the call's own deadline. Only that allows for slewed clocks, since an
   *     attempt that enters behind its retry's refusal is not charged anyway
   */
  Attempt attempt(
      Call call,
      int node,
      long deadlineNanos,
      long awaitedUntilNanos,
      long promisedNanos,
      AttemptListener listener) {
    var attempt = new Attempt(nextTag++, call, promisedNanos, listener, onAlarm);
    attempt.startedNanos = timers.nanos();
    attempt.deadlineNanos = deadlineNanos;
    attempt.awaitedUntilNanos = awaitedUntilNanos;
    attempt.knownHash = unresolved.find(call);
    attempt.isRetry = attempt.knownHash != Unresolved.ABSENT;
    expireAfter(deadlineNanos, attempt);
    if (node != ANY_NODE) {
      assign(attempt, links.get(node));
      links.get(node).openSoon();
    }
    if (!credit.withholds(attempt)) {
      enqueue(attempt);
    }
    return attempt;
  }

  private void enqueue(Attempt attempt) {
    Priority priority =
        attempt.isRetry ? Priority.OVERDUE : Priority.of(attempt.call, timers.wallMillis());
    queuesOf(attempt).add(attempt, priority);
    scheduleFlush();
  }

  private Queues queuesOf(Attempt unsent) {
    return unsent.link == null ? unpinned : unsent.link.pinned;
  }

  /** Attempts that follow each other with nearly the same deadline expire together. */
  private void expireAfter(long deadlineNanos, Attempt attempt) {
    long slackNanos = lastExpiryNanos - deadlineNanos;
    if (slackNanos > Attempt.EXPIRY_SLACK_NANOS
        || slackNanos < Attempt.EXPIRY_SLACK_NANOS - Alarms.GRAIN_NANOS) {
      lastExpiryNanos = deadlineNanos + Attempt.EXPIRY_SLACK_NANOS;
    }
    alarms.set(attempt, lastExpiryNanos);
  }

  /** Says that this is one of several, each for a part of its site's accounts. */
  public void noteDivided() {
    router.noteDivided();
  }

  /** From now on no attempt waits beyond its own time. */
  void stopParking() {
    parks = false;
    List<Attempt> unsent = unpinned.copy();
    unsent.addAll(credit.withheld());
    for (Attempt attempt : unsent) {
      if (attempt.isParked) {
        abandon(attempt, Silence.NOT_SENT);
      }
    }
  }

  /** For a retry: the node that left a call undecided may itself be at fault. */
  void avoid(int node) {
    router.avoid(links.get(node));
  }

  /** Ends every attempt and stream, and leaves no timer that sets another. */
  public void close() {
    closed = true;
    links.forEach(Link::close);
    openAt(links, true).forEach(attempt -> abandon(attempt, Silence.BROKEN));
  }

  /** Oldest first. */
  private List<Attempt> openAt(List<Link> some, boolean withUnpinned) {
    List<Attempt> open = sent.copy();
    open.addAll(expiring.copy());
    open.addAll(credit.withheld());
    open.removeIf(attempt -> attempt.link == null ? !withUnpinned : !some.contains(attempt.link));
    some.forEach(link -> open.addAll(link.pinned.copy()));
    if (withUnpinned) {
      open.addAll(unpinned.copy());
    }
    open.sort(Comparator.comparingLong(attempt -> attempt.tag));
    return open;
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
    unresolved.forgetOld(timers.nanos());
    credit.tick();
    router.maintain(!unpinned.isEmpty());
    for (Link link : links) {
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
    chosen = choice;
    for (Priority priority : Priority.ALL) {
      for (Link link : links) {
        Window window = link.window(priority);
        window.noteHolding(!window.hasRoom(), nowNanos);
        turnAwayPinned(link, priority, nowNanos);
      }
      if (choice != null) {
        demoteStale(unpinned, priority, choice, nowNanos);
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

  /** Another node may have room, so their callers are told soon. */
  private void turnAwayPinned(Link link, Priority priority, long nowNanos) {
    for (int left = Alarms.MOST_IN_A_TASK; left > 0; left--) {
      Attempt oldest = link.pinned.oldest(priority);
      if (oldest == null || !link.window(priority).turnsAway(oldest.startedNanos, nowNanos)) {
        return;
      }
      answer(oldest, link, NO_ROOM);
    }
    scheduleFlush();
  }

  private void demoteStale(Queues queues, Priority priority, Link link, long nowNanos) {
    if (!link.window(priority).isHolding()) {
      return;
    }
    for (int left = MAX_DEMOTED; left > 0; left--) {
      Attempt oldest = queues.oldest(priority);
      if (oldest == null || !oldest.isStale(nowNanos)) {
        return;
      }
      demote(oldest);
    }
    scheduleFlush();
  }

  private void demote(Attempt attempt) {
    if (!credit.holds(attempt)) {
      queuesOf(attempt).demote(attempt);
    }
    attempt.isRetry = attempt.isRetry || attempt.call.writes();
    if (mayPark(attempt)) {
      attempt.isParked = true;
      alarms.set(attempt, Alarms.rounded(attempt.promisedNanos));
      attempt.listener.heldBack();
    }
  }

  private boolean mayPark(Attempt attempt) {
    return parks && !attempt.isParked && attempt.promisedNanos - attempt.deadlineNanos > 0;
  }

  private void sendBatch(Queues queues, Link link, long nowNanos) {
    var batch = new ArrayList<TimedCall>(Math.min(queues.size(), MAX_BATCH_CALLS));
    for (Priority priority : Priority.ALL) {
      Window window = link.window(priority);
      int room = Math.min(window.room(), MAX_BATCH_CALLS - batch.size());
      Attempt attempt = queues.next(priority, room);
      for (; attempt != null && room > 0; room--) {
        Attempt newer = attempt.newer;
        if (attempt.isParked) {
          attempt.restart(nowNanos);
          expireAfter(attempt.deadlineNanos, attempt);
        }
        long timeoutNanos = attempt.timeoutNanos(nowNanos);
        if (timeoutNanos > 0 && link.holdsForAReading(attempt, nowNanos)) {
          break;
        }
        if (timeoutNanos <= 0) {
          expiring.add(attempt);
        } else {
          Line.leave(attempt);
          assign(attempt, link);
          attempt.window = window;
          window.callSent();
          link.sent++;
          sent.add(attempt);
          Call call = attempt.isRetry ? attempt.call.asRetry() : attempt.call;
          batch.add(new TimedCall(attempt.tag, call, timeoutNanos));
        }
        attempt = newer;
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
    Link link = attempt.link == null ? chosen : attempt.link;
    if (attempt.isSent()) {
      long nowNanos = timers.nanos();
      long leftNanos = attempt.awaitedUntilNanos - nowNanos;
      if (leftNanos > 0 && link != null && link.hint() != null) {
        alarms.set(attempt, Alarms.rounded(nowNanos + Math.min(leftNanos, TICK_NANOS)));
      } else {
        abandon(attempt, Silence.TIMED_OUT);
      }
    } else if (mayPark(attempt)) {
      demote(attempt);
      scheduleFlush();
    } else if (link != null && (link.isHolding() || credit.holds(attempt))) {
      answer(attempt, link, NO_ROOM);
    } else {
      abandon(attempt, Silence.NOT_SENT);
    }
  }

  private void answer(Attempt attempt, Link from, Reply reply) {
    if (end(attempt)) {
      if (reply instanceof Reply.Problem problem && problem.code().unresolved()) {
        noteUnresolved(attempt);
      }
      attempt.listener.answered(from.node, reply);
    }
  }

  private void abandon(Attempt attempt, Silence ifSent) {
    if (end(attempt)) {
      noteUnresolved(attempt);
      int node = attempt.link == null ? router.lastTried() : attempt.link.node;
      attempt.listener.unanswered(node, attempt.isSent() ? ifSent : Silence.NOT_SENT);
    }
  }

  private void noteUnresolved(Attempt attempt) {
    if (attempt.knownHash == Unresolved.ABSENT) {
      unresolved.add(attempt.call, timers.nanos());
    } else {
      unresolved.add(attempt.knownHash, timers.nanos());
    }
  }

  /** Returns false if it had ended already, as when a listener closes the dispatcher. */
  private boolean end(Attempt attempt) {
    if (attempt.ended) {
      return false;
    }
    attempt.ended = true;
    alarms.cancel(attempt);
    Line.leave(attempt);
    if (attempt.link != null) {
      attempt.link.attempts--;
      attempt.link.sent -= attempt.isSent() ? 1 : 0;
    }
    if (attempt.window != null) {
      attempt.window.callEnded();
      sent.remove(attempt);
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
      Attempt attempt = sent.find(tag);
      if (attempt != null && attempt.link == link) {
        attempt.listener.waitedOnWan();
      }
    }

    @Override
    public void replied(Link link, long tag, Reply reply) {
      Attempt attempt = sent.find(tag);
      if (attempt != null && attempt.link == link) {
        quickestThisTickNanos =
            Math.min(quickestThisTickNanos, link.heardNanos() - attempt.startedNanos);
        credit.answered(attempt.call, reply);
        answer(attempt, link, reply);
      }
      if (link.isHolding()) {
        scheduleFlush();
      }
    }

    @Override
    public boolean awaits(Link link, long tag) {
      Attempt attempt = sent.find(tag);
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
      for (Attempt attempt : openAt(List.of(link), turnedAway && !router.hearsAnyNode())) {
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
