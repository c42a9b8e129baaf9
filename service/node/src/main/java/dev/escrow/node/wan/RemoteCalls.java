package dev.escrow.node.wan;

import static java.util.Objects.requireNonNull;

import dev.escrow.api.Behind;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.channel.Frame;
import dev.escrow.ledger.channel.Streams;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.node.config.Millis;
import dev.escrow.node.config.Timing;
import dev.escrow.node.request.Attempt;
import dev.escrow.node.request.Attempts;
import dev.escrow.node.request.Forwarded;
import dev.escrow.node.request.Forwarded.Answered;
import dev.escrow.node.request.Forwarded.Confirmed;
import dev.escrow.node.request.Forwarded.Doubted;
import dev.escrow.node.request.Forwarded.Held;
import dev.escrow.node.request.Forwarded.News;
import dev.escrow.node.request.Forwarded.Parked;
import dev.escrow.node.request.Questions;
import dev.escrow.node.request.Throttle;
import dev.escrow.node.wire.HandoverState;
import dev.escrow.node.wire.Packet.Load;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Attempts that cross one link because the site at its far end must decide them.
 *
 * <p>The sender repeats each until it is answered. The receiver decides only the first copy, and
 * gives later ones the same answer.
 *
 * <p>The sender keeps to a {@link Throttle}, as the receiver's own followers do. Or a site that has
 * just come back would spend its time refusing the retries that the others pass on.
 */
final class RemoteCalls implements Attempt.Origin {
  /** No copy may enter a log later than this, so none outlives the memory of the others. */
  private static final long LONGEST_DEADLINE_NANOS = Millis.toNanos(5_000);

  private static final long REMEMBER_NANOS = 2 * LONGEST_DEADLINE_NANOS;
  private static final long RESEND_SLACK_NANOS = Millis.toNanos(100);

  /** Two longer round trips leave too little of the promised 500 ms to wait for packets. */
  private static final long FAR_READ_NANOS = Millis.toNanos(210);

  /** What a call and an answer take on the wire, but for the rare answer that is a balance. */
  private static final int CALL_BYTES = 80;

  private static final int NEWS_BYTES = 24;

  private record Sent(Attempt attempt, long atNanos, int repeats) {}

  /** A yes that waits until this site has witnessed so much of the other's urgent lane. */
  private record Unwitnessed(Answered yes, long urgentEnd) {}

  private static final class Received {
    long lastCopyNanos;
    boolean fromEarlierLeader;
    @Nullable Answer answer;

    /** Until it is answered. */
    @Nullable Attempt attempt;
  }

  private final Attempts attempts;
  private final Pacer pacer;
  private final Streams streams;
  private final int site;
  private final LongSupplier roundTripNanos;

  // Those that this site sends.
  private final Map<Long, Sent> sent = new LinkedHashMap<>();
  private final ArrayDeque<Attempt> unsent = new ArrayDeque<>();
  private Throttle throttle;
  private Behind theirs = Behind.NONE;

  /**
   * While partitioned, a caller is told to retry before a far site's answer can come. An answer
   * that stays true waits here for the retry. Any other may not, so unless the ledger has it under
   * a lease the retry asks again, with all its time.
   */
  private final SequencedMap<Key, LateAnswer> lateAnswers = new LinkedHashMap<>();

  /** Those that the last leader here had sent, with any answer that is ahead of the attempt. */
  private final Map<Long, Optional<Answer>> inherited = new HashMap<>();

  private long inheritedNanos;

  /** This site is the witness of each purchase that it forwards, so the copy must be here first. */
  private final ArrayDeque<Unwitnessed> unwitnessed = new ArrayDeque<>();

  // Those that it receives.
  private final Map<Long, Received> received = new LinkedHashMap<>();
  private final Questions questions;
  private final ArrayDeque<News> news = new ArrayDeque<>();

  RemoteCalls(
      Attempts attempts,
      Pacer pacer,
      Streams streams,
      int site,
      LongSupplier roundTripNanos,
      long nowNanos) {
    this.roundTripNanos = roundTripNanos;
    throttle = new Throttle(attempts, nowNanos);
    this.attempts = attempts;
    this.pacer = pacer;
    questions = new Questions(attempts);
    this.streams = streams;
    this.site = site;
  }

