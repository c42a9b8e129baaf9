package dev.escrow.raft.shared;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.shared.Backing.Ping;
import dev.escrow.raft.shared.Backing.Resign;
import dev.escrow.raft.shared.Item.Appoint;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Whom a sequencer appoints and backs for one part, in one term. Rules 9 to 11.
 *
 * <p>An appointment is safe at any moment, so it rests on guesses. A grant rests on none.
 */
final class Appointments {
  /** This outlasts a lease while each clock is off by up to 6%. */
  static final long OUTWAIT_NANOS = MILLISECONDS.toNanos(170);

  static final long SILENCE_NANOS = MILLISECONDS.toNanos(250);

  /** A primary whose node is heard is probably only busy, and gets as long as a busy leader. */
  static final long LONGEST_BUSY_NANOS = MILLISECONDS.toNanos(750);

  /** As in elections, a site that has replaced live primaries is more patient for a while. */
  private static final long MISTAKE_NANOS = MILLISECONDS.toNanos(200);

  private static final int MAX_MISTAKES = 4;
  private static final long FORGET_MISTAKE_NANOS = MILLISECONDS.toNanos(10_000);
  private static final long FORGET_LAST_MISTAKE_NANOS = MILLISECONDS.toNanos(300_000);

  /** A new primary runs cold code, and may stand still for this long on a small machine. */
  private static final long LONGEST_COLD_NANOS = MILLISECONDS.toNanos(2_000);

  private static final long COLD_NANOS = MILLISECONDS.toNanos(10_000);

  record Volunteer(int node, long run) {}

  private record Taken(Ping ping, long round, long nanos) {}

  private enum Standing {
    SERVING,
    HUNG_UP,
    RESIGNED,
    /** An appointment has been proposed, and is not yet applied. */
    REPLACED
  }

  private Appoint primary;
  private Standing standing = Standing.SERVING;
  private int successor = ReplicatedLog.NOBODY;
  private long heardNanos;

  /** When the primary's process was last heard, whatever its part was doing. */
  private long aliveNanos;

  // The last epoch that was ended for its silence, unless that has proved a mistake already.
  private long doubtedEpoch;
  private long doubtedNanos;
  private long doubtLastsNanos;
  private int mistakes;
  private long mistakesChangedNanos;
  private long appointedNanos;

  /** The last epoch in which each node was replaced, since a primary was last heard. */
  private final Map<Integer, Long> replacedIn = new HashMap<>();

  private final ArrayDeque<Taken> unconfirmed = new ArrayDeque<>();

  /** The epoch that is known to have outwaited all earlier leases. */
  private long openEpoch;

  /** When every lease that has been or may yet be granted will have run out. */
  private long quietNanos;

  /** The sequencer must have applied every entry of earlier terms. */
  Appointments(Appoint primary, long nowNanos) {
    this.primary = primary;
    heardNanos = nowNanos;
    aliveNanos = nowNanos;
    quietNanos = nowNanos + OUTWAIT_NANOS;
    appointedNanos = nowNanos - COLD_NANOS;
  }

  /** Takes each of the part's appointments that counts, as it is applied. */
  void applied(Appoint appoint, long nowNanos) {
    primary = appoint;
    appointedNanos = nowNanos;
    standing = Standing.SERVING;
    successor = ReplicatedLog.NOBODY;
    heardNanos = nowNanos;
    aliveNanos = nowNanos;
    unconfirmed.clear();
  }

  /**
   * @param nextRound the first round of Raft's messages that has not yet been sent to anybody
   */
  void ping(Ping ping, long nextRound, long nowNanos) {
    if (ping.epoch() != primary.epoch()
        || standing == Standing.RESIGNED
        || standing == Standing.REPLACED) {
      return;
    }
    standing = Standing.SERVING;
    heardNanos = nowNanos;
    aliveNanos = nowNanos;
    replacedIn.clear();
    if (openEpoch == ping.epoch() || ping.hadGrant() || isQuiet(nowNanos)) {
      openEpoch = ping.epoch();
      quietNanos = nowNanos + OUTWAIT_NANOS;
      unconfirmed.removeIf(taken -> nowNanos - taken.nanos() >= OUTWAIT_NANOS);
      unconfirmed.add(new Taken(ping, nextRound, nowNanos));
    }
  }

  /** A ready majority has answered that round in this term. Returns the ping to grant. */
  Optional<Ping> confirmed(long round) {
    Optional<Ping> newest = Optional.empty();
    while (!unconfirmed.isEmpty() && unconfirmed.getFirst().round() <= round) {
      newest = Optional.of(unconfirmed.remove().ping());
    }
    return newest;
  }

