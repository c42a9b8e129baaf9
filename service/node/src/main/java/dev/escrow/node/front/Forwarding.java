package dev.escrow.node.front;

import dev.escrow.api.Behind;
import dev.escrow.api.NodeClock;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Request;
import dev.escrow.node.config.Millis;
import dev.escrow.node.config.Timing;
import dev.escrow.node.detector.Reachability;
import dev.escrow.node.leader.Leader;
import dev.escrow.node.lookup.IdLookups;
import dev.escrow.node.request.Attempt;
import dev.escrow.node.request.Attempts;
import dev.escrow.node.request.Forwarded;
import dev.escrow.node.request.Forwarded.Answered;
import dev.escrow.node.request.Forwarded.Confirmed;
import dev.escrow.node.request.Forwarded.Doubted;
import dev.escrow.node.request.Forwarded.Held;
import dev.escrow.node.request.Forwarded.News;
import dev.escrow.node.request.Forwarded.Parked;
import dev.escrow.node.request.OtherClock;
import dev.escrow.node.request.Questions;
import dev.escrow.node.request.SeenEntries;
import dev.escrow.node.request.SiteMoment;
import dev.escrow.node.request.Slots;
import dev.escrow.node.request.Throttle;
import dev.escrow.node.wire.Outboxes;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.store.IdFindings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries attempts from a follower to its leader in batches, and their answers back.
 *
 * <p>A batch names the term that it is for. So it either enters the log before any later leader's
 * entries or never does, and it is safe to send its attempts again when the leader changes.
 *
 * <p>The follower first has the batch's IDs looked up, and sends the findings along, so that the
 * leader is spared that work.
 *
 * <p>Within a term, {@link Resending} makes up for lost batches and answers. A follower that waits
 * in silence sends an empty batch, which is answered at once, so that both ends see what they miss.
 *
 * <p>The leader's answers set the pace. Calls keep to a {@link Throttle}, so it pays for none that
 * it will not serve. And a busy follower sends one batch for each entry, timed to arrive just
 * before that entry begins, so that a call waits for one of them and not for both.
 */
public final class Forwarding {
  private static final int ATTEMPTS = 1;
  private static final int ANSWERS = 2;
  private static final int CONFIRMATIONS = 3;

  /** Like {@link #ATTEMPTS}, where some have several calls: see {@link Copy}. */
  private static final int ATTEMPTS_WITH_BATCHES = 4;

  private static final int MOST_CALLS_PER_MESSAGE = 8192;

  /** A message costs the leader as much as dozens of calls, so more followers take turns. */
  private static final int SENDERS_PER_ENTRY = 8;

  /** A batch aims to be early for its entry by the gap divided by this, since trips vary. */
  private static final int GAP_PER_MARGIN = 5;

  private static final int SMOOTHED_BATCHES = 8;
  private static final long MAX_EXTRA_GAP_NANOS = Millis.toNanos(40);

  /**
   * The silence before the first empty batch. It doubles up to the longest while none is missed.
   */
  private static final long FIRST_PROBE_NANOS = Millis.toNanos(60);

  private static final long LONGEST_PROBE_NANOS = Millis.toNanos(500);

  private static final long SWEEP_EVERY_NANOS = Millis.toNanos(1_000);

  /** See {@link Leader#ledgerMillis} and {@link Leader#electedMillis}. */
  private record LedgerTime(long leaderNanos, long millis, long electedMillis) {
    static final LedgerTime UNKNOWN = new LedgerTime(0, 0, 0);

    /** Within a term, the ledger's clock runs with the leader's. */
    long millisAt(long laterLeaderNanos) {
      return millis + Math.floorDiv(laterLeaderNanos - leaderNanos, Millis.toNanos(1));
    }
  }

  private final Host host;
  private final ReplicatedLog log;
  private final Outboxes outboxes;
  private final Attempts attempts;
  private final IdLookups lookups;
  private final OtherClock ledgerClock;
  private final BooleanSupplier leaderPlacesStamps;
  private final SeenEntries seen;
  private final Consumer<Attempt> toLeader;
  private final Supplier<@Nullable Leader> currentLeader;
  private final Encoder out = new Encoder();

