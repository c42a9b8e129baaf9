package dev.escrow.cli;

import java.util.Collections;
import java.util.List;

/** How many parts suit sites of one-core machines. See journal/teams.md. */
final class PartsChoice {
  /** Then no node runs more than two parts, and each primary runs only its own. */
  private static final int NODES_PER_PART = 6;

  /** Each part costs every site a primary and its heartbeats, and the sequencer some packets. */
  private static final int MOST = 8;

  /** A primary takes most of a core at any load, and a site with fewer nodes for each collapsed. */
  private static final int LEAST_NODES_PER_PART = 5;

  private PartsChoice() {}

  static int forSites(List<Integer> nodeCounts) {
    int wanted = Collections.max(nodeCounts) / NODES_PER_PART;
    int bearable = Collections.min(nodeCounts) / LEAST_NODES_PER_PART;
    return Math.clamp(Math.min(wanted, bearable), 1, MOST);
  }
}
