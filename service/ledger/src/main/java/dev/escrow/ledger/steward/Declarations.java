package dev.escrow.ledger.steward;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.HoldsUncounted;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Stops counting the declared holds of an account that has turned out to be ample.
 *
 * <p>Sites declare their holds at every ask, since a refusal would be late if the steward had to
 * ask for them first. But a declared hold's close waits for the steward, which is needless once the
 * ask has been paid. See journal/announcing-freed-units.md.
 */
final class Declarations {
  /** The accounts for which a site has declared holds since they last had no claim. */
  final Set<Key> recent = new LinkedHashSet<>();

  private final LedgerContext site;
  private final Grants grants;

  Declarations(LedgerContext site, Grants grants) {
    this.site = site;
    this.grants = grants;
  }

  /** For an account with no waiting claim. An unconfirmed grant may be counting as a hold. */
  void review(Book book) {
    if (recent.isEmpty()
        || !recent.contains(book.account)
        || !grants.unconfirmed(book.account).isEmpty()) {
      return;
    }
    recent.remove(book.account);
    if (book.available() <= book.declaredAt(~0)) {
      return;
    }
    for (int rest = site.others() & site.upSites(); rest != 0; rest &= rest - 1) {
      int holder = Integer.numberOfTrailingZeros(rest);
      if (book.declared(holder) > 0) {
        book.stopCountingHolds(holder);
        site.send(holder, new HoldsUncounted(book.account));
      }
    }
  }
}
