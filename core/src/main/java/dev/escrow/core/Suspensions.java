package dev.escrow.core;

import dev.escrow.core.Answer.No;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an heir from crediting a purchase that a lost steward has credited already.
 *
 * <p>The heir cannot tell a retry of a purchase that it never heard of from a new purchase. So the
 * accounts that it takes over are <em>suspended</em>: they take no purchase under an own ID that it
 * does not know. An operator compares the payments with what it knows, <em>blocks</em> the IDs that
 * the lost site may have credited, and <em>reopens</em> the accounts. A suspension also ends after
 * the retention period of purchases, since the lost site's IDs then no longer count as retries.
 *
 * <p>None of this is passed on to the next heir, which suspends the accounts afresh.
 */
final class Suspensions {
  private final Site site;
  private final RequestIds ids;

  /** When this site took over each first steward's accounts, unless they have been reopened. */
  private final Map<Integer, Long> sinceMillis = new TreeMap<>();

  Suspensions(Site site, RequestIds ids) {
    this.site = site;
    this.ids = ids;
  }

  /** Suspends the accounts that this site stewards now, and did not under the earlier roster. */
  void suspendInherited(Topology before) {
    int inherited = site.topology.succeededBy(site.self) & ~before.succeededBy(site.self);
    for (int rest = inherited; rest != 0; rest &= rest - 1) {
      sinceMillis.put(Integer.numberOfTrailingZeros(rest), site.nowMillis);
    }
  }

  /** The first stewards whose accounts are suspended at this site. */
  List<Integer> suspended() {
    return sinceMillis.keySet().stream().filter(this::isSuspended).toList();
  }

  private boolean isSuspended(int firstSteward) {
    Long millis = sinceMillis.get(firstSteward);
    return millis != null && site.isRetained(IdKind.PURCHASE, millis);
  }

  /** Why a purchase that this site has no record of must not be credited, or null if it may be. */
  @Nullable No objectionTo(Request.Purchase purchase) {
    if (purchase.id().minted() || !site.topology.isInherited(purchase.account())) {
      return null;
    }
    if (ids.isBlocked(purchase.id())) {
      return No.BLOCKED;
    }
    return isSuspended(site.topology.firstStewardOf(purchase.account())) ? No.SUSPENDED : null;
  }

  /**
   * Tells whether the purchase is credited, blocked or unknown, after blocking it if asked to. It
   * is not unknown until the census has ended, since a witness may have yet to pass it on.
   */
  Answer reconcile(Request.Reconcile order) {
    Charge credit = ids.charge(order.id());
    if (credit != null) {
      return Answer.replay(credit, credit.units());
    }
    if (ids.isBlocked(order.id())) {
      return No.BLOCKED;
    }
    boolean suspended = isSuspended(site.topology.firstStewardOf(order.account()));
    if (suspended && site.counting) {
      return No.UNDECIDED;
    }
    if (!order.block()) {
      return No.NOT_CHARGED;
    }
    if (!suspended) {
      return No.NOT_SUSPENDED;
    }
    ids.block(order.id());
    return No.BLOCKED;
  }

  /**
   * A site takes over a first steward's accounts at most once, so an order that is late or repeated
   * cannot end a later suspension.
   */
  Answer reopen(int firstSteward) {
    if ((site.topology.succeededBy(site.self) >> firstSteward & 1) == 0) {
      return No.NOT_SUSPENDED;
    }
    return new Answer.Yes(0, site.self, sinceMillis.remove(firstSteward) == null);
  }

  void save(Encoder out) {
    out.all(sinceMillis.entrySet(), entry -> out.count(entry.getKey()).count(entry.getValue()));
  }

  void load(Decoder in) {
    in.repeat(() -> sinceMillis.put(in.below(Topology.MAX_SITES), in.count()));
  }
}
