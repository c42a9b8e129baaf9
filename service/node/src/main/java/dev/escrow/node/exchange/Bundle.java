package dev.escrow.node.exchange;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.Limits;
import dev.escrow.base.MalformedException;
import dev.escrow.host.NodeId;
import dev.escrow.node.config.Cluster;
import java.util.ArrayList;
import java.util.List;

/** What outlets and exchanges send each other. None is sent before version 14 is active. */
@SuppressWarnings("ArrayRecordComponent") // Bundles are never compared.
sealed interface Bundle {
  /** A part's datagram, with the node of another site that it is for or that it came from. */
  record Slip(NodeId far, byte[] datagram) {}

  /**
   * From a primary to its site's exchange.
   *
   * @param echoNanos the exchange's clock in its latest delivery
   * @param dueInNanos how soon a delivery should leave to be in time for the primary's next record
   * @param isLeaving whether the primary only waits for what is still on its way
   * @param farExchanges those of which other sites' primaries have just told it
   */
  record Outgoing(
      int part,
      long epoch,
      long nanos,
      long echoNanos,
      long gapNanos,
      long dueInNanos,
      boolean isLeaving,
      List<NodeId> farExchanges,
      List<Slip> slips)
      implements Bundle {}

  /**
   * From an exchange to a primary of its site.
   *
   * @param echoNanos the primary's clock in its latest bundle
   * @param reached the part's primaries at other sites to which the exchange has a way
   */
  record Delivery(int part, long nanos, long echoNanos, List<NodeId> reached, List<Slip> slips)
      implements Bundle {}

  /** From a primary to another site's, while they do not reach each other through exchanges. */
  record Hail(int part, int exchange) implements Bundle {}

  /** One datagram between two sites' exchanges. */
  record Crossing(List<Piece> pieces) implements Bundle {}

  sealed interface Piece {
    /** The most that it adds to a crossing. */
    int bytes();
  }

  /** A part's datagram between those nodes of the two sites. */
  record Carried(int part, int sender, int receiver, byte[] datagram) implements Piece {
    @Override
    public int bytes() {
      return CARRIED_BYTES + datagram.length;
    }
  }

  /**
   * @param hears whether its sender has just heard from its receiver
   * @param primaries by part, the node that its sender delivers to, or {@link #NOBODY}
   */
  record Greeting(boolean hears, List<Integer> primaries) implements Piece {
    @Override
    public int bytes() {
      return 2 + primaries.size();
    }
  }

  int NOBODY = Cluster.MAX_NODES_PER_SITE;

  /** What a {@link Carried} adds to its datagram, and a {@link Crossing} to its pieces. */
  int CARRIED_BYTES = 5;

  int CROSSING_BYTES = 1;

  default byte[] encode(Encoder out) {
    switch (this) {
      case Outgoing it -> {
        out.tag(0).count(it.part).count(it.epoch).word(it.nanos).word(it.echoNanos);
        out.count(it.gapNanos - 1).count(it.dueInNanos).flag(it.isLeaving);
        write(it.farExchanges, it.slips, out);
      }
      case Delivery it -> {
        out.tag(1).count(it.part).word(it.nanos).word(it.echoNanos);
        write(it.reached, it.slips, out);
      }
      case Hail it -> out.tag(2).count(it.part).count(it.exchange);
      case Crossing it -> {
        out.tag(3);
        it.pieces.forEach(piece -> write(piece, out));
      }
    }
    return out.take();
  }

  private static void write(List<NodeId> nodes, List<Slip> slips, Encoder out) {
    out.all(nodes, node -> write(node, out));
    out.all(slips, slip -> write(slip.far, out).blob(slip.datagram));
  }

  private static Encoder write(NodeId node, Encoder out) {
    return out.count(node.site()).count(node.number());
  }

  private static void write(Piece piece, Encoder out) {
    switch (piece) {
      case Carried it ->
          out.count(it.part + 1L).count(it.sender).count(it.receiver).blob(it.datagram);
      case Greeting it -> {
        out.count(0).flag(it.hears);
        it.primaries.forEach(out::count);
      }
    }
  }

  static Bundle decode(byte[] message, int parts) {
    Decoder in = new Decoder(message);
    return switch (in.tag()) {
      case 0 ->
          new Outgoing(
              in.below(parts),
              in.count(),
              in.word(),
              in.word(),
              in.below(Integer.MAX_VALUE) + 1L,
              in.below(Integer.MAX_VALUE),
              in.flag(),
              in.all(() -> readNode(in)),
              readSlips(in));
      case 1 ->
          new Delivery(
              in.below(parts), in.word(), in.word(), in.all(() -> readNode(in)), readSlips(in));
      case 2 -> new Hail(in.below(parts), in.below(NOBODY));
      case 3 -> readCrossing(in, parts);
      default -> throw new MalformedException("unknown kind of bundle");
    };
  }

  private static NodeId readNode(Decoder in) {
    return new NodeId(in.below(Limits.MAX_SITES), in.below(NOBODY));
  }

  private static List<Slip> readSlips(Decoder in) {
    return in.all(() -> new Slip(readNode(in), in.blob()));
  }

  private static Crossing readCrossing(Decoder in, int parts) {
    List<Piece> pieces = new ArrayList<>();
    while (in.hasMore()) {
      int part = in.below(parts + 1) - 1;
      pieces.add(
          part < 0
              ? readGreeting(in, parts)
              : new Carried(part, in.below(NOBODY), in.below(NOBODY), in.blob()));
    }
    return new Crossing(pieces);
  }

  private static Greeting readGreeting(Decoder in, int parts) {
    boolean hears = in.flag();
    List<Integer> primaries = new ArrayList<>(parts);
    while (primaries.size() < parts) {
      primaries.add(in.below(NOBODY + 1));
    }
    return new Greeting(hears, primaries);
  }
}