  void send(Attempt attempt, long rttNanos, long nowNanos) {
    Optional<Answer> early = inherited.remove(attempt.number);
    if (early != null && early.isPresent()) {
      attempts.answer(attempt, early.get());
      return;
    }
    LateAnswer late =
        attempt.isRead() || attempt.isResent()
            ? null
            : lateAnswers.get(LateAnswer.keyOf(attempt.request));
    Answer known = late == null ? null : late.forRetry(attempt.request);
    if (known != null) {
      attempts.answer(attempt, known);
      return;
    }
    attempt.patient = late != null && rttNanos < Timing.LAST_MOMENT_NANOS;
    if (early != null) {
      dispatch(attempt, nowNanos); // It is over there already, so it cannot be turned away here.
    } else {
      throttle.add(attempt);
      release(nowNanos);
    }
  }

  private void dispatch(Attempt attempt, long nowNanos) {
    attempt.passOn();
    sent.put(attempt.number, new Sent(attempt, nowNanos, 0));
    unsent.add(attempt);
    if (attempt.patient || isFarRead(attempt)) {
      pacer.rush();
    } else {
      pacer.hurry();
    }
  }

  /** A read crosses this link four times, since the steward polls its caller's site too. */
  private boolean isFarRead(Attempt attempt) {
    return attempt.isRead() && roundTripNanos() > FAR_READ_NANOS;
  }

  private void release(long nowNanos) {
    throttle.release(nowNanos, attempt -> dispatch(attempt, nowNanos));
  }

  /**
   * A call or its answer may be lost with its connection. Two repeats can still be in time, and
   * after those each wait is twice the last.
   */
  void resendOverdue(long nowNanos, long rttNanos, boolean linkIsTroubled) {
    long slackNanos = linkIsTroubled ? RESEND_SLACK_NANOS / 2 : RESEND_SLACK_NANOS;
    for (Map.Entry<Long, Sent> entry : sent.entrySet()) {
      Sent last = entry.getValue();
      long patienceNanos = rttNanos + 2 * theirs.nanos(last.attempt.priority) + slackNanos;
      if (!last.attempt.done
          && nowNanos - last.atNanos > patienceNanos << Math.max(0, last.repeats - 1)) {
        entry.setValue(new Sent(last.attempt, nowNanos, last.repeats + 1));
        unsent.add(last.attempt);
        pacer.hurry();
      }
    }
    release(nowNanos);
  }

  void receiveAnswers(Load load, long nowNanos) {
    if (!load.answers().isEmpty()) {
      theirs = load.behind();
      throttle.steer(theirs, nowNanos);
      for (News news : load.answers()) {
        if (news instanceof Answered yes && mayAcknowledgeAPurchase(yes)) {
          unwitnessed.add(new Unwitnessed(yes, load.urgentEnd()));
        } else {
          receive(news, nowNanos);
        }
      }
      passOnWitnessed(nowNanos);
      release(nowNanos);
    }
  }

  private boolean mayAcknowledgeAPurchase(Answered news) {
    Sent call = sent.get(news.number());
    return news.answer() instanceof Answer.Yes
        && (call == null
            ? inherited.containsKey(news.number())
            : call.attempt.request instanceof Request.Purchase);
  }

  /** Follows each entry that is applied. */
  void passOnWitnessed(long nowNanos) {
    while (!unwitnessed.isEmpty() && unwitnessed.getFirst().urgentEnd <= streams.witnessed(site)) {
      receive(unwitnessed.removeFirst().yes, nowNanos);
    }
    for (var rest = unwitnessed.iterator(); rest.hasNext(); ) {
      Unwitnessed held = rest.next();
      if (isWitnessedReplay(held.yes, held.urgentEnd)) {
        rest.remove();
        receive(held.yes, nowNanos);
      }
    }
  }

  /** A replay need not wait behind another purchase, whose witnesses may be beyond a cut. */
  private boolean isWitnessedReplay(Answered news, long urgentEnd) {
    Sent call = sent.get(news.number());
    return news.answer() instanceof Answer.Yes yes
        && yes.replayed()
        && call != null
        && call.attempt.request instanceof Request.Purchase purchase
        && urgentEnd <= streams.cursor(site, Lane.URGENT)
        && !streams.holdsYes(site, purchase.id().key());
  }

