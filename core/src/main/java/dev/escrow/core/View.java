package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;

/**
 * Which sites the leader can reach. It only steers waiting; no right depends on it.
 *
 * @param notUp the sites that are {@link Reach#SILENT} or {@link Reach#CUT}
 * @param watched those to which beacons have ever got and back
 * @param blocked those to which only connections do now. The ledger just keeps these two for the
 *     next leader, which could not find them out during a cut.
 * @param unaware those cut off that may still be reading packets from before the cut
 * @param slow kept for the next leader too, which may have to declare a cut before it has timed a
 *     round trip
 */
public record View(int notUp, int cut, int watched, int blocked, int unaware, SlowRoutes slow) {
  /**
   * The sites that would notice a cut late, since their round trips are long.
   *
   * @param millis the longest of those round trips
   * @param addedMillis about the most that a working link between any two sites adds to its usual
   *     round trip. It only says how long to wait for a verdict
   */
  public record SlowRoutes(int sites, long millis, long addedMillis) {
    public static final SlowRoutes NONE = new SlowRoutes(0, 0, 0);

    /** At most how long a round trip to the site takes if it is one of these, and otherwise 0. */
    public long millisTo(int site) {
      return (sites >> site & 1) * millis;
    }
  }

  public static final View CONNECTED = new View(0, 0, 0, 0);

  /** A view in which every site that is cut off has had time to notice. */
  public View(int notUp, int cut, int watched, int blocked) {
    this(notUp, cut, watched, blocked, 0, SlowRoutes.NONE);
  }

  /** Whether the site is cut off, and no longer takes this one to be in reach. */
  boolean knowsItIsCut(int site) {
    return ((cut & ~unaware) >> site & 1) != 0;
  }

  public Reach of(int site) {
    if ((cut >> site & 1) != 0) {
      return Reach.CUT;
    }
    return (notUp >> site & 1) != 0 ? Reach.SILENT : Reach.UP;
  }

  public boolean up(int site) {
    return (notUp >> site & 1) == 0;
  }

  /** The same for these sites alone, and with those others cut off. */
  View among(int sites, int cutOff) {
    return new View(
        (notUp & sites) | cutOff,
        (cut & sites) | cutOff,
        watched,
        blocked,
        unaware & sites & ~cutOff,
        slow);
  }

  /** Whether the two differ in nothing but their slow routes, on which no waiting depends. */
  boolean steersLike(View other) {
    return equals(
        new View(other.notUp, other.cut, other.watched, other.blocked, other.unaware, slow));
  }

  /** Every entry holds a view, so its slow routes take one byte while there are none. */
  void encode(Encoder out) {
    out.count(notUp).count(cut).count(watched).count(blocked).count(unaware);
    boolean anySlow = !slow.equals(SlowRoutes.NONE);
    out.flag(anySlow);
    if (anySlow) {
      out.count(slow.sites).count(slow.millis).count(slow.addedMillis);
    }
  }

  static View decode(Decoder in) {
    int sets = 1 << Topology.MAX_SITES;
    return new View(
        in.below(sets),
        in.below(sets),
        in.below(sets),
        in.below(sets),
        in.below(sets),
        decodeSlow(in));
  }

  private static SlowRoutes decodeSlow(Decoder in) {
    return in.flag()
        ? new SlowRoutes(in.below(1 << Topology.MAX_SITES), in.count(), in.count())
        : SlowRoutes.NONE;
  }
}
