package dev.escrow.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.api.Behind;
import dev.escrow.api.Call;
import dev.escrow.api.CallBatches;
import dev.escrow.api.Code;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.host.Loop;
import dev.escrow.node.request.CallBatch;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Intake;
import dev.escrow.node.request.SiteMoment;
import dev.escrow.server.machine.Arrivals;
import dev.escrow.server.security.Access;
import dev.escrow.server.security.Guard;
import io.netty.channel.Channel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What lies between the doors and the node. Doors read and write on threads of their own, so that a
 * flood of callers cannot delay a heartbeat; calls cross to the loop and back in batches.
 *
 * <p>The node sheds the load that its log cannot carry. What the doors cannot even read in time is
 * shed here, before it is fingerprinted.
 */
public final class Ingress {
  /**
   * The node sheds load long before this. It bounds what can pile up behind a stalled loop. One
   * token may have half of it.
   */
  private static final int MAX_OPEN_CALLS = 400_000;

  private static final long TOKEN_REVIEW_MILLIS = 250;

  /**
   * How long an answer that invites a retry is held for a caller who cannot confirm an attempt.
   * Doors date calls a little too early, so a retry that came any sooner would seem to have been
   * overtaken by that answer, and be told "unavailable": see journal/only-the-caller-revives.md.
   */
  private static final long REFUSAL_HOLD_MILLIS = Arrivals.SWEEP_MILLIS + 10;

  private static final long SLOW_REFUSAL_NANOS = MILLISECONDS.toNanos(100);

  private static final Reply.Problem FULL =
      new Reply.Problem(Code.OVERLOADED, "this node has too many calls open");
  private static final Reply.Problem BEHIND =
      new Reply.Problem(Code.OVERLOADED, "this node is behind with its calls");
  private static final Reply.Problem STOPPING =
      new Reply.Problem(Code.UNAVAILABLE, "this node is stopping; try another");

  private final Loop loop;
  private final List<Part> parts;
  private final Orders orders;
  private final Guard guard;
  private final Metrics metrics;
  private final Supplier<View> view;
  private final HotAccounts hotAccounts;
  private final Shares openCalls = new Shares(MAX_OPEN_CALLS);
  private final FeedReads feedReads = new FeedReads(this);
  private final Map<ScheduledExecutorService, Laps> lapsByThread = new ConcurrentHashMap<>();
  private final long process = new SecureRandom().nextLong();
  private volatile boolean draining;
  private volatile boolean closed;

  /**
   * @param loop the site's, which the parts may share
   */
  public Ingress(Loop loop, Engine engine, Guard guard, Metrics metrics, Supplier<View> view) {
    this.loop = loop;
    this.parts = engine.parts();
    this.orders = new Orders(loop, engine);
    this.guard = guard;
    this.metrics = metrics;
    this.view = view;
    hotAccounts = new HotAccounts(loop.nanos());
  }

  /** One connection's end of a session. Its methods run on that connection's thread. */
  public interface Listener {
    void reply(long tag, Reply reply);

    /** See {@link Caller#waitedOnWan}. */
    default void waitedOnWan(long tag) {}

    /** Follows each run of replies. */
    void flush();

    /**
     * From any thread: whether the caller itself can be asked. A proxy would answer a probe of the
     * connection.
     */
    default boolean answersQuestions() {
      return false;
    }

    /** See {@link Caller#confirmWaiting}. No answer may ever come. */
    default void askIfWaiting(long tag, Consumer<Boolean> answer) {
      answer.accept(false);
    }
  }

  public Session open(Channel socket, Listener listener) {
    return new Session(socket, listener);
  }

  /** Runs an operator's errand on the loop. Its right to has been checked. */
  public void order(Consumer<Orders> errand) {
    loop.execute(() -> errand.accept(orders));
  }

  public int parts() {
    return parts.size();
  }

  public FeedReads feedReads() {
    return feedReads;
  }

  public long nanos() {
    return loop.nanos();
  }

  public Stamp stamp() {
    List<SiteMoment> moments = parts.stream().map(part -> part.backend().moment()).toList();
    return new Stamp(view().site(), moments, process, loop.nanos());
  }

  public Guard guard() {
    return guard;
  }

  public Metrics metrics() {
    return metrics;
  }

  public View view() {
    return view.get();
  }

  public List<HotAccounts.Heat> hottestAccounts() {
    return hotAccounts.hottest(loop.nanos());
  }

  public int openCalls() {
    return openCalls.taken();
  }

  /** Calls are still served, but connections end as soon as they owe nothing. */
  public void drain() {
    draining = true;
  }

  public boolean isDraining() {
    return draining;
  }

  /** Turns new calls away. Those that are open still get their replies. */
  public void close() {
    closed = true;
  }

