package dev.escrow.node.parts;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.partitioningBy;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.NodeClock;
import dev.escrow.api.Reply;
import dev.escrow.api.ReplyBatches;
import dev.escrow.api.v1.ReplyBatch;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.node.config.Millis;
import dev.escrow.node.config.Timing;
import dev.escrow.node.parts.Passing.Dated;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Intake;
import dev.escrow.node.request.Marks;
import dev.escrow.node.request.SiteMoment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the calls for a part that this node does not run to a {@link Deputy} in the part's team.
 *
 * <p>It is a client of that node. It dates each call by a lower bound on the deputy's clock, so
 * that a call which is held up on the way seems no newer than it is, and enters no log after its
 * deadline. A call that no caller has dated is stamped with what this node knew before it came.
 *
 * <p>A call whose deputy fails is {@code unavailable}, unless it awaits a decision. Then it goes to
 * the next deputy with its first date, so that no copy can be newer than a refusal of another.
 */
public final class Passer {
  private static final long HAIL_EVERY_NANOS = Millis.toNanos(50);

  /** A deputy is left once it has not answered for so long, well before its clock is stale. */
  private static final long SILENT_NANOS = Millis.toNanos(140);

  /** A deputy that works has answered by this long after a call's time is up. */
  private static final long GRACE_NANOS = Timing.ENTERED_PATIENCE_NANOS;

  /**
   * It hails its deputy only for so long after a call. Retries bring every node a stray call now
   * and then, and such a call's own hail costs far less than keeping the clock fresh for it.
   */
  private static final long IDLE_NANOS = 3 * HAIL_EVERY_NANOS;

  private static final int MAX_OPEN = 100_000;

  /** So many of the longest calls fit in a message many times over. */
  private static final int CALLS_PER_MESSAGE = 4_096;

  private static final Reply UNDECIDED =
      new Reply.Problem(Code.UNAVAILABLE, "no node that keeps this account has answered this one");

  /**
   * @param dated by this node's clock, and with the caller's tag
   */
  private record Open(Batch batch, Dated dated, int deputy, long firstTag, long passedNanos) {
    Caller caller() {
      return batch.caller;
    }

    /** The deputy's deadline is early by what the clocks may drift, which shortens a long wait. */
    boolean hasHadItsTime(long nowNanos) {
      long allowedNanos = dated.deadlineNanos() - passedNanos;
      return dated.deadlineNanos() - nowNanos
          <= NodeClock.mostDrift(allowedNanos) + SILENT_NANOS * 2;
    }
  }

  private record Clock(long run, NodeClock bound, long heardNanos) {}

  private final Host host;
  private final Loop loop;
  private final int part;
  private final Supplier<List<Integer>> deputies;
  private final Map<Long, Open> open = new LinkedHashMap<>();
  private final List<Batch> unsent = new ArrayList<>();
  private final Marks<SiteMoment> moments = new Marks<>();
  private long calledNanos;
  private @Nullable Clock clock;
  private int deputy = -1;
  private long chosenNanos;
  private int turn;
  private long nextTag;
  private boolean ticking;

  /** A deputy that does not serve the part is used meanwhile, since none may. */
  private boolean seeksABetter;

  /**
   * It runs on the host's loop.
   *
   * @param deputies the nodes that are best sent its calls
   */
  public Passer(Host host, int part, Supplier<List<Integer>> deputies) {
    this.part = part;
    this.host = host;
    this.deputies = deputies;
    loop = host.loop();
    turn = host.self().number();
    nextTag = loop.random().nextLong() >>> 2;
  }

  /** The part has got at least so far by now. */
  public void note(SiteMoment moment) {
    SiteMoment last = requireNonNullElse(moments.latest(), SiteMoment.NONE);
    SiteMoment next = last.orLater(moment);
    if (!next.equals(last)) {
      moments.add(loop.nanos(), next);
    }
  }

  private void wake() {
    calledNanos = loop.nanos();
    if (!ticking) {
      ticking = true;
      chooseAnother();
      tick();
    }
  }

  /** For any thread. It is submitted on the caller's loop, where the replies come too. */
  public Intake intake(Loop callersLoop, Caller caller) {
    return new Batch(new CallerElsewhere(caller, callersLoop, loop));
  }

