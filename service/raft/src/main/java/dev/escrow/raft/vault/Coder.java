package dev.escrow.raft.vault;

import static dev.escrow.base.Invariants.check;
import static dev.escrow.raft.vault.Coding.ROWS;

import dev.escrow.base.Encoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.hadoop.io.erasurecode.ErasureCoderOptions;
import org.apache.hadoop.io.erasurecode.rawcoder.RSRawDecoder;

/**
 * Cuts stripes into pieces, and joins them again. A piece's <em>row</em> is its node's number, and
 * the first k rows are the stripe's own bytes. It is for one thread at a time.
 */
final class Coder {
  static {
    // The library shares an array of zeros among all threads, and may shorten it if two grow it at
    // once. So it is given its greatest length before any thread codes.
    byte[][] known = new byte[ROWS][];
    known[0] = new byte[Coding.STRIPE_BYTES_PER_K];
    new Coder().fill(1, known[0].length, known, IntStream.of(1));
  }

  /** By k. A decoder computes only the rows that are asked for, so it serves to cut as well. */
  private final Map<Integer, RSRawDecoder> decoders = new HashMap<>();

  /** Returns the pieces of those rows. */
  Map<Integer, byte[]> cut(Coding file, long stripe, byte[] bytes, Collection<Integer> rows) {
    int length = file.pieceBytes(stripe) - Digest.BYTES;
    byte[][] known = new byte[ROWS][];
    for (int row = 0; row < file.k(); row++) {
      int start = Math.min(row * length, bytes.length);
      known[row] = Arrays.copyOfRange(bytes, start, start + length);
    }
    fill(file.k(), length, known, rows.stream().mapToInt(row -> row));
    Map<Integer, byte[]> pieces = new TreeMap<>();
    for (int row : rows) {
      byte[] digest = digestOf(file, stripe, row, known[row], 0);
      byte[] piece = Arrays.copyOf(digest, Digest.BYTES + length);
      System.arraycopy(known[row], 0, piece, Digest.BYTES, length);
      pieces.put(row, piece);
    }
    return pieces;
  }

  /**
   * @param pieces by row. They must be {@linkplain #isSound sound}, since nothing here would notice
   */
  byte[] join(Coding file, long stripe, Map<Integer, byte[]> pieces) {
    check(pieces.size() == file.k(), "a stripe is joined from k pieces");
    int length = file.pieceBytes(stripe) - Digest.BYTES;
    byte[][] known = new byte[ROWS][];
    pieces.forEach(
        (row, piece) -> known[row] = Arrays.copyOfRange(piece, Digest.BYTES, piece.length));
    fill(file.k(), length, known, IntStream.range(0, file.k()));
    byte[] bytes = new byte[file.bytesOf(stripe)];
    for (int row = 0, at = 0; at < bytes.length; row++, at += length) {
      System.arraycopy(known[row], 0, bytes, at, Math.min(length, bytes.length - at));
    }
    return bytes;
  }

  private void fill(int k, int length, byte[][] known, IntStream wanted) {
    int[] missing = wanted.filter(row -> known[row] == null).sorted().toArray();
    if (missing.length == 0) {
      return;
    }
    byte[][] computed = new byte[missing.length][length];
    try {
      decoders
          .computeIfAbsent(k, _ -> new RSRawDecoder(new ErasureCoderOptions(k, ROWS - k)))
          .decode(known, missing, computed);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (int at = 0; at < missing.length; at++) {
      known[missing[at]] = computed[at];
    }
  }

  /** Whether the piece is undamaged, and is that very one. */
  static boolean isSound(Coding file, long stripe, int row, byte[] piece) {
    return stripe < file.stripes()
        && piece.length == file.pieceBytes(stripe)
        && Digest.from(digestOf(file, stripe, row, piece, Digest.BYTES)).equals(Digest.from(piece));
  }

  private static byte[] digestOf(Coding file, long stripe, int row, byte[] bytes, int start) {
    MessageDigest digest = Digest.begin();
    digest.update(file.write(new Encoder()).count(stripe).count(row).lend());
    digest.update(bytes, start, bytes.length - start);
    return digest.digest();
  }
}
