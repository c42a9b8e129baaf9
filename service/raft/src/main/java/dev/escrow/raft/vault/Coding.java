package dev.escrow.raft.vault;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;

/**
 * A file, and how it is cut. Rule 2: fragments belong together only if all of this is equal.
 *
 * <p>The file is taken a <em>stripe</em> at a time, of which each node gets one <em>piece</em>. A
 * node's <em>fragment</em> is its pieces in order, each behind its own digest.
 *
 * @param k how many fragments rebuild the file
 */
public record Coding(Digest digest, long bytes, int k) {
  /** One for each number that a node can have. */
  static final int ROWS = Long.SIZE;

  public static final int MAX_K = ROWS / 2;

  /** So the pieces of a stripe come to a few megabytes in all, whatever k is. */
  static final int STRIPE_BYTES_PER_K = 128 << 10;

  private static final int MAX_STRIPE_BYTES = 1 << 20;

  public Coding {
    if (k < 1 || k > MAX_K) {
      throw new MalformedException("no file is rebuilt from " + k + " fragments");
    }
  }

  /** A power of two, since a copy is resumed at multiples of one. */
  int stripeBytes() {
    return Math.min(MAX_STRIPE_BYTES, Integer.highestOneBit(k) * STRIPE_BYTES_PER_K);
  }

  long stripes() {
    return Math.ceilDiv(bytes, stripeBytes());
  }

  /** Only the last stripe is shorter. */
  int bytesOf(long stripe) {
    return (int) Math.min(stripeBytes(), bytes - stripe * stripeBytes());
  }

  /** With its digest. */
  int pieceBytes(long stripe) {
    return Digest.BYTES + Math.ceilDiv(bytesOf(stripe), k);
  }

  long pieceOffset(long stripe) {
    return stripe * pieceBytes(0);
  }

  long fragmentBytes() {
    return bytes == 0 ? 0 : pieceOffset(stripes() - 1) + pieceBytes(stripes() - 1);
  }

  String fragmentName() {
    return digest.hex() + "." + k;
  }

  Encoder write(Encoder out) {
    return digest.write(out).count(bytes).count(k);
  }

  static Coding read(Decoder in) {
    return new Coding(Digest.read(in), in.count(), in.below(ROWS));
  }
}
