package dev.escrow.server.peer;

/**
 * How large a node knows a site to have grown. A cluster file never drops a node, so of two values
 * the larger is the newer.
 *
 * @param listed how many nodes its cluster file lists for the site, retired ones included
 * @param joined one more than the last place in that list of a node that it knows to have become a
 *     member
 */
public record SiteSize(int listed, int joined) {
  public static final SiteSize UNKNOWN = new SiteSize(0, 0);

  public SiteSize max(SiteSize other) {
    return new SiteSize(Math.max(listed, other.listed), Math.max(joined, other.joined));
  }
}