  private void tick() {
    long now = loop.nanos();
    ticking = now - calledNanos < IDLE_NANOS || !open.isEmpty() || !unsent.isEmpty();
    if (!ticking) {
      deputy = -1;
      turn -= seeksABetter ? 0 : 1; // The next call tries the same one first.
      return;
    }
    loop.schedule(HAIL_EVERY_NANOS, this::tick);
    if (now - (clock == null ? chosenNanos : clock.heardNanos) >= SILENT_NANOS) {
      giveUp(call -> call.deputy == deputy);
      chooseAnother();
    } else if (seeksABetter) {
      chooseAnother();
    }
    send(deputy, new Passing.Hail());
    giveUp(call -> now - call.dated.deadlineNanos() >= GRACE_NANOS);
    if (clock != null && !seeksABetter) {
      // Nothing would show that an earlier deputy has failed.
      giveUp(call -> call.deputy != deputy && call.batch.waitsOn(call.dated));
    }
    tellGone(open.values(), call -> !call.caller().isWaiting());
    unsent.removeIf(batch -> now - batch.submittedNanos >= SILENT_NANOS && batch.endHopeless());
  }

  private void tellGone(Collection<Open> calls, Predicate<Open> which) {
    calls.stream()
        .filter(call -> call.dated.call().awaitsDecision() && which.test(call))
        .map(call -> Map.entry(call.deputy, new Passing.Gone(call.firstTag)))
        .distinct()
        .forEach(gone -> send(gone.getKey(), gone.getValue()));
  }

  private void chooseAnother() {
    List<Integer> choice = deputies.get();
    deputy = choice.isEmpty() ? -1 : choice.get(Math.floorMod(turn++, choice.size()));
    clock = null;
    seeksABetter = false;
    chosenNanos = loop.nanos();
  }

  /** That node's process seems to have exited. */
  public void noteExit(NodeId peer) {
    giveUp(call -> call.deputy == peer.number());
    if (peer.number() == deputy) {
      chooseAnother();
      send(deputy, new Passing.Hail());
    }
  }

  public void read(NodeId from, Passing.Reading reading) {
    if (from.number() != deputy) {
      return;
    }
    long now = loop.nanos();
    Clock last = clock;
    if (last != null && last.run != reading.run()) {
      giveUp(call -> call.deputy == deputy);
    }
    if (!reading.takesCalls()) {
      chooseAnother();
      return;
    }

    if (last == null || last.run != reading.run()) {
      clock = new Clock(reading.run(), new NodeClock(reading.nanos(), now), now);
    } else if (last.bound.read(reading.nanos(), now)) {
      clock = new Clock(last.run, last.bound, now);
    }
    List<Batch> due = List.copyOf(unsent);
    unsent.clear();
    due.forEach(Batch::pass);
    seeksABetter = !reading.serves();
  }

  public void receive(NodeId from, Passing.Replies replies) {
    if (replies.moment() != null) {
      note(replies.moment());
    }
    ReplyBatch batch = replies.batch();
    Set<Caller> answered = new LinkedHashSet<>();
    for (long tag : batch.getWanTagsList()) {
      Open call = open.get(tag);
      if (call != null) {
        call.caller().waitedOnWan(call.dated.tag());
      }
    }
    ReplyBatches.read(
        batch,
        (tag, reply) -> {
          Open call = open.remove(tag);
          if (call == null) {
            return;
          }
          boolean isCutShort =
              reply instanceof Reply.Problem problem
                  && problem.code() == Code.UNAVAILABLE
                  && call.hasHadItsTime(loop.nanos());
          if (!isCutShort || !call.batch.passAgain(call.dated)) {
            call.caller().reply(call.dated.tag(), reply);
            answered.add(call.caller());
          }
        });
    answered.forEach(Caller::flush);
    if (!batch.getReady() && from.number() == deputy) {
      chooseAnother();
      send(deputy, new Passing.Hail());
    }
  }

  public void ask(NodeId from, Passing.Question question) {
    Open call = open.get(question.tag());
    if (call == null) {
      send(from.number(), new Passing.Confirmation(question.number(), false));
    } else {
      call.caller()
          .confirmWaiting(
              call.dated.tag(),
              waiting -> send(from.number(), new Passing.Confirmation(question.number(), waiting)));
      call.caller().flush();
    }
  }

  private void giveUp(Predicate<Open> which) {
    List<Open> lost = open.values().stream().filter(which).toList();
    open.values().removeIf(which);
    tellGone(lost, call -> loop.nanos() - call.dated.deadlineNanos() < 0);
    for (Open call : lost) {
      if (!call.batch.passAgain(call.dated)) {
        call.caller().reply(call.dated.tag(), UNDECIDED);
      }
    }
    lost.stream().map(Open::caller).distinct().forEach(Caller::flush);
  }

