package dev.escrow.node.front;

import dev.escrow.node.request.SiteMoment;

/** The latest that this node knows of its leader's clock, for the threads that give out stamps. */
public final class SiteMoments {
  private record Reading(long term, long leaderNanos, boolean ownClock) {}

  private volatile Reading latest = new Reading(0, 0, false);

  void noteReading(long term, long leaderNanos) {
    Reading last = latest;
    if (term > last.term || (term == last.term && leaderNanos - last.leaderNanos > 0)) {
      latest = new Reading(term, leaderNanos, false);
    }
  }

  /** This node leads in that term. */
  public void noteLead(long term) {
    latest = new Reading(term, 0, true);
  }

  /** For any thread. */
  public SiteMoment now(long entries, long nowNanos) {
    Reading reading = latest;
    return new SiteMoment(entries, reading.term, reading.ownClock ? nowNanos : reading.leaderNanos);
  }
}
