package dev.escrow.node;

import dev.escrow.core.Key;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/**
 * Keyed 128-bit fingerprints. Two requests that shared one would be charged once, so a caller must
 * be unable to find a pair: each is the first half of a SHA-256 that begins with the cluster's
 * secret. Most inputs fit in one of its blocks.
 */
final class Fingerprints {
  private static final int SECRET_BYTES = 16;
  private static final byte ACCOUNT = 0;
  private static final byte PURCHASE = 1;
  private static final byte REDEMPTION = 2;

  private static final class Scratch {
    final MessageDigest sha256 = sha256();
    final ByteBuffer input = ByteBuffer.allocate(512);
  }

  private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

  private final byte[] secret;

  Fingerprints(String secret) {
    this.secret =
        Arrays.copyOf(sha256().digest(secret.getBytes(StandardCharsets.UTF_8)), SECRET_BYTES);
  }

  Key account(String name) {
    Scratch scratch = SCRATCH.get();
    scratch.input.clear().put(secret).put(ACCOUNT);
    return finish(scratch, name);
  }

  Key purchase(Key account, String id) {
    return request(PURCHASE, account, id);
  }

  Key redemption(Key account, String id) {
    return request(REDEMPTION, account, id);
  }

  /** The account's key never leaves the cluster, so it stands in for the secret. */
  private static Key request(byte kind, Key account, String id) {
    Scratch scratch = SCRATCH.get();
    scratch.input.clear().putLong(account.high()).putLong(account.low()).put(kind);
    return finish(scratch, id);
  }

  private static Key finish(Scratch scratch, String ascii) {
    scratch.input.put(ascii.getBytes(StandardCharsets.ISO_8859_1));
    scratch.sha256.update(scratch.input.flip());
    ByteBuffer digest = ByteBuffer.wrap(scratch.sha256.digest());
    return new Key(digest.getLong(), digest.getLong());
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java runtime has SHA-256", e);
    }
  }
}
