package dev.escrow.server.door;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.host.Loop;
import dev.escrow.node.Caller;
import dev.escrow.server.security.Access;
import dev.escrow.server.security.Guard;
import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * What lies between the doors and the node. Doors read and write on threads of their own, so that a
 * flood of callers cannot delay a heartbeat; calls cross to the loop and back in batches.
 */
public final class Lobby {
  /** The node sheds load long before this. It bounds what can pile up behind a stalled loop. */
  private static final int MAX_OPEN_CALLS = 200_000;

  private static final Reply.Problem FULL =
      new Reply.Problem(Code.OVERLOADED, "this node has too many calls open");
  private static final Reply.Problem STOPPING =
      new Reply.Problem(Code.UNAVAILABLE, "this node is stopping; try another");

  private final Loop loop;
  private final Backend backend;
  private final Guard guard;
  private final Metrics metrics;
  private final Supplier<View> view;
  private final HotAccounts hotAccounts;
  private final AtomicInteger openCalls = new AtomicInteger();
  private volatile boolean closed;

  public Lobby(Loop loop, Backend backend, Guard guard, Metrics metrics, Supplier<View> view) {
    this.loop = loop;
    this.backend = backend;
    this.guard = guard;
    this.metrics = metrics;
    this.view = view;
    hotAccounts = new HotAccounts(loop.nanos());
  }

  /** One connection's end of a session. Both methods run on that connection's thread. */
  public interface Listener {
    void reply(long tag, Reply reply);

    /** Follows each run of replies. */
    void flush();
  }

  public Session open(Executor thread, Listener listener) {
    return new Session(thread, listener);
  }

  public long nanos() {
    return loop.nanos();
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
    return openCalls.get();
  }

  /** Turns new calls away. Those that are open still get their replies. */
  public void close() {
    closed = true;
  }

  private record Ticket(long tag, Call.Kind kind, long arrivedNanos) {}

  private record Answer(long serial, Reply reply) {}

  /** The calls of one connection or stream, for use on its thread. Each gets exactly one reply. */
  public final class Session {
    private final Executor thread;
    private final Listener listener;
    private final Outbox outbox = new Outbox();
    private final LongObjectHashMap<Ticket> tickets = new LongObjectHashMap<>();
    private List<Runnable> submissions = new ArrayList<>();
    private long nextSerial;

    private Session(Executor thread, Listener listener) {
      this.thread = thread;
      this.listener = listener;
    }

    /** A call that is turned away gets its reply at once, with no flush. */
    public void offer(long tag, Call call, Access access, long arrivedNanos, long deadlineNanos) {
      Reply.Problem objection = access.objection(call);
      if (objection == null && closed) {
        objection = STOPPING;
      } else if (objection == null && openCalls.get() + submissions.size() >= MAX_OPEN_CALLS) {
        objection = FULL;
      }
      if (objection != null) {
        metrics.count(call.kind(), objection);
        listener.reply(tag, objection);
        return;
      }
      hotAccounts.notice(call, arrivedNanos);
      long serial = nextSerial++;
      tickets.put(serial, new Ticket(tag, call.kind(), arrivedNanos));
      submissions.add(backend.prepare(call, deadlineNanos, outbox, serial));
    }

    /** Hands the node all that was offered since the last time. */
    public void submit() {
      if (!submissions.isEmpty()) {
        List<Runnable> batch = submissions;
        submissions = new ArrayList<>();
        openCalls.addAndGet(batch.size());
        loop.execute(() -> batch.forEach(Runnable::run));
      }
    }

    /** Runs the task here once the loop has had a turn, which shows that it is not stuck. */
    public void afterLoop(Runnable task) {
      loop.execute(() -> thread.execute(task));
    }

    public int openCalls() {
      return tickets.size();
    }

    private void deliver(List<Answer> answers) {
      long now = loop.nanos();
      try {
        for (Answer answer : answers) {
          Ticket ticket = tickets.remove(answer.serial());
          metrics.count(ticket.kind(), answer.reply());
          metrics.waited(ticket.kind(), now - ticket.arrivedNanos());
          listener.reply(ticket.tag(), answer.reply());
        }
        listener.flush();
      } finally {
        openCalls.addAndGet(-answers.size());
      }
    }

    /** The session's end on the loop. */
    private final class Outbox implements Caller {
      private List<Answer> answers = new ArrayList<>();

      @Override
      public void reply(long serial, Reply reply) {
        answers.add(new Answer(serial, reply));
      }

      @Override
      public void flush() {
        if (!answers.isEmpty()) {
          List<Answer> batch = answers;
          answers = new ArrayList<>();
          thread.execute(() -> deliver(batch));
        }
      }
    }
  }
}