  private Reply withHorizon(Reply reply) {
    return LookupHorizon.appliesTo(reply)
        ? LookupHorizon.notCharged(view().lookupHorizonSeconds())
        : reply;
  }

  /** See {@link Caller#replyYes}. */
  private record Charged(CallBatch calls, String site) {}

  /** The calls of one connection or stream, for use on its thread. Each gets exactly one reply. */
  public final class Session {
    private final ScheduledExecutorService thread;
    private final Laps laps;
    private final Backlog backlog = new Backlog();
    private final Listener listener;

    /** By part. Each is made with the first call that it takes. */
    private final @Nullable Outbox[] outboxes = new Outbox[parts.size()];

    private final Tickets tickets = new Tickets();
    private int offered;
    private int expected = 1;

    /** The latest token, against which all of the session's open calls count. */
    private String token = "";

    private long waitedNanos;
    private long earliestNanos;
    private boolean datedByCaller;
    private @Nullable List<SiteMoment> stamped;

    // Written on the loops.
    private volatile long crossingNanos;
    private volatile Behind nodeBehind = Behind.NONE;

    private volatile boolean hungUp;

    /** The open calls that asked to wait, by their tags, each with the check of its token. */
    private final Map<Long, Future<?>> tokenReviews = new HashMap<>();

    /** The tags of those whose tokens have lapsed. The loop reads it. */
    private final Set<Long> lapsed = ConcurrentHashMap.newKeySet();

    private Session(Channel socket, Listener listener) {
      this.thread = socket.eventLoop();
      this.listener = listener;
      laps = lapsByThread.computeIfAbsent(thread, _ -> new Laps(loop, thread));
    }

    /** The calls that are offered next reached this machine no sooner than that. */
    public void noteArrival(long earliestNanos) {
      this.earliestNanos = earliestNanos;
      datedByCaller = false;
      stamped = null;
    }

    /**
     * Adds that those calls may be as old as the stamp, and returns their deadline. The process
     * that issued a stamp counts their time from then, and any other from when they reached its
     * machine.
     */
    public long noteStamp(Stamp stamp, long withinNanos, long deadlineNanos) {
      long nowNanos = loop.nanos();
      long sinceNanos = earliestNanos;
      if (stamp.process() == process) {
        sinceNanos = stamp.nanos();
      } else if (stamp.site().equals(view().site()) && stamp.moments().size() == parts.size()) {
        stamped = stamp.moments();
      } else {
        return deadlineNanos;
      }
      long ageNanos = Math.clamp(nowNanos - sinceNanos, 0, withinNanos);
      earliestNanos = nowNanos - Math.max(ageNanos, nowNanos - earliestNanos);
      return nowNanos + Math.min(withinNanos - ageNanos, deadlineNanos - nowNanos);
    }

    /** The same for calls in the bytes that are being read. */
    public void noteArrival() {
      long longAgoNanos = loop.nanos() - CallBatches.MAX_TIMEOUT_NANOS;
      noteArrival(Arrivals.earliestNanos().orElse(longAgoNanos));
    }

    /** The same by the caller's own estimate: see {@link Intake#addDated}. */
    public void noteCallersDate(long earliestNanos) {
      this.earliestNanos = earliestNanos;
      datedByCaller = true;
    }

    /** For a caller who dates its calls: those offered next have waited this long to be read. */
    public void noteWait(long waitedNanos, long nowNanos) {
      this.waitedNanos = waitedNanos;
      backlog.note(waitedNanos, nowNanos);
    }

    /** A hint that so many calls will be offered before the next {@link #submit}. */
    public void expect(int calls) {
      expected = calls;
    }

    /** A call that is turned away gets its reply at once, with no flush. */
    public void offer(long tag, Call call, Access access, long arrivedNanos, long deadlineNanos) {
      Reply.Problem objection = access.objection(call);
      if (objection == null && access instanceof Access.Granted grant) {
        countAgainst(grant.id());
        objection = obstacle(arrivedNanos);
      }
      if (objection != null) {
        metrics.count(call.kind(), objection);
        listener.reply(tag, objection);
        return;
      }
      hotAccounts.notice(call, arrivedNanos);
      int ticket = tickets.issue(tag, call.kind(), arrivedNanos);
      int part = Parts.of(call.account(), parts.size());
      Intake intake = intakeOf(part);
      if (datedByCaller) {
        intake.addDated(call, earliestNanos, deadlineNanos, ticket);
      } else if (stamped != null) {
        intake.addAfter(stamped.get(part), call, earliestNanos, deadlineNanos, ticket);
      } else {
        intake.add(call, earliestNanos, deadlineNanos, ticket);
      }
      offered++;
    }