  private void receive(News news, long nowNanos) {
    Sent call = sent.get(news.number());
    Attempt attempt = call == null ? null : call.attempt;
    switch (news) {
      case Confirmed confirmed -> questions.receive(confirmed);
      case Doubted(long number, long question) -> {
        // One that the last leader here sent is yet to come, and the question will be repeated.
        if (!inherited.containsKey(number)) {
          attempts.confirmWaiting(attempt, waiting -> confirm(new Confirmed(question, waiting)));
        }
      }
      case Held _ -> {}
      case Parked parked -> {
        if (attempt != null) {
          attempt.ticket = parked.ticket();
        }
      }
      case Answered(long number, Answer answer) when attempt == null ->
          inherited.replace(number, Optional.of(answer));
      case Answered(long number, Answer answer) -> {
        sent.remove(number);
        if (attempt.done && !attempt.isRead() && answer != Answer.No.UNDECIDED) {
          keep(
              LateAnswer.keyOf(attempt.request), new LateAnswer(attempt.request, answer, nowNanos));
        }
        attempts.answer(attempt, answer);
      }
    }
  }

  private void confirm(Confirmed reply) {
    news.add(reply);
    pacer.rush();
  }

  private void keep(Key id, LateAnswer late) {
    LateAnswer earlier = lateAnswers.get(id);
    if (earlier == null || !earlier.isLastingYes()) {
      lateAnswers.putLast(id, late);
    }
  }

  /** Returns the attempts whose answers will not come now. */
  List<Attempt> giveUp(long nowNanos) {
    List<Attempt> lost = new ArrayList<>();
    sent.values().forEach(call -> lost.add(call.attempt));
    lost.addAll(throttle.held());
    lost.removeIf(attempt -> attempt.done);
    sent.clear();
    inherited.clear();
    unsent.clear();
    unwitnessed.clear();
    throttle = new Throttle(attempts, nowNanos);
    theirs = Behind.NONE;
    return lost;
  }

  /** Returns the attempt if the call is new. If it has been answered, that answer is sent again. */
  @Nullable Attempt admit(Forwarded call, int fromSite, long nowNanos) {
    Received earlier = received.remove(call.number());
    Received latest = earlier == null ? new Received() : earlier;
    latest.lastCopyNanos = nowNanos;
    received.put(call.number(), latest);
    if (latest.answer != null) {
      news.add(new Answered(call.number(), latest.answer));
      pacer.hurry();
    }
    if (earlier != null) {
      return null;
    }
    Request request = call.request().forwardedFrom(fromSite);
    Attempt attempt = Attempt.of(call, request, nowNanos, Attempt.Source.OTHER_SITE, this);
    latest.attempt = attempt;
    return attempts.admit(attempt) ? attempt : null;
  }

  int remembered() {
    return sent.size() + received.size();
  }

  void brief(Encoder out, long nowNanos) {
    Set<Long> awaited = new TreeSet<>(sent.keySet());
    awaited.addAll(inherited.keySet());
    out.all(List.copyOf(awaited), out::count);
    out.all(unwitnessed, held -> held.yes.encode(out.count(held.urgentEnd)));
    out.count(received.size());
    received.forEach(
        (number, call) -> {
          out.count(number)
              .signed(call.lastCopyNanos - nowNanos)
              .flag(call.fromEarlierLeader)
              .flag(call.attempt != null);
          if (call.attempt != null) {
            Attempt open = call.attempt;
            open.noteResent();
            open.copy(
                    open.deadlineNanos,
                    -nowNanos,
                    open.awaitedNanos - nowNanos,
                    open.seenEntries,
                    OptionalLong.empty())
                .encode(out);
          } else {
            requireNonNull(call.answer).encode(out);
          }
        });
  }

