package dev.escrow.node.config;

import dev.escrow.ledger.model.Topology;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The nodes of other sites that are said to run one part, besides those that the cluster file
 * implies. They only help to find that part there. For any thread.
 */
public final class StandIns {
  private final AtomicLongArray bySite = new AtomicLongArray(Topology.MAX_SITES);

  /** One bit for each node. */
  public long at(int site) {
    return bySite.get(site);
  }

  public void set(int site, long nodes) {
    bySite.set(site, nodes);
  }
}