    private Intake intakeOf(int part) {
      Outbox outbox = outboxes[part];
      if (outbox == null) {
        outbox = outboxes[part] = new Outbox(parts.get(part));
      }
      if (outbox.gathering == null) {
        outbox.gathering = outbox.part.backend().intake(outbox);
        int share = Math.ceilDiv(expected, parts.size());
        outbox.gathering.expect(parts.size() == 1 ? share : share + share / 4);
      }
      return outbox.gathering;
    }

    /**
     * Offers a call that asked to wait. If its token lapses, the node stops trying and answers that
     * it is undecided, as it does for any calls that are pipelined with it at that moment.
     */
    public void offerAwaiting(
        long tag, Call call, Supplier<Access> access, long arrivedNanos, long deadlineNanos) {
      int before = offered;
      offer(tag, call.awaitingDecision(), access.get(), arrivedNanos, deadlineNanos);
      if (offered > before) {
        Runnable review =
            () -> {
              if (!lapsed.contains(tag) && access.get() instanceof Access.Denied) {
                lapsed.add(tag);
              }
            };
        tokenReviews.put(
            tag,
            thread.scheduleWithFixedDelay(
                review, TOKEN_REVIEW_MILLIS, TOKEN_REVIEW_MILLIS, MILLISECONDS));
      }
    }

    private void endTokenReview(long tag) {
      Future<?> review = tokenReviews.isEmpty() ? null : tokenReviews.remove(tag);
      if (review != null) {
        review.cancel(false);
        lapsed.remove(tag);
      }
    }

    private void countAgainst(String latest) {
      if (!latest.equals(token)) {
        int submitted = tickets.open() - offered;
        openCalls.take(latest, submitted);
        openCalls.take(token, -submitted);
        token = latest;
      }
    }

    private Reply.@Nullable Problem obstacle(long nowNanos) {
      if (closed) {
        return STOPPING;
      }
      if ((laps.isFull(nowNanos) || backlog.turnsAway(waitedNanos, nowNanos))
          && !openCalls.hasReserveFor(token, offered)) {
        return BEHIND;
      }
      return openCalls.hasRoomFor(token, offered) ? null : FULL;
    }

    /** Hands the node all that was offered since the last time. */
    public void submit() {
      expected = 1;
      if (offered > 0) {
        boolean isModest = openCalls.isModest(token, offered);
        openCalls.take(token, offered);
        for (Outbox outbox : outboxes) {
          if (outbox != null && outbox.gathering != null) {
            if (isModest) {
              outbox.gathering.markModest();
            }
            cross(outbox.part, outbox.gathering::submit);
            outbox.gathering = null;
          }
        }
        offered = 0;
      }
    }

    /** From any thread: the caller may have gone, so the node stops retrying calls for it. */
    public void hangUp() {
      hungUp = true;
    }

    /** Runs the task here once a part's loop has had a turn, which shows that it is not stuck. */
    public void afterLoop(int part, Runnable task) {
      cross(parts.get(part), () -> thread.execute(task));
    }

    private void cross(Part part, Runnable task) {
      long leftNanos = loop.nanos();
      part.loop()
          .execute(
              () -> {
                crossingNanos = loop.nanos() - leftNanos;
                nodeBehind = part.backend().behind();
                task.run();
              });
    }

    /** How long calls now wait to be read, then for the loop, and then for their turn. */
    public Behind behind() {
      return nodeBehind.plus(waitedNanos + crossingNanos);
    }

    public int openCalls() {
      return tickets.open();
    }

    public LongStream openTags() {
      return tickets.openTags();
    }

    /** Whether the session's thread has been reading its sockets promptly. */
    public boolean threadKeepsUp() {
      return laps.areShort();
    }

    /** About how much memory it keeps for its calls. */
    public long heldBytes() {
      return tickets.heldBytes();
    }

    /** See {@link #REFUSAL_HOLD_MILLIS}. */
    private void deliverOrHold(IntArrayList answered, List<Reply> replies) {
      if (!listener.answersQuestions()) {
        int prompt = 0;
        for (int i = 0; i < replies.size(); i++) {
          int ticket = answered.getInt(i);
          Reply reply = replies.get(i);
          if (wouldOvertakeARetry(ticket, reply)) {
            Runnable later = () -> deliver(IntArrayList.of(ticket), List.of(reply));
            var _ = thread.schedule(later, REFUSAL_HOLD_MILLIS, MILLISECONDS);
          } else {
            answered.set(prompt, ticket);
            replies.set(prompt++, reply);
          }
        }
        replies.subList(prompt, replies.size()).clear();
      }
      deliver(answered, replies);
    }