  /** Returns the attempts that the other site still waits for. */
  List<Attempt> takeBriefing(HandoverState handoverState, long nowNanos) {
    Decoder in = handoverState.in();
    in.all(in::count).forEach(number -> inherited.put(number, Optional.empty()));
    inheritedNanos = nowNanos;
    in.repeat(
        () -> {
          long urgentEnd = in.count();
          unwitnessed.add(new Unwitnessed((Answered) News.decode(in), urgentEnd));
        });
    List<Attempt> open = new ArrayList<>();
    for (long left = in.count(); left > 0; left--) {
      var call = new Received();
      received.put(in.count(), call);
      call.lastCopyNanos = handoverState.time();
      call.fromEarlierLeader = in.flag();
      if (in.flag()) {
        Forwarded copy = Forwarded.decode(in).onClockBehindBy(-handoverState.earliestNanos());
        call.attempt = Attempt.of(copy, copy.request(), nowNanos, Attempt.Source.OTHER_SITE, this);
        open.add(call.attempt);
      } else {
        call.answer = Answer.decode(in);
      }
    }
    return open.stream().filter(attempts::admit).toList();
  }

  /**
   * The other site's new leader is told only of yeses. For all that it knows, the old one also sent
   * a refused call to a successor of this node, which charged it.
   */
  void leaderChanged() {
    news.clear();
    received.values().removeIf(call -> call.answer != null && !(call.answer instanceof Answer.Yes));
    received.values().forEach(call -> call.fromEarlierLeader = true);
  }

  @Override
  public void answer(Attempt attempt, Answer answer) {
    long tag = attempt.tag;
    Received call = received.get(tag);
    if (call == null || (call.fromEarlierLeader && !(answer instanceof Answer.Yes))) {
      received.remove(tag);
    } else {
      call.answer = answer;
      call.attempt = null;
      news.add(new Answered(tag, answer));
      if (answer == Answer.No.CUT_OFF || isFarRead(attempt)) {
        pacer.rush();
      }
    }
  }

  @Override
  public void confirmWaiting(Attempt attempt, Consumer<Boolean> reply) {
    news.add(questions.ask(attempt, reply));
    pacer.rush();
  }

  @Override
  public long roundTripNanos() {
    return roundTripNanos.getAsLong();
  }

  @Override
  public void parked(long tag, long ticket) {
    news.add(new Parked(tag, ticket));
  }

  @Override
  public void flush() {
    pacer.hurry();
  }

  int waitingBytes() {
    return unsent.size() * CALL_BYTES + news.size() * NEWS_BYTES;
  }

  Load nextLoad(
      List<Frame> frames, List<Pipe.Segment> segments, int roomBytes, FarLeader receiver) {
    List<News> answers = take(news, roomBytes / NEWS_BYTES);
    List<Forwarded> calls = new ArrayList<>();
    for (Attempt attempt : take(unsent, (roomBytes - answers.size() * NEWS_BYTES) / CALL_BYTES)) {
      long lifeNanos =
          Math.min(attempt.deadlineNanos - attempt.arrivedNanos, LONGEST_DEADLINE_NANOS);
      calls.add(receiver.copy(attempt, attempt.arrivedNanos + lifeNanos));
    }
    long urgentEnd = streams.outbox(site, Lane.URGENT).end();
    return new Load(frames, segments, calls, answers, attempts.behind(), urgentEnd);
  }

  private static <T> List<T> take(ArrayDeque<T> queue, int most) {
    List<T> taken = new ArrayList<>();
    while (!queue.isEmpty() && taken.size() < most) {
      taken.add(queue.remove());
    }
    return taken;
  }

  void forgetOld(long nowNanos) {
    questions.forgetAnswered();
    if (!inherited.isEmpty() && nowNanos - inheritedNanos > LONGEST_DEADLINE_NANOS) {
      inherited.clear();
    }
    dropWhile(sent.values(), call -> call.attempt.done && nowNanos - call.atNanos > REMEMBER_NANOS);
    dropWhile(lateAnswers.values(), late -> nowNanos - late.atNanos() > REMEMBER_NANOS);
    dropWhile(received.values(), call -> nowNanos - call.lastCopyNanos > REMEMBER_NANOS);
  }

  private static <T> void dropWhile(Collection<T> oldestFirst, Predicate<T> old) {
    for (Iterator<T> items = oldestFirst.iterator(); items.hasNext() && old.test(items.next()); ) {
      items.remove();
    }
  }
}
