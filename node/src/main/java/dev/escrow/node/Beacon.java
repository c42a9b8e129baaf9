package dev.escrow.node;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A datagram that shows that the network still carries packets, whatever has become of the
 * connections. Any node that gets one passes it on to its leader.
 *
 * @param from the site that sent it
 * @param sight none from a site that is between leaders, for which its last one stands
 */
record Beacon(int from, @Nullable Sight sight) {
  /**
   * What the sender knows from beacons, as sets of sites.
   *
   * @param direct those whose beacons reach it
   * @param anyhow those that it sees directly or through a third
   * @param seeingYou those of {@code direct} that see the receiver anyhow
   */
  record Sight(int direct, int anyhow, int seeingYou) {
    static final Sight NONE = new Sight(0, 0, 0);
  }

  byte[] encode() {
    Encoder out = new Encoder().count(from).flag(sight != null);
    if (sight != null) {
      out.count(sight.direct).count(sight.anyhow).count(sight.seeingYou);
    }
    return out.take();
  }

  static Beacon decode(byte[] bytes, int sites) {
    Decoder in = new Decoder(bytes);
    int sets = 1 << sites;
    return new Beacon(
        in.below(sites),
        in.flag() ? new Sight(in.below(sets), in.below(sets), in.below(sets)) : null);
  }
}
