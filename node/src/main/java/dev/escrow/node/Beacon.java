package dev.escrow.node;

import dev.escrow.core.Topology;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.List;

/**
 * A datagram that shows that the network still carries packets, whatever has become of the
 * connections. It tells ages, so any one beacon makes up for all that were lost before it.
 *
 * @param from the site that sent it
 * @param doubtMillis for how long the sender has not been sure of its site's majority
 * @param sightings of the receiver, and of any site that either of the two misses. The sender has
 *     just seen the rest.
 */
record Beacon(int from, int doubtMillis, List<Sighting> sightings) {
  static final int OLDEST_MILLIS = 10_000;

  /**
   * How long ago the sender last had news of a site.
   *
   * @param directMillis in a beacon of the site's own
   * @param anyhowMillis in that, or in a third site's
   * @param sawYouMillis that the site had news of the receiver
   */
  record Sighting(int site, int directMillis, int anyhowMillis, int sawYouMillis) {}

  byte[] encode() {
    Encoder out = new Encoder().count(from).count(doubtMillis);
    return out.all(
            sightings,
            s ->
                out.count(s.site).count(s.directMillis).count(s.anyhowMillis).count(s.sawYouMillis))
        .take();
  }

  static Beacon decode(byte[] bytes, int sites) {
    Decoder in = new Decoder(bytes);
    return new Beacon(
        in.below(sites),
        age(in),
        // The sender may know of a new site that this node's cluster file does not name yet.
        in.all(() -> new Sighting(in.below(Topology.MAX_SITES), age(in), age(in), age(in))).stream()
            .filter(sighting -> sighting.site() < sites)
            .toList());
  }

  private static int age(Decoder in) {
    return in.below(OLDEST_MILLIS + 1);
  }
}
