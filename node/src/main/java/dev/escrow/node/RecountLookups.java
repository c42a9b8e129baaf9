package dev.escrow.node;

import dev.escrow.core.EntryIds;
import dev.escrow.core.IdKind;
import dev.escrow.core.Ledger;
import dev.escrow.core.Unsettled;
import dev.escrow.store.Findings;
import dev.escrow.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the IDs that a census will recount next, before any entry is drafted for them. So
 * callers never wait for those reads, and no replica's loop makes them. One part is under way at a
 * time, from its lookup until its entry has been applied.
 */
final class RecountLookups {
  record Part(Unsettled records, IdPrefetch prefetch) {}

  private final Ledger ledger;
  private final Store store;
  private final Runnable onReady;
  private boolean underWay;
  private @Nullable Part ready;

  RecountLookups(Ledger ledger, Store store, Runnable onReady) {
    this.ledger = ledger;
    this.store = store;
    this.onReady = onReady;
  }

  /**
   * @param sparingly whether the part may name the IDs of one record at most
   */
  void lookAhead(boolean disksFull, boolean sparingly) {
    Unsettled next = underWay ? null : ledger.nextUnsettled(disksFull);
    if (next != null) {
      underWay = true;
      lookUp(next, sparingly);
    }
  }

  private void lookUp(Unsettled next, boolean sparingly) {
    IdPrefetch.lookUp(
        store,
        EntryIds.of(next),
        found -> {
          Findings charged = found.findings().get(IdKind.REDEMPTION.ordinal());
          Unsettled part = ledger.abridge(next, charged.charges()::containsKey);
          if (sparingly && part.frame().bytes() > 0) {
            lookUp(part.untilFirstIds(), false);
          } else {
            ready = new Part(part, found);
            onReady.run();
          }
        });
  }

  boolean isReady() {
    return ready != null;
  }

  @Nullable Part take() {
    Part taken = ready;
    ready = null;
    return taken;
  }

  /** The entry with the part that was taken has been applied. */
  void applied() {
    underWay = false;
  }
}
