package dev.escrow.ledger.context;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Topology;

/**
 * The sites that say that this one must not serve. A site stops while there is any, because the
 * rights that it seems to hold may not be its own. An objection is kept in the log, so it outlasts
 * restarts and cuts. It rests on a single packet, so it lasts only until its site withdraws it.
 *
 * @param fencedBy the sites that say that they have fenced this one
 * @param contradictedBy the sites that remember a past of this one that it does not
 */
public record Objections(int fencedBy, int contradictedBy) {
  public static final Objections NONE = new Objections(0, 0);

  /**
   * What an entry brings. If a site both objects and withdraws, its objection stands.
   *
   * @param fencedBy the sites that have just said that this one is fenced
   * @param withdrawnBy the sites that have shown, since they last objected, that their logs do not
   * @param contradictedBy the sites whose indexes hold charges that this site has no memory of
   */
  public record News(int fencedBy, int withdrawnBy, int contradictedBy) {
    public static final News NONE = new News(0, 0);

    public News(int fencedBy, int withdrawnBy) {
      this(fencedBy, withdrawnBy, 0);
    }

    Encoder encode(Encoder out) {
      return out.count(fencedBy).count(withdrawnBy).count(contradictedBy);
    }

    static News decode(Decoder in) {
      return new News(decodeSites(in), decodeSites(in), decodeSites(in));
    }
  }

  public int sites() {
    return fencedBy | contradictedBy;
  }

  public Objections without(int sites) {
    return new Objections(fencedBy & ~sites, contradictedBy & ~sites);
  }

  public Objections and(int moreFencedBy, int moreContradictedBy) {
    return new Objections(fencedBy | moreFencedBy, contradictedBy | moreContradictedBy);
  }

  Encoder encode(Encoder out) {
    return out.count(fencedBy).count(contradictedBy);
  }

  static Objections decode(Decoder in) {
    return new Objections(decodeSites(in), decodeSites(in));
  }

  private static int decodeSites(Decoder in) {
    return in.below(1 << Topology.MAX_SITES);
  }
}
