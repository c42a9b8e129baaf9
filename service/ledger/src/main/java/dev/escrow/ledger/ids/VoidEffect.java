package dev.escrow.ledger.ids;

/**
 * What one void has changed at its payer.
 *
 * @param units how many more of the charge's units are now void
 * @param refunded how many of those had been refunded already
 * @param withdrawn how many of those had counted as withdrawn
 */
public record VoidEffect(long units, long refunded, long withdrawn) {
  static final VoidEffect NONE = new VoidEffect(0, 0, 0);

  /** The rights that come back. */
  public long freed() {
    return units - refunded;
  }
}
