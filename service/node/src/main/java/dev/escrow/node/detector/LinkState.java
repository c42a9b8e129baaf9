package dev.escrow.node.detector;

import static dev.escrow.node.detector.LinkStateTable.BEACON_NANOS;
import static dev.escrow.node.detector.Reachability.earlier;
import static dev.escrow.node.detector.Reachability.later;

import dev.escrow.node.config.Millis;

/**
 * One way between two sites, and the last beacon that is known to have crossed it.
 *
 * <p>Only the site at its end can tell that it is broken, by a silence longer than any working link
 * leaves. A report that is late or lost says nothing, so silences on different legs never add up.
 */
public final class LinkState {
  /** No link that works is silent for so long: a step in delay of 600 ms, and a lost beacon. */
  public static final long BROKEN_AFTER_NANOS = Millis.toNanos(700);

  /** Half of all beacons go to the leader, so this many more may be missed when it has gone. */
  private static final long MISADDRESSED_NANOS = 2 * BEACON_NANOS;

  /** The site at the end of a leg. */
  interface Witness {
    /** When it last looked, as far as is known here. */
    long lookedNanos(long nowNanos);

    /** How long it is since word of that came. */
    long unreportedNanos(long nowNanos);
  }

  final long usualNanos;
  private final Witness end;
  private long sentNanos;
  private long arrivedNanos;
  private long addressedNanos;
  private long connectedNanos;

  LinkState(Witness end, long usualNanos, long neverNanos) {
    this.end = end;
    this.usualNanos = usualNanos;
    sentNanos = neverNanos - usualNanos;
    arrivedNanos = neverNanos;
    addressedNanos = neverNanos;
    connectedNanos = neverNanos;
  }

  /** A site's nodes each see only some beacons, so the latest that any has told of stands. */
  void crossed(long arrivedNanos, long lagNanos) {
    this.arrivedNanos = later(this.arrivedNanos, arrivedNanos);
    sentNanos = later(sentNanos, arrivedNanos - usualNanos - lagNanos);
  }

  /** Until then beacons may be going to a leader that has gone. */
  void misaddressedUntil(long nanos) {
    addressedNanos = nanos;
  }

  boolean isMisaddressed(long nowNanos) {
    return end.lookedNanos(nowNanos) - addressedNanos < 0;
  }

  /** Something other than a leader's beacon has crossed it, so until then it is not broken. */
  void connectedUntil(long nanos) {
    connectedNanos = later(connectedNanos, nanos);
  }

  long connectedForNanos(long nowNanos) {
    return connectedNanos - end.lookedNanos(nowNanos);
  }

  long sentNanos() {
    return sentNanos;
  }

  /** How much longer than usual that beacon took. */
  long lagNanos() {
    return arrivedNanos - sentNanos - usualNanos;
  }

  long silenceNanos(long nowNanos) {
    return end.lookedNanos(nowNanos) - arrivedNanos;
  }

  long unreportedNanos(long nowNanos) {
    return end.unreportedNanos(nowNanos);
  }

  /** Its end has missed a beacon or two, or its reports are missed here. */
  boolean isOverdue(long nowNanos) {
    return silenceNanos(nowNanos) + unreportedNanos(nowNanos) >= Reachability.SILENT_AFTER_NANOS;
  }

  /** How long before that moment it was last known to be broken, if ever. */
  long sinceBrokenNanos(long momentNanos, long nowNanos) {
    if (connectedForNanos(nowNanos) > 0) {
      return Long.MAX_VALUE;
    }
    long longestNanos = BROKEN_AFTER_NANOS + (isMisaddressed(nowNanos) ? MISADDRESSED_NANOS : 0);
    // What was sent after the last beacon, and until then, would have arrived.
    long untilNanos = earlier(momentNanos, sentNanos + silenceNanos(nowNanos) - longestNanos);
    return untilNanos - sentNanos >= 0 ? momentNanos - untilNanos : Long.MAX_VALUE;
  }
}
