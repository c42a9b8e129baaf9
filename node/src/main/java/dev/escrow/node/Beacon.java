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
 * @param informed the node of the receiving site that gets the sender's beacons anyway, or {@link
 *     #NOBODY}. If that node leads, this beacon need not be passed on to it.
 * @param clockMillis the sending node's own, which starts at random
 * @param doubtMillis for how long the sender has not been sure of its site's majority
 * @param reports its own, and those of the sites that the receiver may not hear
 */
record Beacon(int from, int informed, long clockMillis, int doubtMillis, List<Report> reports) {
  static final int NOBODY = Cluster.MAX_NODES_PER_SITE;
  static final int OLDEST_MILLIS = 10_000;

  /** With more, a beacon would not fit in a datagram. */
  static final int MAX_GAPS = 125;

  /**
   * What one site had heard of all the others. Those that it does not name were on time.
   *
   * @param madeMillis how long ago that was
   * @param cameMillis how long ago the report reached the sender
   */
  record Report(int by, int madeMillis, int cameMillis, List<Gap> gaps) {
    void encode(Encoder out) {
      out.count(by).count(madeMillis).count(cameMillis).all(gaps, gap -> gap.encode(out));
    }

    static Report decode(Decoder in) {
      return new Report(anySite(in), age(in), age(in), in.all(() -> Gap.decode(in)));
    }
  }

  /**
   * @param silentMillis since the site's last beacon had come
   * @param lagMillis how much longer than usual that one took
   * @param misaddressed whether it may still have been sending to a leader that had gone
   * @param connectedMillis for how much longer a connection or a busy node shows that the link
   *     works
   */
  record Gap(int site, int silentMillis, int lagMillis, boolean misaddressed, int connectedMillis) {
    void encode(Encoder out) {
      out.count(site)
          .count(silentMillis)
          .count(lagMillis)
          .flag(misaddressed)
          .count(connectedMillis);
    }

    static Gap decode(Decoder in) {
      return new Gap(anySite(in), age(in), age(in), in.flag(), age(in));
    }
  }

  /** What a node sends while its loop is too busy to: that it is there, and nothing more. */
  static Beacon ofBusyNode(int site) {
    return new Beacon(site, NOBODY, 0, 0, List.of());
  }

  boolean isOfBusyNode() {
    return reports.isEmpty();
  }

  byte[] encode() {
    Encoder out = new Encoder().count(from).count(informed).count(clockMillis).count(doubtMillis);
    return out.all(reports, report -> report.encode(out)).take();
  }

  static Beacon decode(byte[] bytes, int sites) {
    Decoder in = new Decoder(bytes);
    return new Beacon(
        in.below(sites),
        in.below(NOBODY + 1),
        in.count(),
        age(in),
        in.all(() -> Report.decode(in)));
  }

  /** The sender may know of a new site that this node's cluster file does not name yet. */
  private static int anySite(Decoder in) {
    return in.below(Topology.MAX_SITES);
  }

  private static int age(Decoder in) {
    return in.below(OLDEST_MILLIS + 1);
  }
}
