package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;

/**
 * Which sites the leader can reach. It only steers waiting; no right depends on it.
 *
 * @param notUp the sites that are {@link Reach#SILENT} or {@link Reach#CUT}
 * @param watched those to which beacons have ever got and back
 * @param blocked those to which only connections do now. The ledger just keeps these two for the
 *     next leader, which could not find them out during a cut.
 * @param addedMillis about the most that a working link between any two sites adds to its usual
 *     round trip. It only says how long to wait for a verdict
 */
public record View(int notUp, int cut, int watched, int blocked, long addedMillis) {
  public static final View CONNECTED = new View(0, 0, 0, 0);

  /** A view in which no link is slower than usual. */
  public View(int notUp, int cut, int watched, int blocked) {
    this(notUp, cut, watched, blocked, 0);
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
  public View among(int sites, int cutOff) {
    return new View(
        (notUp & sites) | cutOff, (cut & sites) | cutOff, watched, blocked, addedMillis);
  }

  /** The same with none of those sites up. */
  public View withSilent(int sites) {
    return new View(notUp | sites, cut, watched, blocked, addedMillis);
  }

  /** Whether the two differ in nothing but their added delays, which end no waiting. */
  public boolean steersLike(View other) {
    return equals(new View(other.notUp, other.cut, other.watched, other.blocked, addedMillis));
  }

  public void encode(Encoder out) {
    out.count(notUp).count(cut).count(watched).count(blocked).count(addedMillis);
  }

  public static View decode(Decoder in) {
    int sets = 1 << Topology.MAX_SITES;
    return new View(in.below(sets), in.below(sets), in.below(sets), in.below(sets), in.count());
  }
}
