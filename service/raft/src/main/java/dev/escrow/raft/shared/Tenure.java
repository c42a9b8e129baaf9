package dev.escrow.raft.shared;

import static dev.escrow.raft.RaftLog.TICK_NANOS;
import static dev.escrow.raft.model.ReplicatedLog.NOBODY;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.raft.model.Cadence;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.shared.Appointments.Volunteer;
import dev.escrow.raft.shared.Backing.Ping;
import dev.escrow.raft.shared.Item.Appoint;
import dev.escrow.raft.shared.Item.Numbered;
import dev.escrow.raft.shared.Note.Advice;
import dev.escrow.raft.shared.Note.Beat;
import dev.escrow.raft.shared.Note.Offer;
import dev.escrow.raft.shared.Note.Release;
import dev.escrow.raft.shared.Note.Word;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A sequencer's dealings with one part's primaries, in one term. */
final class Tenure {
  /** A grant that could soon go with a notice of a commit waits for that. */
  private static final long GRANT_GAP_NANOS = TICK_NANOS / 2;

  private static final long LONGEST_GAP_NANOS = 2 * TICK_NANOS;

  private static final long AWAIT_VOLUNTEERS_NANOS = 40 * TICK_NANOS;
  private static final int SETTLED_TICKS = 200;

  /**
   * The lead itself may be what makes a machine seem weak, so that reason is good only so often.
   */
  private static final int WEAKNESS_EVERY_TICKS = 24_000;

  /** A primary is relieved once it has been full for so long. */
  private static final int FULL_TICKS = 40;

  /** One that took over a busy part compiles its code for so long, and so would any other. */
  private static final int COLD_TICKS = 800;

  final int part;
  final Appointments appointments;
  final Traffic traffic = new Traffic();
  private PartState state;
  private Position at;

  /** The node that leads, or that will once its appointment is committed. */
  private int chosen;

  /** How the part will stand once all that this sequencer has queued for it is applied. */
  private PartState taken;

  private Optional<Ping> lastPing = Optional.empty();
  private long pingedNanos;
  private long volunteeredNanos;
  private Release release = Release.NONE;
  private Optional<Ping> grant = Optional.empty();
  private boolean hasNews = true;
  private long toldNanos;
  private long ticks;
  private long weaknessTicksLeft;
  private int fullTicks;
  private boolean beganBusy;

  /** Whether the primary had slack when its part was last busy. */
  private boolean isProven;

  private int heir = NOBODY;
  private boolean yields;

  Tenure(PartState state, Position at, long nowNanos) {
    part = state.primary().part();
    this.state = state;
    this.at = at;
    appointments = new Appointments(state.primary(), nowNanos);
    chosen = primary();
    volunteeredNanos = nowNanos;
    taken = state;
  }

  int primary() {
    return state.primary().node();
  }

  long epoch() {
    return state.primary().epoch();
  }

  int chosen() {
    return chosen;
  }

  /** Takes the part's state after an entry that has changed it. */
  void applied(PartState next, Position position, long nowNanos) {
    if (next.primary().epoch() != epoch()) {
      appointments.applied(next.primary(), nowNanos);
      taken = next;
      lastPing = Optional.empty();
      release = Release.NONE;
      grant = Optional.empty();
      ticks = 0;
      beganBusy = traffic.isBusy();
      isProven = false;
      heir = NOBODY;
      yields = false;
    }
    state = next;
    at = position;
    hasNews = true;
  }

  /** Passes on the items that would count if they were logged after those already taken. */
  void hear(int from, Offer offer, long nextRound, long nowNanos, Consumer<Item> queue) {
    appointments.heardEpoch(offer.ping().epoch(), nowNanos);
    if (from != primary() || offer.ping().epoch() != epoch()) {
      return;
    }
    appointments.ping(offer.ping(), nextRound, nowNanos);
    lastPing = Optional.of(offer.ping());
    pingedNanos = nowNanos;
    release = offer.release();
    for (Numbered item : offer.items()) {
      if (taken.counts(item)) {
        taken = taken.after(item);
        traffic.add(item.weight());
        queue.accept(item);
      }
    }
  }

