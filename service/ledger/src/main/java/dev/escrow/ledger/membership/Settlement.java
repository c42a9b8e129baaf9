package dev.escrow.ledger.membership;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.steward.Voids;

/**
 * Decides when a generation is <em>settled</em>: all of its charges have been compared, and each of
 * its duplicates has been taken back. Only then may the sites forget the IDs that it could match.
 */
public final class Settlement {
  private final LedgerContext site;
  private final Voids voids;
  private final TotalsSweep sweep;
  private final Recount recount;

  public Settlement(LedgerContext site, Voids voids, TotalsSweep sweep, Recount recount) {
    this.site = site;
    this.voids = voids;
    this.sweep = sweep;
    this.recount = recount;
  }

  public void advance() {
    for (int slot = 0; slot < site.topology.slots(); slot++) {
      // A generation that this site is still in cannot be settled, which spares most entries a
      // look.
      if (site.generations.settled(slot) < site.generations.current() - 1 && knowsAllPayers(slot)) {
        long unsettled =
            Math.min(site.comparisons.lowestGeneration(slot), voids.earliestOpenGeneration(slot));
        if (unsettled - 1 > site.generations.settled(slot)) {
          sweep.announceSettled(slot, unsettled - 1);
        }
      }
    }
  }

  /** See {@link dev.escrow.ledger.dedup.IndexInput#knowsAllPayers}. */
  public boolean knowsAllPayers(int slot) {
    return site.topology.stewardOfSlot(slot) == site.self
        && site.reconfiguration.isComplete(slot)
        && site.comparisons.isRecovered(slot)
        && recount.isFinished(slot);
  }
}
