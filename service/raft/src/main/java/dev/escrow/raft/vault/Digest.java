package dev.escrow.raft.vault;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** A SHA-256. */
public record Digest(long first, long second, long third, long fourth) {
  static final int BYTES = 32;

  static MessageDigest begin() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  static Digest of(byte[] contents) {
    return from(begin().digest(contents));
  }

  static Digest from(byte[] digest) {
    ByteBuffer words = ByteBuffer.wrap(digest);
    return new Digest(words.getLong(), words.getLong(), words.getLong(), words.getLong());
  }

  /** Enough of it to tell a part's few catalogues apart, in reports that must be short. */
  public int tag() {
    return (int) first;
  }

  String hex() {
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(first)
        + hex.toHexDigits(second)
        + hex.toHexDigits(third)
        + hex.toHexDigits(fourth);
  }

  Encoder write(Encoder out) {
    return out.word(first).word(second).word(third).word(fourth);
  }

  static Digest read(Decoder in) {
    return new Digest(in.word(), in.word(), in.word(), in.word());
  }
}