  // As a follower.
  private Throttle unsent;
  private final SentAttempts sent;

  /** Those that were with an earlier leader, whose last answers may trail the news of its end. */
  private final Map<Long, Attempt> orphans = new HashMap<>();

  /** It tells this node's messages in this term from those of its earlier runs. */
  private long session;

  private Resending toCurrentLeader;
  private long sweptNanos;
  private long probeNanos;
  private long probeAfterNanos = FIRST_PROBE_NANOS;

  private final List<News> confirmations = new ArrayList<>();
  private boolean flushScheduled;
  private long gapNanos;
  private long slotNanos;
  private long flushedNanos;
  private long clockTerm = -1;
  private long clockReadNanos;
  private NodeClock leaderClock = new NodeClock(0, 0);

  /** It is below the best if it was held up, but also if the leader has been suspended. */
  private NodeClock lastReading = leaderClock;

  /** The ledger's clock as of the best reading, and when that came. */
  private LedgerTime ledgerTime = LedgerTime.UNKNOWN;

  private long ledgerReadNanos;
  private LeaderReadings readings = new LeaderReadings(-1);
  private final SiteMoments moments = new SiteMoments();

  // As the leader.
  private final Map<Long, Follower> followers = new HashMap<>();
  private final Questions questions;
  private final BitSet sendersThisTick = new BitSet();
  private int senders;

  public Forwarding(
      Host host,
      ReplicatedLog log,
      Outboxes outboxes,
      Attempts attempts,
      IdLookups lookups,
      OtherClock ledgerClock,
      SeenEntries seen,
      BooleanSupplier leaderPlacesStamps,
      Consumer<Attempt> toLeader,
      Supplier<@Nullable Leader> currentLeader) {
    this.host = host;
    this.log = log;
    this.outboxes = outboxes;
    this.attempts = attempts;
    this.lookups = lookups;
    this.ledgerClock = ledgerClock;
    this.seen = seen;
    this.leaderPlacesStamps = leaderPlacesStamps;
    this.toLeader = toLeader;
    this.currentLeader = currentLeader;
    questions = new Questions(attempts);
    sent = new SentAttempts(attempts);
    flushedNanos = host.loop().nanos();
    sweptNanos = flushedNanos;
    unsent = new Throttle(attempts, flushedNanos);
    toCurrentLeader = newSession();
  }

  private Resending newSession() {
    session = attempts.nextNumber();
    return new Resending(
        message -> {
          if (hasOtherLeader()) {
            send(log.leader(), message);
          }
        },
        host.loop().nanos());
  }

  private boolean hasOtherLeader() {
    return log.leader() != ReplicatedLog.NOBODY && log.leader() != host.self().number();
  }

  public void forward(Attempt attempt) {
    unsent.add(attempt);
    flushSoon();
  }

  public void heardLeader(long term, long leaderNanos) {
    noteReading(term, leaderNanos);
    if (term == clockTerm && isPiggybacked(host.self().number())) {
      refreshClock(leaderNanos, host.loop().nanos());
    }
  }

  /** What the leader has last asked this node to leave between its batches. */
  public long gapNanos() {
    return gapNanos;
  }

  public SiteMoments moments() {
    return moments;
  }

  private void noteReading(long term, long leaderNanos) {
    if (term != readings.term) {
      readings = new LeaderReadings(term);
    }
    readings.note(host.loop().nanos(), leaderNanos);
    moments.noteReading(term, leaderNanos);
  }

  /**
   * Lets the log's messages keep an answer's reading fresh, so that a rare call need not first ask
   * for the leader's clock. Once the reading has gone stale, they may have lain in a socket, and
   * would cut deadlines short.
   */
  private void refreshClock(long leaderNanos, long nowNanos) {
    if (nowNanos - clockReadNanos < NodeClock.FRESH_NANOS
        && leaderClock.read(leaderNanos, nowNanos)) {
      lastReading = new NodeClock(leaderNanos, nowNanos);
      clockReadNanos = nowNanos;
      ledgerReadNanos = nowNanos;
    }
  }

