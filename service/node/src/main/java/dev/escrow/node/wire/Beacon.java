package dev.escrow.node.wire;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.config.Cluster;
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
 * @param slowerMillis how much longer than usual its round trips to the receiver take, at most
 * @param reports its own, and those of the sites that the receiver may not hear
 * @param presence all that a beacon without reports says
 */
public record Beacon(
    int from,
    int informed,
    long clockMillis,
    int doubtMillis,
    int slowerMillis,
    List<Report> reports,
    Presence presence) {
  public static final int NOBODY = Cluster.MAX_NODES_PER_SITE;
  public static final int OLDEST_MILLIS = 10_000;

  /** With more, a beacon would not fit in a datagram. */
  public static final int MAX_GAPS = 125;

  /**
   * Nodes that are there, though their site is too busy to speak as one.
   *
   * @param nodes as a set of bits
   * @param majority how many of its nodes the site needs
   */
  public record Presence(long nodes, int majority) {
    public static final Presence NONE = new Presence(0, 1);

    static Presence decode(Decoder in) {
      return new Presence(in.bits(), 1 + in.below(Cluster.MAX_NODES_PER_SITE));
    }
  }

  /**
   * What one site had heard of all the others. Those that it does not name were on time.
   *
   * @param madeMillis how long ago that was
   * @param cameMillis how long ago the report reached the sender
   * @param hearsBusySite whether a majority of some site's nodes was there, but too busy to work
   */
  public record Report(
      int by, int madeMillis, int cameMillis, boolean hearsBusySite, List<Gap> gaps) {
    public void encode(Encoder out) {
      out.count(by)
          .count(madeMillis)
          .count(cameMillis)
          .flag(hearsBusySite)
          .all(gaps, gap -> gap.encode(out));
    }

    public static Report decode(Decoder in) {
      return new Report(anySite(in), age(in), age(in), in.flag(), in.all(() -> Gap.decode(in)));
    }
  }

  /**
   * @param silentMillis since the site's last beacon had come
   * @param lagMillis how much longer than usual that one took
   * @param misaddressed whether it may still have been sending to a leader that had gone
   * @param connectedMillis for how much longer a connection or a busy site shows that the link
   *     works
   */
  public record Gap(
      int site, int silentMillis, int lagMillis, boolean misaddressed, int connectedMillis) {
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

  public static Beacon ofBusySite(int site, Presence presence) {
    return new Beacon(site, NOBODY, 0, 0, 0, List.of(), presence);
  }

  public boolean isOfBusySite() {
    return reports.isEmpty();
  }

  public byte[] encode() {
    Encoder out = new Encoder().count(from).count(informed).count(clockMillis).count(doubtMillis);
    out.count(slowerMillis).all(reports, report -> report.encode(out));
    return (isOfBusySite() ? out.bits(presence.nodes).count(presence.majority - 1) : out).take();
  }

  public static Beacon decode(byte[] bytes, int sites) {
    Decoder in = new Decoder(bytes);
    int from = in.below(sites);
    int informed = in.below(NOBODY + 1);
    long clockMillis = in.count();
    int doubtMillis = age(in);
    int slowerMillis = age(in);
    List<Report> reports = in.all(() -> Report.decode(in));
    Presence presence = reports.isEmpty() ? Presence.decode(in) : Presence.NONE;
    return new Beacon(from, informed, clockMillis, doubtMillis, slowerMillis, reports, presence);
  }

  /** The sender may know of a new site that this node's cluster file does not name yet. */
  private static int anySite(Decoder in) {
    return in.below(Topology.MAX_SITES);
  }

  private static int age(Decoder in) {
    return in.below(OLDEST_MILLIS + 1);
  }
}