  private void send(int to, Passing message) {
    if (to >= 0) {
      host.network().send(new NodeId(host.self().site(), to), Channel.CALLS, message.encode(part));
    }
  }

  private final class Batch implements Intake {
    private final Caller caller;

    /** Those that have yet to be passed on, by this node's clock and with the caller's tags. */
    private final List<Dated> calls = new ArrayList<>();

    /** The places among them of those that are to be stamped here. */
    private final BitSet undated = new BitSet();

    private final Map<Long, String> problems = new LinkedHashMap<>();
    private boolean modest;
    private long submittedNanos;

    Batch(Caller caller) {
      this.caller = caller;
    }

    @Override
    public void add(Call call, long earliestNanos, long deadlineNanos, long tag) {
      int place = calls.size();
      add(new Dated(tag, call, earliestNanos, deadlineNanos, null));
      undated.set(place, calls.size());
    }

    /** The deputy allows for one estimate of a clock, and this call has been dated by two. */
    @Override
    public void addDated(Call call, long earliestNanos, long deadlineNanos, long tag) {
      add(new Dated(tag, call, earliestNanos - NodeClock.MOST_AHEAD_NANOS, deadlineNanos, null));
    }

    @Override
    public void addAfter(
        SiteMoment stamp, Call call, long earliestNanos, long deadlineNanos, long tag) {
      add(new Dated(tag, call, earliestNanos, deadlineNanos, stamp));
    }

    /** The form in which calls travel has no room for some of their mistakes. */
    private void add(Dated dated) {
      String problem = dated.call().problem();
      if (problem == null) {
        calls.add(dated);
      } else {
        problems.put(dated.tag(), problem);
      }
    }

    @Override
    public void markModest() {
      modest = true;
    }

    @Override
    public void submit() {
      loop.execute(this::begin);
    }

    private void begin() {
      wake();
      submittedNanos = loop.nanos();
      undated.stream().forEach(place -> calls.set(place, stamped(calls.get(place))));
      problems.forEach((tag, text) -> caller.reply(tag, new Reply.Problem(Code.INVALID, text)));
      if (!problems.isEmpty()) {
        caller.flush();
      }
      if (open.size() + calls.size() > MAX_OPEN) {
        turnAway(_ -> true);
      } else {
        pass();
      }
    }

    private Dated stamped(Dated it) {
      SiteMoment stamp = requireNonNullElse(moments.before(it.earliestNanos()), SiteMoment.NONE);
      return new Dated(it.tag(), it.call(), it.earliestNanos(), it.deadlineNanos(), stamp);
    }

    private void turnAway(Predicate<Dated> which) {
      Map<Boolean, List<Dated>> ends = calls.stream().collect(partitioningBy(which));
      calls.clear();
      calls.addAll(requireNonNull(ends.get(false)));
      requireNonNull(ends.get(true)).forEach(dated -> caller.reply(dated.tag(), UNDECIDED));
      caller.flush();
    }

    /** Turns away the calls that cannot wait for a deputy, and tells whether that was all. */
    boolean endHopeless() {
      turnAway(dated -> !waitsOn(dated));
      return calls.isEmpty();
    }

    boolean waitsOn(Dated dated) {
      return dated.call().awaitsDecision()
          && dated.deadlineNanos() - loop.nanos() > 2 * SILENT_NANOS
          && caller.isWaiting();
    }

    /** Has the call go out with the next reading of a deputy's clock, if it can still wait. */
    boolean passAgain(Dated dated) {
      if (!waitsOn(dated)) {
        return false;
      }
      if (calls.isEmpty()) {
        unsent.add(this);
      }
      return calls.add(dated);
    }

    void pass() {
      Clock theirs = clock;
      if (theirs == null || loop.nanos() - theirs.heardNanos >= NodeClock.MOST_AHEAD_NANOS) {
        unsent.add(this);
        return;
      }
      for (int from = 0; from < calls.size(); from += CALLS_PER_MESSAGE) {
        long firstTag = nextTag;
        List<Dated> passed = new ArrayList<>();
        for (Dated call : calls.subList(from, Math.min(calls.size(), from + CALLS_PER_MESSAGE))) {
          open.put(nextTag, new Open(this, call, deputy, firstTag, loop.nanos()));
          passed.add(
              new Dated(
                  nextTag++,
                  call.call(),
                  theirs.bound.atLeast(call.earliestNanos()),
                  theirs.bound.atLeast(call.deadlineNanos()),
                  call.stamp()));
        }
        send(deputy, new Passing.Calls(theirs.run, modest, caller.answersQuestions(), passed));
      }
      calls.clear();
    }
  }
}