  void confirmed(long round) {
    Optional<Ping> newer = appointments.confirmed(round);
    if (newer.isPresent()) {
      grant = newer;
      hasNews |= !newer.get().hadGrant();
    }
  }

  /**
   * A large part's first primary would soon be replaced, if it were only the first to volunteer.
   */
  boolean awaitsVolunteers(int volunteers, int teamSize, long nowNanos) {
    if (state.hasPrimary() || volunteers == 0 || teamSize < Casting.LARGE_NODES) {
      volunteeredNanos = nowNanos;
      return false;
    }
    return volunteers < teamSize && nowNanos - volunteeredNanos < AWAIT_VOLUNTEERS_NANOS;
  }

  /** Returns an appointment if one is due, which must then be logged. */
  Optional<Appoint> appoint(List<Volunteer> bestFirst, long nowNanos) {
    Optional<Appoint> appoint = appointments.decide(bestFirst, nowNanos);
    appoint.ifPresent(it -> chosen = it.node());
    return appoint;
  }

  /**
   * Chooses the heir, once a tick. Returns whether the primary is asked to yield merely to a better
   * one, which is allowed only if {@code mayImprove}.
   */
  boolean review(Casting casting, List<Volunteer> bestFirst, boolean mayImprove) {
    ticks++;
    traffic.tick();
    weaknessTicksLeft--;
    int headroom = state.hasPrimary() ? casting.headroom(primary()) : Headroom.MOST;
    fullTicks = headroom < Headroom.FULL ? fullTicks + 1 : 0;
    isProven = traffic.isBusy() ? headroom >= 2 * Headroom.FULL : isProven;
    boolean needsRelief = fullTicks >= FULL_TICKS && (!beganBusy || ticks >= COLD_TICKS);
    int relief = needsRelief ? casting.relief(part, primary(), bestFirst) : NOBODY;
    heir =
        relief != NOBODY
            ? relief
            : bestFirst.stream()
                .map(Volunteer::node)
                .filter(node -> node != primary())
                .findFirst()
                .orElse(NOBODY);
    if (heir == NOBODY || !state.hasPrimary()) {
      yields = false;
      return false;
    }
    yields |= casting.mustGo(part, primary(), heir);
    if (yields || !mayImprove || ticks < SETTLED_TICKS) {
      return false;
    }
    yields =
        relief != NOBODY
            || casting.spreadsBetter(part, primary(), heir, isProven || traffic.isBusy());
    if (!yields
        && !traffic.isBusy()
        && weaknessTicksLeft <= 0
        && casting.rescues(part, primary(), heir)) {
      weaknessTicksLeft = WEAKNESS_EVERY_TICKS;
      yields = true;
    }
    return yields;
  }

  /** Whether the part can do without that member, if the site and the team are to be these. */
  boolean releases(int member, Members goal, Teams teams) {
    return chosen != member
        && release.staying() == teams.byPart().get(part).staying()
        && release.goal() == goal.bits()
        && (release.nodes() >> member & 1) != 0;
  }

  boolean hasWord(long nowNanos) {
    long gapNanos = grant.isPresent() ? GRANT_GAP_NANOS : LONGEST_GAP_NANOS;
    return state.hasPrimary() && (hasNews || nowNanos - toldNanos >= gapNanos);
  }

  Word takeWord(
      long term,
      boolean paused,
      DiskSpace space,
      int knownVersion,
      long inTouch,
      int exchange,
      Cadence cadence,
      long nowNanos) {
    var advice = new Advice(paused, space, inTouch, heir, yields, knownVersion, exchange);
    var word =
        new Word(
            part,
            epoch(),
            term,
            state.next(),
            state.digest(),
            at,
            taken.next(),
            grant,
            cadence,
            advice);
    grant = Optional.empty();
    hasNews = false;
    toldNanos = nowNanos;
    return word;
  }

  Beat beat(long fronts, long nowNanos) {
    long ageMillis = (nowNanos - pingedNanos) / MILLISECONDS.toNanos(1);
    return lastPing
        .map(ping -> new Beat(ping.epoch(), ping.nanos(), ageMillis, fronts))
        .orElseGet(() -> new Beat(0, 0, 0, fronts));
  }
}
