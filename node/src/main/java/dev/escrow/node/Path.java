package dev.escrow.node;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;

/**
 * The nodes by which packets get from one site's leader to another's.
 *
 * @param exit the follower that sends them out of the first site, or {@link #LEADER}
 * @param entrance the follower that takes them in at the second, or {@link #LEADER}
 */
record Path(int exit, int entrance) {
  static final int LEADER = -1;
  static final Path STRAIGHT = new Path(LEADER, LEADER);

  private static final int CHOICES = Cluster.MAX_NODES_PER_SITE + 1;

  Encoder encode(Encoder out) {
    return out.count((long) (exit - LEADER) * CHOICES + entrance - LEADER);
  }

  static Path decode(Decoder in) {
    int both = in.below(CHOICES * CHOICES);
    return new Path(both / CHOICES + LEADER, both % CHOICES + LEADER);
  }
}
