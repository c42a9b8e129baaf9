package dev.escrow.core;

import dev.escrow.core.Message.Restated;
import dev.escrow.core.Message.Settled;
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

  /** Holders keep their payments about this long, and settling costs two messages for each. */
  private static final long SETTLE_MILLIS = 5_000;

  private final Site site;
  private final Shelf.Spool waiting;
  private int heir;
  private long allowed = IDLE_PER_LAP;
  private long sent;

  /** The holders whose payments have come since they were last settled, and when that was. */
  private int unsettled;

  private long settledMillis;

  Bequests(Site site, Shelf.Spool waiting) {
    this.site = site;
    this.waiting = waiting;
    followRoster();
  }

  void followRoster() {
    heir = site.topology.heirOf(site.self);
  }

  void add(Message bequest) {
    if (heir == Topology.NOBODY) {
      return;
    }
    if (isEmpty() && maySend()) {
      send(bequest);
    } else {
      waiting.append(MessageCodec.recordOf(bequest));
    }
  }

  void heardFrom(int payer) {
    unsettled |= 1 << payer;
  }

  void beginEntry() {
    if (unsettled != 0 && site.nowMillis - settledMillis >= SETTLE_MILLIS) {
      settle();
    }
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
      MessageCodec.skim(waiting.read(next), this::send);
    }
    waiting.trim(next);
  }

  private void settle() {
    settledMillis = site.nowMillis;
    for (int rest = unsettled & ~site.postponedPayers; rest != 0; rest &= rest - 1) {
      int holder = Integer.numberOfTrailingZeros(rest);
      long bulk = site.streams.cursor(holder, Lane.BULK);
      add(new Settled(site.self, holder, bulk, site.streams.cursor(holder, Lane.URGENT)));
    }
    unsettled &= site.postponedPayers;
  }

  /**
   * A census has restated every estate. What was on its way to an earlier heir is gone.
   *
   * @param lostBooks the first stewards whose estates were not whole even here
   */
  void endRestating(int lostBooks) {
    if (site.topology.isSteward(site.self)) {
      unsettled = site.topology.roster().members() & ~(1 << site.self);
      settle();
      add(new Restated(heir, site.topology.succeededBy(site.self) & ~lostBooks));
    }
  }

  /** Whether some are waiting for an heir that is in reach. */
  boolean areDue() {
    return !isEmpty() && heir != Topology.NOBODY && site.view.up(heir);
  }

  boolean isEmpty() {
    return waiting.start() == waiting.end();
  }

  private boolean maySend() {
    return sent < allowed && site.view.up(heir);
  }

  private void send(Message bequest) {
    sent++;
    site.send(heir, bequest);
  }

  void save(Encoder out) {
    out.count(allowed).count(sent).count(unsettled).count(settledMillis);
  }

  void load(Decoder in) {
    allowed = in.count();
    sent = in.count();
    unsettled = (int) in.count();
    settledMillis = in.count();
  }
}