  public Behind behind() {
    return unsent.behind(host.loop().nanos());
  }

  /** The attempt is for one call, which an earlier leader may yet answer. */
  public void awaitLastAnswer(Attempt attempt) {
    orphans.put(attempt.number, attempt);
  }

  public void forgetAll() {
    sent.clear();
    followers.clear();
    toCurrentLeader = newSession();
    unsent = new Throttle(attempts, host.loop().nanos());
  }

  public void tick() {
    forgetExpired();
    if (!orphans.isEmpty()) {
      orphans.values().removeIf(attempt -> attempt.done);
    }
    unsent.forgetAnswered();
    questions.forgetAnswered();
    flushSoon();
    probeIfWaiting();
    senders = sendersThisTick.cardinality();
    sendersThisTick.clear();
  }

  /**
   * Looking at every sent attempt on each tick would cost most when the front is furthest behind.
   * Expired ones only take up memory, unless a probe would be sent on their account.
   */
  private void forgetExpired() {
    long now = host.loop().nanos();
    boolean probeDue = now - probeNanos >= probeAfterNanos;
    if (!sent.isEmpty() && (probeDue || now - sweptNanos >= SWEEP_EVERY_NANOS)) {
      sweptNanos = now;
      sent.forgetAnswered();
    }
  }

  private void probeIfWaiting() {
    long now = host.loop().nanos();
    if (!sent.isEmpty() && now - probeNanos >= probeAfterNanos && hasOtherLeader()) {
      probeNanos = now;
      probeAfterNanos = Math.min(2 * probeAfterNanos, LONGEST_PROBE_NANOS);
      sendEmptyBatch(now);
    }
  }

  private void flushSoon() {
    if (flushScheduled || unsent.isEmpty()) {
      return;
    }
    flushScheduled = true;
    long waitNanos = Slots.next(flushedNanos, slotNanos, gapNanos) - host.loop().nanos();
    if (waitNanos > 0) {
      host.loop().schedule(waitNanos, this::flush);
    } else {
      host.loop().execute(this::flush);
    }
  }

  private void flush() {
    flushScheduled = false;
    if (unsent.isEmpty() || !hasOtherLeader()) {
      return;
    }
    long now = host.loop().nanos();
    if (clockTerm != log.term()
        || readings.term != clockTerm
        || now - clockReadNanos >= NodeClock.FRESH_NANOS) {
      sendEmptyBatch(now); // It asks for the leader's clock.
      return;
    }
    flushedNanos = now;
    List<Attempt> released = new ArrayList<>();
    unsent.release(
        now, attempt -> attempts.divide(attempt, lookups::callsOfFirstSlice, released::add));
    List<Copy> copies = new ArrayList<>(released.size());
    released.forEach(attempt -> copies.add(passOn(attempt, now)));
    for (int first = 0, end = 0; first < copies.size(); first = end) {
      probeNanos = now;
      probeAfterNanos = FIRST_PROBE_NANOS;
      for (int calls = 0; end < copies.size() && calls < MOST_CALLS_PER_MESSAGE; end++) {
        calls += released.get(end).calls();
      }
      sendOnceLookedUp(released.subList(first, end), copies.subList(first, end), now);
    }
  }

  private Copy passOn(Attempt attempt, long nowNanos) {
    long leaderNanos = leaderClock.atLeast(ledgerReadNanos);
    long deadlineNanos = readings.deadlineOf(attempt, ledgerReadNanos, leaderNanos);
    if (!readings.backdate(attempt, ledgerReadNanos, leaderNanos)) {
      var latest = new OtherClock.Reading(ledgerReadNanos, ledgerTime.millisAt(leaderNanos));
      ledgerClock.backdate(attempt, latest, ledgerTime.electedMillis);
    }
    attempt.passOn();
    sent.add(attempt);
    Forwarded header =
        attempt.copy(
            deadlineNanos,
            leaderAheadNanos(nowNanos),
            attempt.stamp == null || !leaderPlacesStamps.getAsBoolean()
                ? dateOf(attempt)
                : deadlineNanos + leaderAheadNanos(nowNanos),
            entriesBefore(attempt),
            attempt.mayGoElsewhere() ? readingBefore(attempt) : OptionalLong.empty());
    return new Copy(header, attempt.batch());
  }

