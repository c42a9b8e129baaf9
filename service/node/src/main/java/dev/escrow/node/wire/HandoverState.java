package dev.escrow.node.wire;

import dev.escrow.base.Decoder;

/**
 * What a leader that hands over tells its successor, which then carries on with the other sites
 * where it left off: under the same leader epoch, on the same clock, and with the same calls open.
 * They notice only that another node speaks, so nothing has to be asked or sent again.
 *
 * <p>Each part writes and reads its own share, with times as distances from the moment of writing.
 * The successor knows that moment only as lying between these two of its own.
 *
 * @param term the only term in which it may be used, so no leader epoch has two heirs
 */
public record HandoverState(long term, Decoder in, long earliestNanos, long latestNanos) {
  /** Handovers are how a site is upgraded, so this must change whenever any share does. */
  public static final int FORMAT = 11;

  /** It errs on the late side, which never makes a silence seem longer than it was. */
  public long time() {
    return latestNanos + in.signed();
  }
}
