package dev.escrow.core;

import dev.escrow.core.Message.Bequest;
import dev.escrow.core.Message.Restated;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;

/**
 * Carries a steward's bequests to its heir, in order. Most leave at once. No caller waits for one,
 * so a burst of purchases, or the backlog of a cut, is let through only as fast as the links show
 * that they can take it. It backs off further than {@link Settling}, whose loans matter more.
 */
final class Bequests {
  private static final int MIN_PER_LAP = 4;

  /** What a burst may begin with, once the links have had no queue for a while. */
  private static final int IDLE_PER_LAP = 64;

  /** Every request in an entry waits for these. */
  private static final int MAX_PER_ENTRY = 16_000;

  private static final long NONE = -1;

  private final Site site;
  private final Shelf.Spool waiting;
  private int heir;
  private long allowed = IDLE_PER_LAP;
  private long sent;

  /** Where on the spool the last census's bequests end, if the heir has yet to be told so. */
  private long restatedEnd = NONE;

  Bequests(Site site, Shelf.Spool waiting) {
    this.site = site;
    this.waiting = waiting;
    followRoster();
  }

  void followRoster() {
    heir = site.topology.heirOf(site.self);
  }

  void add(Bequest bequest) {
    if (heir == Topology.NOBODY) {
      return;
    }
    if (isEmpty() && maySend()) {
      send(bequest);
    } else {
      Encoder out = new Encoder();
      bequest.account().encode(out);
      bequest.encode(out);
      waiting.append(out.take());
    }
  }

  void beginEntry() {
    if (site.congestion.lapIsOver()) {
      long next =
          site.congestion.queued()
              ? sent / 4
              : Math.max(sent * 3 / 2, Math.min(allowed + 1, IDLE_PER_LAP));
      allowed = Math.max(MIN_PER_LAP, next);
      sent = 0;
    }
    if (!areDue()) {
      return;
    }
    long next = waiting.start();
    for (long end = Math.min(waiting.end(), next + MAX_PER_ENTRY);
        next < end && maySend();
        next++) {
      Decoder in = new Decoder(waiting.read(next));
      send(Bequest.decode(Key.decode(in), in));
    }
    waiting.trim(next);
    sayIfRestated();
  }

  /** A census has begun, and the heir may be another. */
  void beginRestating() {
    restatedEnd = NONE;
  }

  void endRestating() {
    restatedEnd = waiting.end();
    sayIfRestated();
  }

  private void sayIfRestated() {
    if (restatedEnd != NONE && waiting.start() >= restatedEnd && heir != Topology.NOBODY) {
      restatedEnd = NONE;
      site.send(heir, new Restated(site.topology.succeededBy(site.self)));
    }
  }

  /** Whether some are waiting for an heir that is in reach. */
  boolean areDue() {
    return !isEmpty() && heir != Topology.NOBODY && site.view.up(heir);
  }

  private boolean isEmpty() {
    return waiting.start() == waiting.end();
  }

  private boolean maySend() {
    return sent < allowed && site.view.up(heir);
  }

  private void send(Bequest bequest) {
    sent++;

    site.send(heir, bequest);
  }

  void save(Encoder out) {
    out.count(allowed).count(sent).signed(restatedEnd);
  }

  void load(Decoder in) {
    allowed = in.count();
    sent = in.count();
    restatedEnd = in.signed();
  }
}
