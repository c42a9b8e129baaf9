package dev.escrow.ledger.model;

/**
 * What is known of one archiver. Sites may merge what they know in any order.
 *
 * @param releases how often an operator has released it
 * @param sites those that it has asked since then to keep their events for it, a bit each
 */
public record Registration(long releases, int sites) {
  public static final Registration NONE = new Registration(0, 0);

  /** It includes the sites that have yet to join. */
  public static final int EVERY_SITE = ~0;

  public boolean covers(int site) {
    return (sites >> site & 1) != 0;
  }

  public Registration covering(int moreSites) {
    return new Registration(releases, sites | moreSites);
  }

  public Registration released() {
    return new Registration(releases + 1, 0);
  }

  public Registration merge(Registration other) {
    if (releases == other.releases) {
      return covering(other.sites);
    }
    return releases > other.releases ? this : other;
  }
}
