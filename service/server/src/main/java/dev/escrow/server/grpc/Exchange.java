package dev.escrow.server.grpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.api.Call;
import dev.escrow.api.CallBatches;
import dev.escrow.api.Code;
import dev.escrow.api.Messages;
import dev.escrow.api.OpenQuestions;
import dev.escrow.api.Reply;
import dev.escrow.api.ReplyBatches;
import dev.escrow.api.Window;
import dev.escrow.api.v1.CallBatch;
import dev.escrow.api.v1.ReplyBatch;
import dev.escrow.node.status.NodeStatus;
import dev.escrow.server.ingress.BufferAge;
import dev.escrow.server.ingress.Ingress;
import dev.escrow.server.ingress.View;
import dev.escrow.server.machine.Arrivals;
import dev.escrow.server.security.Access;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.channel.Channel;
import java.util.OptionalLong;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * One batching stream, on its connection's thread. It takes the next batch only while few enough
 * calls are open and the caller is reading its replies; otherwise HTTP/2 holds the caller back.
 */
final class Exchange implements StreamObserver<CallBatch>, Ingress.Listener {
  private static final int MAX_OPEN_CALLS = Window.WIDEST;

  /** Keeps a message far below the 4 MiB that gRPC clients accept by default. */
  private static final int MAX_BATCH_REPLIES = 2_048;

  /** So few bytes fill no window, so they hold no batch up at its caller. */
  private static final int FEW_BYTES = 32 << 10;

  /** A batch that is read within this time of the earliest that it can have come has not waited. */
  private static final long PROMPT_NANOS = MILLISECONDS.toNanos(50);

  private static final Reply.Problem CUT_SHORT =
      new Reply.Problem(Code.UNAVAILABLE, "its stream is ending; retry with the same ID");

  private final Ingress ingress;
  private final int part;
  private final ScheduledExecutorService thread;
  private final Supplier<Access> access;
  private final ServerCallStreamObserver<ReplyBatch> out;
  private final LongConsumer charge;
  private final Ingress.Session session;
  private final ReplyBatches.Writer replies;
  private final Distance distance;
  private final KeptBatches kept;
  private final OpenQuestions questions = new OpenQuestions();
  private final BufferAge fewBytes = new BufferAge(FEW_BYTES);

  /** About {@link #FEW_BYTES} have been taken since then, or fewer. */
  private long fewSinceNanos;

  private boolean heldBack;
  private long heldBackUntilNanos;
  private long chargedBytes;

  /** The latest batch reached this machine no sooner. */
  private long earliestNanos;

  /** What was being read when the next batch was requested. */
  private OptionalLong requestedAmid = OptionalLong.empty();

  private boolean requested;
  private volatile boolean answersQuestions;
  private boolean pinged;
  private boolean lastBatchRead;
  private boolean ended;

  Exchange(
      Ingress ingress,
      int part,
      Channel socket,
      Supplier<Access> access,
      LongConsumer charge,
      KeptBatches kept,
      ServerCallStreamObserver<ReplyBatch> out) {
    this.ingress = ingress;
    this.part = part;
    this.thread = socket.eventLoop();
    this.access = access;
    this.charge = charge;
    this.kept = kept;
    this.out = out;
    this.session = ingress.open(socket, this);
    this.replies =
        new ReplyBatches.Writer(ingress.view().site(), ingress.view().number(), ingress.parts());
    this.distance = new Distance(ingress.nanos());
    this.heldBackUntilNanos = ingress.nanos();
    earliestNanos =
        Arrivals.earliestNanos().orElse(ingress.nanos() - CallBatches.MAX_TIMEOUT_NANOS);
    fewSinceNanos = ingress.nanos() - CallBatches.MAX_TIMEOUT_NANOS;
  }

  void start(Runnable onEnd) {
    out.disableAutoRequest();
    out.setOnReadyHandler(this::flush);
    var reviews = thread.scheduleWithFixedDelay(this::endIfTokenHasLapsed, 1, 1, SECONDS);
    Runnable closed =
        () -> {
          ended = true;
          session.hangUp();
          reviews.cancel(false);
          chargeInAll(0);
          onEnd.run();
        };
    out.setOnCloseHandler(closed);
    out.setOnCancelHandler(closed);
    send();
    flush();
  }

  private void endIfTokenHasLapsed() {
    if (access.get() instanceof Access.Denied denied) {
      end(denied.problem());
    }
  }

  private void chargeInAll(long bytes) {
    charge.accept(bytes - chargedBytes);
    chargedBytes = bytes;
  }

  /** The problem's code says "not charged", so the calls that may be are answered first. */
  private void end(Reply.Problem problem) {
    if (!ended) {
      session.hangUp();
      session.openTags().forEach(tag -> reply(tag, CUT_SHORT));
      if (replies.size() > 0) {
        send();
      }
      ended = true;
      out.onError(Messages.toError(problem));
    }
  }

  /** Tells the caller who leads, and whether this node is ready. From any thread. */
  void announce() {
    thread.execute(
        () -> {
          if (out.isReady()) {
            send();
          }
        });
  }

