package dev.escrow.raft.shared;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.raft.shared.Note.Beat;
import dev.escrow.raft.shared.Note.Bulletin;
import java.util.Arrays;

/** Tells from the bulletins which parts have no primary, whether or not this node runs them. */
final class Vacancies {
  /** A site that has lost its sequencer usually has another by then. */
  private static final long STALE_NANOS = MILLISECONDS.toNanos(300);

  private static final long AWAY_NANOS = MILLISECONDS.toNanos(2_000);

  private final long[] ledNanos;
  private long backedNanos;

  Vacancies(int parts, long nowNanos) {
    ledNanos = new long[parts];
    Arrays.fill(ledNanos, nowNanos);
    backedNanos = nowNanos - MILLISECONDS.toNanos(60_000);
  }

  /** The time in which the site itself was not heard is no part's own. */
  void hear(Bulletin bulletin, long nowNanos) {
    if (bulletin.backed() && nowNanos - backedNanos >= AWAY_NANOS) {
      Arrays.fill(ledNanos, nowNanos - STALE_NANOS);
    }
    backedNanos = bulletin.backed() ? nowNanos : backedNanos;
    for (int part = 0; part < ledNanos.length; part++) {
      Beat beat = bulletin.beats().get(part);
      long pingedNanos = nowNanos - MILLISECONDS.toNanos(beat.ageMillis());
      if (beat.epoch() > 0 && pingedNanos - ledNanos[part] > 0) {
        ledNanos[part] = pingedNanos;
      }
    }
  }

  /** See {@link SharedLog#vacantNanos}. */
  long nanos(int part, long nowNanos) {
    return nowNanos - backedNanos < STALE_NANOS ? Math.max(0, backedNanos - ledNanos[part]) : 0;
  }

  long siteSilenceNanos(long nowNanos) {
    return nowNanos - backedNanos;
  }

  boolean isLed(int part, long nowNanos) {
    return nowNanos - ledNanos[part] < STALE_NANOS;
  }
}
