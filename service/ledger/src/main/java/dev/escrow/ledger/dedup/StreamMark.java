package dev.escrow.ledger.dedup;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;

/**
 * A {@link Position} in a charge stream, with a checksum of all the charges up to it. A site that
 * is restored from a backup gives old positions to new charges, so only the checksum says which
 * history a position belongs to.
 *
 * @param checksum {@link #UNKNOWN} if those charges are forgotten, or were never seen
 */
public record StreamMark(long position, int checksum) {
  /** No stream has this checksum, and it disagrees with none. */
  public static final int UNKNOWN = 0;

  /** The checksum of a stream that has had no charge. */
  public static final int EMPTY = 1;

  /** The cursor of a reader that has fetched nothing. */
  public static final StreamMark NONE = new StreamMark(Position.START, UNKNOWN);

  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** The checksum of a stream after one more charge. */
  public static int extend(int checksum, Key id, long units) {
    long mixed = (checksum + units * MULTIPLIER) * MULTIPLIER + id.high();
    mixed = (Long.rotateLeft(mixed, Integer.SIZE) * MULTIPLIER + id.low()) * MULTIPLIER;
    int next = (int) (mixed >>> Integer.SIZE);
    return next == UNKNOWN ? EMPTY : next;
  }

  /** Whether two checksums for one position prove that there are two histories. */
  public static boolean disagree(int checksum, int other) {
    return checksum != other && checksum != UNKNOWN && other != UNKNOWN;
  }

  /** This mark, unless the other is further on. */
  public StreamMark orLater(StreamMark other) {
    return other.position > position ? other : this;
  }

  public Encoder encode(Encoder out) {
    return out.count(position).checksum(checksum);
  }

  public static StreamMark decode(Decoder in) {
    return new StreamMark(in.count(), in.checksum());
  }
}
