package dev.escrow.node.wire;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.node.config.Cluster;

/**
 * The nodes by which packets get from one site's leader to another's.
 *
 * @param exit the follower that sends them out of the first site, or {@link #LEADER}
 * @param entrance the follower that takes them in at the second, or {@link #LEADER}
 */
public record Path(int exit, int entrance) {
  public static final int LEADER = -1;
  public static final Path STRAIGHT = new Path(LEADER, LEADER);

  private static final int CHOICES = Cluster.MAX_NODES_PER_SITE + 1;

  Encoder encode(Encoder out) {
    return out.count((long) (exit - LEADER) * CHOICES + entrance - LEADER);
  }

  static Path decode(Decoder in) {
    int both = in.below(CHOICES * CHOICES);
    return new Path(both / CHOICES + LEADER, both % CHOICES + LEADER);
  }
}
