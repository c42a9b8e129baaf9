package dev.escrow.ledger.model;

/**
 * What is remembered of a request that got a yes. With no units it is a <em>tombstone</em>, which
 * records that its ID was cancelled.
 *
 * @param site the site that said yes
 * @param second when it was stored, on the ledger's own clock; it fits in 32 bits
 * @param position its {@link Position} in that site's stream, if it is a redemption with a caller's
 *     own ID. Otherwise it is {@link Position#START}
 */
public record Charge(long units, int site, long second, long position) {
  /** A charge that no stream lists. */
  public Charge(long units, int site, long second) {
    this(units, site, second, Position.START);
  }

  public boolean isTombstone() {
    return units == 0;
  }

  public long generation() {
    return Position.generation(position);
  }
}
