package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;

/**
 * Tells a steward's heir of the steward's own spending, which no holder would know of: each own ID,
 * and in order behind those the totals that include them. What a cut has held up is let through
 * slowly, since the heir has its own callers. New IDs pass it, since they are the likeliest to be
 * retried if this site is lost.
 */
final class OwnPayments {
  private static final int CATCH_UP_PER_MILLI = 4;

  /** So few burden nobody, and leave at once. */
  private static final int FEW = 2_000;

  /** After a heal the links and the sites first settle the books, which are owed in this time. */
  private static final long SETTLING_MILLIS = 10_000;

  private final Site site;
  private final Shelf.Spool waiting;
  private long releasedMillis;

  /** No large backlog is let through before this. */
  private long resumeMillis;

  OwnPayments(Site site, Shelf.Spool waiting) {
    this.site = site;
    this.waiting = waiting;
  }

  void add(Message news) {
    int heir = site.topology.heirOf(site.self);
    if (heir == Topology.NOBODY) {
      return;
    }
    boolean isNext = news instanceof Message.Paid || waiting.start() == waiting.end();
    if (isNext && site.view.of(heir) != Reach.CUT) {
      site.streams.send(heir, Lane.BULK, news);
    } else {
      waiting.append(MessageCodec.recordOf(news));
      release(1);
    }
  }

  void beginEntry() {
    if (!areDue()) {
      resumeMillis = site.nowMillis + SETTLING_MILLIS;
    }
    release(CATCH_UP_PER_MILLI * Math.min(site.nowMillis - releasedMillis, Ledger.TICK_MILLIS));
    releasedMillis = site.nowMillis;
  }

  /** Whether some are waiting for an heir that is not cut off. */
  boolean areDue() {
    if (waiting.start() == waiting.end()) {
      return false;
    }
    int heir = site.topology.heirOf(site.self);
    return heir != Topology.NOBODY && site.view.of(heir) != Reach.CUT;
  }

  private void release(long most) {
    boolean few = waiting.end() - waiting.start() <= FEW;
    if (!areDue() || (!few && site.nowMillis < resumeMillis)) {
      return;
    }
    int heir = site.topology.heirOf(site.self);
    long end = few ? waiting.end() : Math.min(waiting.end(), waiting.start() + most);
    for (long next = waiting.start(); next < end; next++) {
      MessageCodec.skim(waiting.read(next), news -> site.streams.send(heir, Lane.BULK, news));
    }
    waiting.trim(end);
  }

  void save(Encoder out) {
    out.count(releasedMillis).count(resumeMillis);
  }

  void load(Decoder in) {
    releasedMillis = in.count();
    resumeMillis = in.count();
  }
}
