package dev.escrow.node.leader;

import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.config.Millis;
import dev.escrow.node.config.Timing;
import dev.escrow.node.request.Attempt;
import dev.escrow.node.wan.LastingLoss;
import dev.escrow.node.wan.SiteLinks;

/** Tells a call that a broken link is about to make late from one that only has far to go. */
final class LinkTrouble {
  /** The second that the contract gives a broken link to recover, less its time to resume. */
  private static final long RECOVERY_NANOS = Millis.toNanos(750);

  /** This long after a break the longest link has been there and back, so calls leave at once. */
  private static final long RESUMING_NANOS = Millis.toNanos(400);

  private final int self;
  private final Ledger ledger;
  private final SiteLinks links;
  private final LastingLoss loss;

  LinkTrouble(int self, Ledger ledger, SiteLinks links, long nowNanos) {
    this.self = self;
    this.ledger = ledger;
    this.links = links;
    loss = new LastingLoss(nowNanos);
  }

  /**
   * Whether trouble on some link is about to make the attempt late. Without trouble it waits on,
   * since then only added travel can be the cause, which the promise allows for. After a break on
   * the attempt's own way it allows for no forwarding, unless packets are being lost all the time.
   */
  boolean holdsUp(Attempt attempt, long nowNanos) {
    Topology topology = ledger.topology();
    int decider = attempt.request.decidedBy(topology, self);
    boolean ownPurchase = attempt.request instanceof Request.Purchase p && !p.id().minted();
    long forwardingNanos = ownPurchase ? 0 : Millis.toNanos(topology.rttMillis(self, decider));
    attempt.delayedNanos = Math.max(attempt.delayedNanos, links.addedDelayNanos());
    long patienceNanos = Timing.CONNECTED_PATIENCE_NANOS + attempt.delayedNanos;
    long overdueNanos = nowNanos - attempt.askedNanos - patienceNanos;
    if (overdueNanos >= forwardingNanos) {
      return calmNanosBefore(attempt, ~0, nowNanos) < RECOVERY_NANOS;
    }
    int way = 1 << decider | 1 << topology.stewardOf(attempt.request.account());
    return overdueNanos >= 0
        && !loss.prevails()
        && calmNanosBefore(attempt, way, nowNanos) < RESUMING_NANOS;
  }

  private long calmNanosBefore(Attempt attempt, int sites, long nowNanos) {
    return attempt.askedNanos - links.reachability().lastBreakNanos(sites, nowNanos);
  }

  /** A break is reported for only so long, and one that seems that old may be none. */
  void tick(long nowNanos) {
    long breakNanos = links.reachability().lastBreakNanos(~0, nowNanos);
    if (nowNanos - breakNanos < RECOVERY_NANOS) {
      loss.noteBreak(breakNanos);
    }
  }
}
