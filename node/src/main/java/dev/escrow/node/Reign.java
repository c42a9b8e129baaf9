package dev.escrow.node;

import dev.escrow.core.bytes.Encoder;

/**
 * A leader as the other sites know it. A line of leaders that gave each other a {@link Briefing}
 * has one reign: the term and the clock of the first.
 */
final class Reign {
  private long number;

  /** How far the clock that the reign began with is ahead of this node's. */
  private long aheadNanos;

  /** Without its majority a leader can act on nothing, so it owns to no hearing. */
  private boolean backed = true;

  /** See {@link Beacon#doubtMillis}. */
  private long doubtNanos;

  Reign(long term) {
    number = term;
  }

  long number() {
    return number;
  }

  long aheadNanos() {
    return aheadNanos;
  }

  void setBacked(boolean backed, long doubtNanos) {
    this.backed = backed;
    this.doubtNanos = doubtNanos;
  }

  boolean isBacked() {
    return backed;
  }

  long doubtNanos() {
    return doubtNanos;
  }

  Packet.Hearing owns(Packet.Hearing hearing) {
    return backed ? hearing : Packet.Hearing.NONE;
  }

  void brief(Encoder out, long nowNanos) {
    out.count(number).word(nowNanos + aheadNanos);
  }

  void takeBriefing(Briefing briefing) {
    number = briefing.in().count();
    // So the reign's clock never goes back, and a deadline on it is never put off.
    aheadNanos = briefing.in().word() - briefing.earliestNanos();
  }
}