    /**
     * The ledger dates a refusal by when its call entered the log, so a slow one is old already.
     */
    private boolean wouldOvertakeARetry(int ticket, Reply reply) {
      if (reply instanceof Reply.Freeze || tickets.kind(ticket) == Call.Kind.SET_THRESHOLD) {
        return true; // A call for another value may follow at once.
      }
      return reply instanceof Reply.Problem problem
          && switch (problem.code()) {
            case NOT_FOUND -> true;
            case INSUFFICIENT, CUT_OFF, FROZEN, UNAVAILABLE ->
                loop.nanos() - tickets.arrivedNanos(ticket) < SLOW_REFUSAL_NANOS;
            default -> false;
          };
    }

    private void deliver(IntArrayList answered, List<Reply> replies) {
      try {
        count(answered, replies);
        for (int i = 0; i < replies.size(); i++) {
          long tag = tickets.handIn(answered.getInt(i));
          endTokenReview(tag);
          listener.reply(tag, withHorizon(replies.get(i)));
        }
        listener.flush();
      } finally {
        openCalls.take(token, -replies.size());
      }
    }

    /** Leaves the flush to the other replies of the same run. */
    private void deliver(Charged charged) {
      CallBatch calls = charged.calls;
      long waitedNanos = loop.nanos() - tickets.arrivedNanos((int) calls.tag(0));
      var first = new Reply.Yes(calls.units(0), charged.site, false);
      double units = 0;
      try {
        for (int i = 0; i < calls.size(); i++) {
          units += calls.units(i);
          long tag = tickets.handIn((int) calls.tag(i));
          listener.reply(tag, new Reply.Yes(calls.units(i), charged.site, false));
        }
      } finally {
        openCalls.take(token, -calls.size());
      }
      metrics.count(Call.Kind.REDEEM, first, waitedNanos, calls.size(), units);
    }

    /** Calls that came together mostly fare alike, and each such run is counted at once. */
    private void count(IntArrayList answered, List<Reply> replies) {
      long now = loop.nanos();
      int end = 0;
      for (int start = 0; start < replies.size(); start = end) {
        Call.Kind kind = tickets.kind(answered.getInt(start));
        long arrivedNanos = tickets.arrivedNanos(answered.getInt(start));
        int result = Metrics.result(replies.get(start));
        double units = 0;
        while (end < replies.size()
            && tickets.kind(answered.getInt(end)) == kind
            && tickets.arrivedNanos(answered.getInt(end)) == arrivedNanos
            && Metrics.result(replies.get(end)) == result) {
          units += Metrics.units(replies.get(end++));
        }
        metrics.count(kind, replies.get(start), now - arrivedNanos, end - start, units);
      }
    }

    /** The session's end on a part's loop. */
    private final class Outbox implements Caller {
      private final Part part;

      /** The calls offered since the last crossing. Only the session's thread uses it. */
      private @Nullable Intake gathering;

      private IntArrayList answered = new IntArrayList();
      private List<Reply> replies = new ArrayList<>();
      private final List<Charged> charged = new ArrayList<>();
      private final IntArrayList waitedOnWan = new IntArrayList();

      Outbox(Part part) {
        this.part = part;
      }

      @Override
      public void waitedOnWan(long ticket) {
        waitedOnWan.add((int) ticket);
      }

      @Override
      public void reply(long ticket, Reply reply) {
        answered.add((int) ticket);
        replies.add(reply);
      }

      @Override
      public void replyYes(CallBatch calls, String site) {
        charged.add(new Charged(calls, site));
      }

      @Override
      public boolean isWaiting() {
        return !hungUp && !closed && lapsed.isEmpty();
      }

      @Override
      public boolean answersQuestions() {
        return listener.answersQuestions();
      }

      @Override
      public void confirmWaiting(long ticket, Consumer<Boolean> reply) {
        Consumer<Boolean> tell =
            waits -> part.loop().execute(() -> reply.accept(waits && isWaiting()));
        thread.execute(() -> listener.askIfWaiting(tickets.tag((int) ticket), tell));
      }

      @Override
      public void flush() {
        if (!waitedOnWan.isEmpty()) {
          IntArrayList marked = waitedOnWan.clone();
          waitedOnWan.clear();
          thread.execute(() -> marked.forEach(ticket -> listener.waitedOnWan(tickets.tag(ticket))));
        }
        if (!replies.isEmpty() || !charged.isEmpty()) {
          List<Charged> yeses = List.copyOf(charged);
          charged.clear();
          IntArrayList theirTickets = answered;
          List<Reply> batch = replies;
          int room = Math.min(batch.size(), Tickets.KEPT_TICKETS);
          answered = new IntArrayList(room);
          replies = new ArrayList<>(room);
          nodeBehind = part.backend().behind();
          thread.execute(
              () -> {
                yeses.forEach(Session.this::deliver);
                deliverOrHold(theirTickets, batch);
              });
        }
      }
    }
  }
}
