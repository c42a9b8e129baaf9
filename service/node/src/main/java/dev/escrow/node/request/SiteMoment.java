package dev.escrow.node.request;

import java.util.OptionalLong;

/**
 * How far a site had surely got at some moment, in terms that mean the same at each of its nodes.
 * It goes to the leader as it is. The time at which another node got as far says nothing of that
 * moment, since the node may have been away. See journal/bug-returned-node-misdates-a-stamp.md.
 *
 * @param entries how many entries had been applied, which places it among this site's refusals
 * @param leaderNanos what the clock of that term's leader had shown, which places it among the
 *     refusals that the leader has heard from other sites
 */
public record SiteMoment(long entries, long term, long leaderNanos) {
  /** It comes before everything. */
  public static final SiteMoment NONE = new SiteMoment(0, 0, 0);

  /** How far the site had got once both moments had passed. */
  public SiteMoment orLater(SiteMoment other) {
    boolean isNewer = term == other.term ? other.leaderNanos - leaderNanos > 0 : other.term > term;
    SiteMoment reading = isNewer ? other : this;
    return new SiteMoment(Math.max(entries, other.entries), reading.term, reading.leaderNanos);
  }

  /** The reading of that term's leader's clock, if this is one. */
  public OptionalLong nanosIn(long leadersTerm) {
    return term == leadersTerm ? OptionalLong.of(leaderNanos) : OptionalLong.empty();
  }
}
