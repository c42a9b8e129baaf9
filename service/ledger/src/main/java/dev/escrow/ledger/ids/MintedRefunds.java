package dev.escrow.ledger.ids;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.state.LedgerStorage;

/**
 * How much of each minted ID's charge has been refunded. The total lies under a key that is derived
 * from the ID's. It is stored after the charge, so it is kept for at least as long.
 */
public final class MintedRefunds {
  private final LedgerContext site;
  private final LedgerStorage.Charges records;

  MintedRefunds(LedgerContext site, LedgerStorage storage) {
    this.site = site;
    records = storage.charges(IdKind.MINTED);
  }

  /** It keeps the ID's prefix, so that the node which finds the ID can find it too. */
  public static Key totalKey(Key id) {
    return new Key(id.high(), ~id.low());
  }

  /** A charge that only {@link EarlyIds} has kept is left alone, since its total may have gone. */
  RefundEffect refund(Key id, long totalUnits, long room) {
    Charge charge = records.get(id);
    if (charge == null) {
      return RefundEffect.NONE;
    }
    Charge stored = records.getSince(totalKey(id), charge.second());
    long before = stored == null ? 0 : stored.units();
    long after = Math.max(before, totalUnits);
    if (after - before > room) {
      return RefundEffect.FULL;
    }
    if (after > before) {
      records.put(totalKey(id), new Charge(after, site.self, site.nowSecond()));
      site.observer.refunded(id, charge.position(), after - before);
    }
    return new RefundEffect(before, after, after, after - before, false);
  }
}