  /** If the leader changes meanwhile, the attempts are sent to the next one afresh. */
  private void sendOnceLookedUp(List<Attempt> batch, List<Copy> copies, long begunNanos) {
    long term = log.term();
    long begunSession = session;
    lookups.tryToFind(
        batch,
        () -> {
          if (term == log.term() && begunSession == session) {
            sendBatch(batch, copies, begunNanos);
          }
        });
  }

  private void sendEmptyBatch(long nowNanos) {
    sendBatch(List.of(), List.of(), nowNanos);
  }

  private long entriesBefore(Attempt attempt) {
    SiteMoment stamp = attempt.stamp;
    return stamp == null ? seen.before(attempt.surelyAwaitedNanos()) : stamp.entries();
  }

  private OptionalLong readingBefore(Attempt attempt) {
    SiteMoment stamp = attempt.stamp;
    return stamp == null
        ? readings.before(attempt.surelyAwaitedNanos())
        : stamp.nanosIn(readings.term);
  }

  private long dateOf(Attempt attempt) {
    long bestNanos = leaderClock.atLeast(attempt.awaitedNanos);
    long lastNanos = lastReading.atLeast(attempt.awaitedNanos);
    return lastNanos - bestNanos < 0 ? lastNanos : bestNanos;
  }

  /**
   * @param begunNanos when its lookups began. The leader takes them for part of the batch's trip,
   *     and so has later batches begin that much sooner
   */
  private void sendBatch(List<Attempt> batch, List<Copy> copies, long begunNanos) {
    long nowNanos = host.loop().nanos();
    boolean withBatches = copies.stream().anyMatch(copy -> copy.batch() != null);
    out.tag(withBatches ? ATTEMPTS_WITH_BATCHES : ATTEMPTS).count(log.term()).count(session);
    toCurrentLeader.begin(out, nowNanos);
    out.word(begunNanos).all(copies, copy -> copy.encode(out, withBatches));
    BatchFindings.encode(batch, out);
    long untilNanos = nowNanos;
    for (Copy copy : copies) {
      long deadlineNanos = copy.header().deadlineNanos() - leaderAheadNanos(nowNanos);
      untilNanos = Reachability.later(untilNanos, deadlineNanos);
    }
    byte[] message = toCurrentLeader.keep(out.take(), untilNanos);
    if (hasOtherLeader()) {
      send(log.leader(), message, !batch.isEmpty() && isPiggybacked(host.self().number()));
    }
  }

  public void receive(NodeId from, byte[] message) {
    Decoder in = new Decoder(message);
    int kind = in.tag();
    boolean current = in.count() == log.term();
    switch (kind) {
      case ATTEMPTS, ATTEMPTS_WITH_BATCHES -> {
        if (current) {
          receiveAttempts(from.number(), in, kind == ATTEMPTS_WITH_BATCHES);
        }
      }
      case ANSWERS -> {
        boolean ofThisSession = in.count() == session;
        Resending.Header header = Resending.Header.decode(in);
        long leaderNanos = in.word();
        var time = new LedgerTime(leaderNanos, in.count(), in.count());
        Behind behind = Throttle.decodeBehind(in);
        long nextGapNanos = in.count();
        long nextSlotNanos = in.word();
        List<News> answers = in.all(() -> News.decode(in));
        List<Charged> charged = in.hasMore() ? in.all(() -> Charged.decode(in)) : List.of();
        if (!current || !ofThisSession) {
          receiveLastAnswers(answers, charged);
        } else if (toCurrentLeader.receive(header, host.loop().nanos())) {
          probeAfterNanos = toCurrentLeader.hasGap() ? Timing.TICK_NANOS : probeAfterNanos;
          gapNanos = nextGapNanos;
          slotNanos = nextSlotNanos;
          readClock(leaderNanos, time, host.loop().nanos());
          receiveAnswers(behind, answers, charged);
        }
      }
      case CONFIRMATIONS -> {
        for (News news : in.all(() -> News.decode(in))) {
          if (news instanceof Confirmed confirmed) {
            questions.receive(confirmed);
          }
        }
      }
      default -> throw new MalformedException("unknown kind of message about calls");
    }
  }

