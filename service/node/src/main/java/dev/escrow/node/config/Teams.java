package dev.escrow.node.config;

import java.util.List;

/**
 * The <em>regulars</em> of each part: the nodes of a site that run it while all is well. They
 * follow from the list of members alone, so other sites know them too. The site's log adds
 * stand-ins. See journal/teams.md.
 *
 * <p>A team is the node with the part's own number, which has little else to do and usually leads,
 * and three nodes from each third of the numbers, by their remainders. Those are the slices of its
 * {@link Ownership}. Each part takes the first members in a fixed order, so a node that joins or
 * leaves changes few places in a team, and usually one.
 *
 * @param members one bit each
 */
public record Teams(int parts, long members) {
  /**
   * A random loss of half of a site takes one of even 16 such teams less than once in 100 times.
   */
  public static final int SIZE = 10;

  /**
   * @param members in any order
   */
  public static Teams of(int parts, List<Integer> members) {
    long bits = 0;
    for (int node : members) {
      bits |= 1L << node;
    }
    return new Teams(parts, bits);
  }

  public boolean runs(int node, int part) {
    return (team(part) >>> node & 1) != 0;
  }

  /** One bit for each node. In a small or undivided site that is every node, member or not. */
  public long team(int part) {
    if (parts == 1 || Long.bitCount(members) <= SIZE) {
      return -1;
    }
    List<Integer> order = Seating.of(parts).order(part);
    long team = members & 1L << part;
    int[] seated = new int[Seating.THIRDS];
    for (int node : order) {
      if ((members >>> node & 1) != 0 && seated[node % Seating.THIRDS]++ < Seating.PER_THIRD) {
        team |= 1L << node;
      }
    }
    for (int at = 0; Long.bitCount(team) < SIZE; at++) {
      team |= members & 1L << order.get(at);
    }
    return team;
  }
}