  void resign(Resign resign, long nowNanos) {
    if (resign.epoch() != primary.epoch()) {
      return;
    }
    if (resign.hadGrant()) {
      quietNanos = nowNanos;
    }
    if (standing != Standing.REPLACED) {
      standing = Standing.RESIGNED;
      successor = resign.successor();
    }
  }

  /** Takes any ping, even of an epoch that has ended. A long absence was rightly replaced. */
  void heardEpoch(long epoch, long nowNanos) {
    if (epoch == doubtedEpoch && nowNanos - doubtedNanos < doubtLastsNanos) {
      doubtedEpoch = 0;
      mistakes = Math.min(mistakes + 1, MAX_MISTAKES);
      mistakesChangedNanos = nowNanos;
    }
  }

  void heardProcess(int node, long nowNanos) {
    if (node == primary.node()) {
      aliveNanos = nowNanos;
    }
  }

  /** Counts so much more of silence, or less if the sequencer itself has not been listening. */
  void addSilence(long nanos) {
    heardNanos -= nanos;
    aliveNanos -= nanos;
  }

  /** Whether no primary of the part can be backed. */
  boolean isQuiet(long nowNanos) {
    return nowNanos - quietNanos >= 0;
  }

  boolean awaitsGrant() {
    return !unconfirmed.isEmpty();
  }

  /** That node's connection has closed. It has probably exited, but may still be backed. */
  void hungUp(int node) {
    if (node == primary.node() && standing == Standing.SERVING) {
      standing = Standing.HUNG_UP;
    }
  }

  /** Returns an appointment if one is due, which must then be appended in this term. */
  Optional<Appoint> decide(List<Volunteer> bestFirst, long nowNanos) {
    long lastsNanos = mistakes == 1 ? FORGET_LAST_MISTAKE_NANOS : FORGET_MISTAKE_NANOS;
    if (mistakes > 0 && nowNanos - mistakesChangedNanos >= lastsNanos) {
      mistakes--;
      mistakesChangedNanos = nowNanos;
    }
    if (!isVacant(bestFirst, nowNanos)) {
      return Optional.empty();
    }
    // Appointing a silent run again would depose it just as it caught up.
    Optional<Volunteer> chosen =
        bestFirst.stream()
            .filter(each -> standing == Standing.RESIGNED || !isPrimary(each))
            .min(comparingLong(this::reluctance));
    if (chosen.isEmpty()) {
      return Optional.empty();
    }
    if (standing == Standing.SERVING) {
      doubtedEpoch = primary.epoch();
      doubtedNanos = nowNanos;
      doubtLastsNanos =
          nowNanos - appointedNanos < COLD_NANOS ? LONGEST_COLD_NANOS : LONGEST_BUSY_NANOS;
    }
    standing = Standing.REPLACED;
    replacedIn.put(primary.node(), primary.epoch());
    int node = chosen.get().node();
    return Optional.of(
        new Appoint(
            primary.part(), primary.epoch() + 1, node, chosen.get().run(), node == successor));
  }

  private boolean isVacant(List<Volunteer> volunteers, long nowNanos) {
    return switch (standing) {
      case REPLACED -> false;
      case HUNG_UP, RESIGNED -> true;
      case SERVING ->
          primary.epoch() == 0
              || isSilent(nowNanos)
              || volunteers.stream()
                  .anyMatch(each -> each.node() == primary.node() && !isPrimary(each));
    };
  }

  private boolean isSilent(long nowNanos) {
    long patienceNanos = SILENCE_NANOS + ((1 << mistakes) - 1) * MISTAKE_NANOS;
    long leastNanos = isSettlingIn(nowNanos) ? LONGEST_BUSY_NANOS : 0;
    return nowNanos - aliveNanos >= Math.max(patienceNanos, leastNanos)
        || nowNanos - heardNanos >= (1 + mistakes) * LONGEST_BUSY_NANOS;
  }

  /**
   * An heir meets all of its part's callers and links on cold code, so it counts as busy. Any other
   * node would stand still in turn, and without a briefing.
   */
  private boolean isSettlingIn(long nowNanos) {
    return primary.inherited() && nowNanos - appointedNanos < LONGEST_COLD_NANOS;
  }

  private boolean isPrimary(Volunteer volunteer) {
    return volunteer.node() == primary.node() && volunteer.run() == primary.run();
  }

  /** Volunteers take turns, so that two whose parts hang cannot keep a third from its turn. */
  private long reluctance(Volunteer volunteer) {
    if (volunteer.node() == successor) {
      return -1;
    }
    return isPrimary(volunteer) ? Long.MAX_VALUE : replacedIn.getOrDefault(volunteer.node(), 0L);
  }
}