  private void receiveAttempts(int from, Decoder in, boolean withBatches) {
    long fromSession = in.count();
    Resending.Header header = Resending.Header.decode(in);
    long sentNanos = in.word();
    List<Copy> batch = in.all(() -> Copy.decode(in, withBatches, host.self().site()));
    List<@Nullable IdFindings> findings = BatchFindings.decode(batch.size(), in);
    if (!log.leads()) {
      return;
    }
    long now = host.loop().nanos();
    Follower follower =
        followers.computeIfAbsent(
            fromSession, _ -> new Follower(from, fromSession, now - sentNanos));
    if (!follower.resending.receive(header, now)) {
      return;
    }
    follower.transitNanos += (now - sentNanos - follower.transitNanos) / SMOOTHED_BATCHES;
    sendersThisTick.set(from, !isPiggybacked(from));
    if (batch.isEmpty() || follower.resending.hasGap()) {
      follower.sendAnswers(/* mayWait= */ false);
    }
    for (int i = 0; i < batch.size(); i++) {
      Attempt attempt = batch.get(i).toAttempt(now, follower);
      follower.awaitedUntilNanos =
          Reachability.later(follower.awaitedUntilNanos, attempt.deadlineNanos);
      attempt.findings = findings.get(i);
      toLeader.accept(attempt);
    }
  }

  private void receiveAnswers(Behind behind, List<News> answers, List<Charged> charged) {
    long now = host.loop().nanos();
    unsent.steer(behind, now);
    attempts.noteQueue(behind);
    charged.forEach(batch -> answerCharged(sent.take(batch.number(), batch.calls())));
    for (News news : answers) {
      Attempt attempt =
          news instanceof Answered ? sent.take(news.number(), 1) : sent.get(news.number());
      if (news instanceof Doubted(long _, long question)) {
        attempts.confirmWaiting(attempt, waiting -> confirm(new Confirmed(question, waiting)));
      } else if (attempt != null && news instanceof Answered(long _, Answer answer)) {
        attempts.answer(attempt, answer);
      } else if (attempt != null && news instanceof Parked(long _, long ticket)) {
        attempt.ticket = ticket;
      } else if (attempt != null && news instanceof Held) {
        attempt.patient = true;
      }
    }
    attempts.flush();
    flushSoon();
  }

  private void answerCharged(@Nullable Attempt attempt) {
    if (attempt != null && attempt.request instanceof Request.Redeem first) {
      attempts.answer(attempt, first.yes(host.self().site(), /* replayed= */ false));
    }
  }

  /** A later leader than the one that asked does not know the question, and ignores the reply. */
  private void confirm(Confirmed reply) {
    if (confirmations.isEmpty()) {
      host.loop().execute(this::sendConfirmations);
    }
    confirmations.add(reply);
  }

  private void sendConfirmations() {
    if (hasOtherLeader()) {
      out.tag(CONFIRMATIONS).count(log.term());
      send(log.leader(), out.all(confirmations, news -> news.encode(out)).take());
    }
    confirmations.clear();
  }

  private void readClock(long leaderNanos, LedgerTime time, long nowNanos) {
    noteReading(log.term(), leaderNanos);
    boolean first = clockTerm != log.term();
    if (first) {
      clockTerm = log.term();
      leaderClock = new NodeClock(leaderNanos, nowNanos);
    }
    if (first || leaderClock.read(leaderNanos, nowNanos)) {
      ledgerTime = time;
      ledgerReadNanos = nowNanos;
    }
    lastReading = new NodeClock(leaderNanos, nowNanos);
    clockReadNanos = nowNanos;
  }

  private long leaderAheadNanos(long nowNanos) {
    return leaderClock.atLeast(nowNanos) - nowNanos;
  }

