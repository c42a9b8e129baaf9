package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.proto.RosterProto;

/**
 * Which sites belong to the cluster. Sites only join and are only fenced, so those that hear of the
 * same changes end with the same roster, in whatever order they heard.
 *
 * @param size how many have ever joined; a fenced site keeps its position
 */
public record Roster(int size, int fenced) {
  /** Those that have joined and are not fenced. */
  public int members() {
    return ((1 << size) - 1) & ~fenced;
  }

  public boolean has(int site) {
    return (members() >> site & 1) != 0;
  }

  public boolean isFenced(int site) {
    return (fenced >> site & 1) != 0;
  }

  /** Two sides of a cut never both are. Of two halves, it is the one with the oldest member. */
  public boolean isMajority(int sites) {
    int margin = 2 * Integer.bitCount(sites) - Integer.bitCount(members());
    return margin > 0 || (margin == 0 && (sites & Integer.lowestOneBit(members())) != 0);
  }

  /**
   * How many other members must have a purchase or a refund before its yes. Among three it is only
   * one, since any cut would otherwise stop all sales.
   */
  public int witnessesNeeded() {
    return Math.min(2, Integer.bitCount(members()) / 2);
  }

  public Roster fencing(int site) {
    return new Roster(Math.max(size, site + 1), fenced | 1 << site);
  }

  Roster merge(Roster other) {
    return new Roster(Math.max(size, other.size), fenced | other.fenced);
  }

  Encoder encode(Encoder out) {
    return out.count(size).count(fenced);
  }

  public RosterProto toProto() {
    return RosterProto.newBuilder().setSize(size).setFenced(fenced).build();
  }

  public static Roster of(RosterProto proto) {
    int size = Topology.checkSiteCount(proto.getSize());
    if (proto.getFenced() >>> size != 0) {
      throw new MalformedException("a roster fences a site that has not joined");
    }
    return new Roster(size, proto.getFenced());
  }

  static Roster decode(Decoder in) {
    int size = in.below(Topology.MAX_SITES + 1);
    return new Roster(size, in.below(1 << size));
  }
}
