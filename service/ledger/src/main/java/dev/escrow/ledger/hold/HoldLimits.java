package dev.escrow.ledger.hold;

/**
 * How many holds a site keeps. Beyond any limit, a new hold is turned away.
 *
 * @param timers each hold and each extension takes one, which stays for at most 2,048 seconds after
 *     the hold has closed. A timer takes about 38 bytes of disk and one bit of memory
 */
public record HoldLimits(long openAtSite, long openInAccount, long timers) {
  /** The limits are among the ledger's rules, since every replica must apply the same. */
  public static final HoldLimits STANDARD = new HoldLimits(100_000_000, 50_000_000, 400_000_000);
}