  /**
   * A refusal mostly makes the next copy stale, and then it holds. Any other answer but a yes
   * leaves that copy free to be charged.
   */
  private void receiveLastAnswers(List<News> answers, List<Charged> charged) {
    for (Charged batch : charged) {
      for (int i = 0; i < batch.calls(); i++) {
        answerCharged(orphans.get(batch.number() + i));
      }
    }
    for (News news : answers) {
      Attempt attempt = orphans.get(news.number());
      if (attempt != null && news instanceof Answered(long _, Answer answer)) {
        boolean refused = answer == Answer.No.INSUFFICIENT || answer == Answer.No.CUT_OFF;
        if (answer instanceof Answer.Yes || (refused && !attempt.outlivesRefusals)) {
          attempts.answer(attempt, answer);
        }
      }
    }
  }

  /** Whether that follower's calls and answers travel with the log's messages. */
  private boolean isPiggybacked(int follower) {
    return log.leaderIsBusy() && (log.fronts() >>> follower & 1) == 0;
  }

  private void send(int node, byte[] message) {
    outboxes.sendNow(node, Channel.CALLS, message);
  }

  private void send(int node, byte[] message, boolean mayWait) {
    if (mayWait) {
      outboxes.sendSoon(node, Channel.CALLS, message, 0);
    } else {
      send(node, message);
    }
  }

  private final class Follower implements Attempt.Origin {
    private final int number;
    private final long session;
    private final Resending resending;
    private final long term = log.term();
    private final List<News> answers = new ArrayList<>();
    private final List<Charged> charged = new ArrayList<>();

    /** This node's clock as a batch arrives, less the follower's as it left. */
    private long transitNanos;

    /** The latest deadline of its attempts. */
    private long awaitedUntilNanos = host.loop().nanos();

    Follower(int number, long session, long transitNanos) {
      this.number = number;
      this.session = session;
      resending = new Resending(message -> send(number, message), host.loop().nanos());
      this.transitNanos = transitNanos;
    }

    @Override
    public void answer(Attempt attempt, Answer answer) {
      if (attempt.calls() > 1 && answer instanceof Answer.Yes) {
        charged.add(new Charged(attempt.tag, attempt.calls()));
      } else {
        for (int i = 0; i < attempt.calls(); i++) {
          answers.add(new Answered(attempt.tag + i, answer));
        }
      }
    }

    @Override
    public void confirmWaiting(Attempt attempt, Consumer<Boolean> reply) {
      answers.add(questions.ask(attempt, reply));
    }

    @Override
    public void parked(long tag, long ticket) {
      answers.add(new Parked(tag, ticket));
    }

    @Override
    public void held(long tag) {
      answers.add(new Held(tag));
    }

    /** Other news than an answer is wanted within a short time, so it never waits. */
    @Override
    public void flush() {
      sendAnswers(
          isPiggybacked(number)
              && answers.stream()
                  .allMatch(news -> news instanceof Answered || news instanceof Parked));
    }

    void sendAnswers(boolean mayWait) {
      long now = host.loop().nanos();
      resending.begin(out.tag(ANSWERS).count(term).count(session), now).word(now);
      Leader leader = currentLeader.get();
      out.count(leader == null ? 0 : leader.ledgerMillis(now));
      out.count(leader == null ? 0 : leader.electedMillis());
      Behind behind = leader == null ? Behind.NONE : leader.behind();
      long gapNanos = leader == null ? 0 : leader.entryGap().nanos();
      long dueNanos = leader == null ? 0 : leader.entryGap().dueNanos();
      // Calls that would only join a queue may as well come in fewer messages.
      long extraNanos = Math.min(behind.freshNanos() / 2, MAX_EXTRA_GAP_NANOS);
      Throttle.encode(behind, out)
          .count(gapNanos * Math.max(1, senders / SENDERS_PER_ENTRY) + extraNanos);
      out.word(dueNanos - transitNanos - gapNanos / GAP_PER_MARGIN);
      out.all(answers, answered -> answered.encode(out));
      if (!charged.isEmpty()) {
        out.all(charged, batch -> batch.encode(out));
      }
      long untilNanos = answers.isEmpty() && charged.isEmpty() ? now : awaitedUntilNanos;
      send(number, resending.keep(out.take(), untilNanos), mayWait);
      answers.clear();
      charged.clear();
    }
  }
}
