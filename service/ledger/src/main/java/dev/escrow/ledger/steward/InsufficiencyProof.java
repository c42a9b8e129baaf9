package dev.escrow.ledger.steward;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.dedup.Watermarks;
import dev.escrow.ledger.holder.Asks;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.Units;

/**
 * The whole proof that an account's balance is too small for a claim. All of these must hold:
 *
 * <ol>
 *   <li>{@link #booksAreComplete}: every member has passed the claim's barrier, and has restated
 *       its totals under the present configuration.
 *   <li>The claim exceeds the {@link #ceilingFor} its asker, or one of the {@link PastCeilings}
 *       since it came.
 *   <li>{@link #isCompared}: the duplicate index would have found an earlier charge of its ID.
 *   <li>Its ID has no open grant, which the ceiling may count as spent: {@link #hasOpenGrant}.
 * </ol>
 *
 * <p>The ceiling is the {@linkplain Book#ceiling book's}, less the open grants that are sure to be
 * spent by the time the asker acts on the refusal. Those are of three kinds:
 *
 * <ul>
 *   <li>A confirmed grant has been spent.
 *   <li>A bound grant will be, even if this steward is lost, because the refusal takes a copy along
 *       for the loser's site to pass on. A loser at this site could take it nowhere.
 *   <li>A grant to the asker's own site arrives there before the refusal. If the site declines it,
 *       it discards the refusal too: see {@link Asks#doubtRefusals}.
 * </ul>
 *
 * <p>A ceiling from before the barrier ended misses only purchases that were yet to be
 * acknowledged, since a seller waits for the steward. One that did not, in a cut, says so as it
 * passes, and earlier ceilings then count for nothing.
 *
 * <p>The ceiling leaves out the holds that members have declared. The close of such a hold waits
 * for the steward as a purchase does, so it has no effect that a caller can see while it is
 * counted.
 */
public final class InsufficiencyProof {
  private final LedgerContext site;
  private final Grants grants;
  private final int slot;

  /** The book's ceiling, less the confirmed grants. */
  private long ceiling;

  private long leastCeiling;

  // The grants that count and are not confirmed.
  private final long[] boundUnits = new long[Topology.MAX_SITES];
  private final long[] unboundUnits = new long[Topology.MAX_SITES];
  private long allBoundUnits;

  private boolean countsOwnIds;

  public InsufficiencyProof(LedgerContext site, Book book, Grants grants) {
    this.site = site;
    this.grants = grants;
    slot = site.topology.slotOf(book.account);
    ceiling = book.ceiling();
    leastCeiling = book.available();
    countsOwnIds = book.countsOwnIds();
    for (Claim grant : grants.ofAccount(book.account)) {
      leastCeiling = Math.max(0, leastCeiling - grant.units);
      if (addsToItsIdsCost(grant)) {
        count(grant);
      }
    }
  }

  static boolean booksAreComplete(LedgerContext site, AskBatch batch) {
    return batch.isPassedBy(site.topology.roster().members())
        && site.reconfiguration.isComplete(site.topology.slotOf(batch.account));
  }

  /**
   * An ID costs only its largest charge. So a grant for an own ID counts only from when the index
   * has looked for another charge, and only until it has found one.
   */
  private boolean addsToItsIdsCost(Claim grant) {
    return (grant.minted()
            || (!grant.matched && site.comparisons.isAskChecked(slot, grant.position)))
        && grants.isLargestOfItsId(grant);
  }

  private void count(Claim grant) {
    countsOwnIds |= !grant.minted();
    if (grant.confirmed) {
      ceiling -= grant.units;
    } else if (grant.bound) {
      boundUnits[grant.site()] += grant.units;
      allBoundUnits += grant.units;
    } else if (!grant.yielded) {
      unboundUnits[grant.site()] += grant.units;
    }
  }

  /**
   * The most that the balance can be for a claim from that site. It has no bound while a fenced
   * payer's records may yet show some counted spending to be a duplicate.
   */
  public long ceilingFor(int asker) {
    if (countsOwnIds && !site.comparisons.isRecovered(slot)) {
      return Units.PLENTY;
    }
    long boundElsewhere = asker == site.self ? 0 : allBoundUnits - boundUnits[asker];
    return ceilingWithoutCopies(asker) - boundElsewhere;
  }

  /** The refusal of a claim for no more than this rests on other sites' bound grants. */
  long ceilingWithoutCopies(int asker) {
    return ceiling - boundUnits[asker] - unboundUnits[asker];
  }

  /** No report of the index can bring a ceiling below a claim for this many units. */
  long leastCeiling() {
    return leastCeiling;
  }

  /** Whether the claim's ID has been compared with every charge from before the barrier. */
  static boolean isCompared(LedgerContext site, Claim claim, AskBatch batch) {
    if (claim.minted()) {
      return true; // Only its asker can have charged it.
    }
    int slot = site.topology.slotOf(claim.account);
    if (site.generations.firstIsImported() && site.comparisons.lowestGeneration(slot) == 0) {
      return false;
    }
    Watermarks compared = site.comparisons.of(slot, claim.id);
    for (int rest = site.topology.roster().members(); rest != 0; rest &= rest - 1) {
      int member = Integer.numberOfTrailingZeros(rest);
      if (batch.position(member) > compared.of(member)) {
        return false;
      }
    }
    return claim.position <= compared.asks() && site.comparisons.isRecovered(slot);
  }

  boolean hasOpenGrant(Claim claim) {
    return !grants.ofId(claim.id).isEmpty();
  }
}