  @Override
  public void onNext(CallBatch batch) {
    requested = false;
    Access current = access.get(); // The token may have expired or been revoked since the last.
    if (current instanceof Access.Denied denied) {
      end(denied.problem());
    } else if (batch.getCallsCount() > MAX_OPEN_CALLS) {
      end(new Reply.Problem(Code.TOO_LARGE, "a batch may hold " + MAX_OPEN_CALLS + " calls"));
    }
    if (ended) {
      return;
    }
    answersQuestions |= batch.getAnswersQuestions();
    batch.getConfirmationsList().forEach(questions::receive);
    if (batch.getCallsCount() == 0 && batch.getConfirmationsCount() == 0 && !pinged) {
      pinged = true;
      session.afterLoop(part, this::answerPing);
    }
    long now = ingress.nanos();
    noteArrival(batch, now);
    session.noteWait(queuedNanos(batch, now), now);
    session.expect(batch.getCallsCount());
    CallBatches.read(
        batch,
        now,
        new CallBatches.Receiver() {
          @Override
          public void call(long tag, Call call, long deadlineNanos) {
            session.offer(tag, call, current, now, deadlineNanos);
          }

          @Override
          public void reject(long tag, Reply.Problem problem) {
            reply(tag, problem);
          }
        });
    session.submit();
    flush();
  }

  /** A batch that comes as soon as it is requested has been kept, perhaps as long as the last. */
  private void noteArrival(CallBatch batch, long nowNanos) {
    OptionalLong reading = Arrivals.earliestNanos();
    if (!reading.equals(requestedAmid)) {
      earliestNanos = reading.orElse(earliestNanos);
    }
    earliestNanos = kept.earliestOfTaken(earliestNanos, nowNanos);
    long ageNanos = CallBatches.ageNanos(batch, nowNanos);
    if (ageNanos > 0) {
      session.noteCallersDate(nowNanos - ageNanos);
    } else if (batch.hasSentNodeNanos()) {
      session.noteCallersDate(earliestNanos);
    } else {
      session.noteArrival(earliestNanos);
    }
  }

  private long queuedNanos(CallBatch batch, long nowNanos) {
    if (!batch.hasSentNodeNanos()) {
      return 0;
    }
    long ageNanos = CallBatches.ageNanos(batch, nowNanos);
    boolean heldUp = !session.threadKeepsUp() || nowNanos - heldBackUntilNanos < ageNanos;
    fewBytes.take(kept.takenBytes());
    fewSinceNanos = fewBytes.earliestOfTaken(fewSinceNanos, nowNanos);
    if (!heldUp && spentOnItsWay(ageNanos, nowNanos)) {
      distance.measure(ageNanos, nowNanos);
    }
    return distance.queuedNanos(ageNanos, heldUp, nowNanos);
  }

  /**
   * Whether a batch was read as it came, with little ahead of it, in a time that a route may take.
   */
  private boolean spentOnItsWay(long ageNanos, long nowNanos) {
    return nowNanos - earliestNanos < PROMPT_NANOS
        && nowNanos - fewSinceNanos > ageNanos
        && ageNanos < CallBatches.DEFAULT_TIMEOUT_NANOS;
  }

  private void answerPing() {
    pinged = false;
    send();
    flush();
  }

  @Override
  public void onCompleted() {
    lastBatchRead = true;
    flush();
  }

  @Override
  public void onError(Throwable cancellation) {
    ended = true;
  }

  @Override
  public void reply(long tag, Reply reply) {
    questions.forget(tag);
    replies.add(tag, reply);
    if (replies.size() == MAX_BATCH_REPLIES) {
      send();
    }
  }

  @Override
  public void waitedOnWan(long tag) {
    replies.markWaitedOnWan(tag);
  }

  @Override
  public void flush() {
    if (replies.size() > 0) {
      send();
    }
    if (ended) {
      return;
    }
    chargeInAll(session.heldBytes());
    if (pinged) {
      return;
    }
    if (lastBatchRead && session.openCalls() == 0) {
      ended = true;
      out.onCompleted();
    } else if (!requested && session.openCalls() < MAX_OPEN_CALLS && out.isReady()) {
      if (heldBack) {
        heldBack = false;
        heldBackUntilNanos = ingress.nanos();
      }
      requested = true;
      requestedAmid = Arrivals.earliestNanos();
      out.request(1);
    } else if (!requested) {
      heldBack = true;
    }
  }

  @Override
  public boolean answersQuestions() {
    return answersQuestions;
  }

  @Override
  public void askIfWaiting(long tag, Consumer<Boolean> answer) {
    if (answersQuestions && !ended && !lastBatchRead && out.isReady()) {
      replies.add(questions.ask(tag, answer));
      send();
    } else {
      answer.accept(false);
    }
  }

  private void send() {
    View view = ingress.view();
    NodeStatus status = view.parts().get(part);
    ReplyBatch batch =
        replies.take(
            status.leader(),
            status.fronts(),
            status.batchGapNanos(),
            view.ready(part),
            ingress.nanos(),
            session.behind(),
            status.addedDelayNanos());
    if (!ended) {
      out.onNext(batch);
    }
  }
}
