package dev.escrow.node.request;

import dev.escrow.base.Decoder;
import dev.escrow.base.PackedText;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.RequestCodec;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/**
 * Keyed 128-bit fingerprints. Two requests that shared one would be charged once, so a caller must
 * be unable to find a pair: each is the first half of a SHA-256 that begins with the cluster's
 * secret. Most inputs fit in one of its blocks.
 */
final class Fingerprints implements RequestCodec.Keys {
  private static final byte ACCOUNT = 0;
  private static final byte PURCHASE = 1;
  private static final byte REDEMPTION = 2;
  private static final byte WITHDRAWAL = 3;

  /** Where the kind goes in an input, between the secret and the text. */
  private static final int KIND_AT = 2 * Long.BYTES;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final ThreadLocal<Hasher> HASHER = ThreadLocal.withInitial(Hasher::new);

  private record Account(Key secret, String name, Key key) {}

  private final Key secret;

  Fingerprints(String secret) {
    this.secret = firstHalf(sha256().digest(secret.getBytes(StandardCharsets.UTF_8)));
  }

  /** The calls of a job array come one after another, and share their account's key. */
  Key account(String name) {
    Hasher hasher = HASHER.get();
    Account last = hasher.lastAccount;
    if (last == null || !last.name.equals(name) || !last.secret.equals(secret)) {
      last = new Account(secret, name, hasher.hash(secret, ACCOUNT, name));
      hasher.lastAccount = last;
    }
    return last.key;
  }

  /** No caller ever sees the account's key, so it stands in for the secret. */
  Key purchase(Key account, String id) {
    return HASHER.get().hash(account, PURCHASE, id);
  }

  /**
   * It has the 96 bits that a storage keeps, so that IDs which were migrated from one still match.
   */
  Key redemption(Key account, String id) {
    return HASHER.get().hash(account, REDEMPTION, id).shortened();
  }

  /** The ledger stores it among the redemptions. */
  Key withdrawal(Key account, String id) {
    return HASHER.get().hash(account, WITHDRAWAL, id).shortened();
  }

  @Override
  public Key account(int place, Decoder label) {
    return HASHER.get().hash(secret, ACCOUNT, label);
  }

  @Override
  public Key redemption(int place, Key account, Decoder label) {
    return HASHER.get().hash(account, REDEMPTION, label).shortened();
  }

  private static final class Hasher {
    private final MessageDigest sha256 = sha256();
    private final byte[] bytes = new byte[512];
    @Nullable Account lastAccount;

    @SuppressWarnings("deprecation") // That getBytes is right for ASCII, and makes no array.
    Key hash(Key secret, byte kind, String ascii) {
      ascii.getBytes(0, ascii.length(), bytes, KIND_AT + 1);
      return hashThrough(KIND_AT + 1 + ascii.length(), secret, kind);
    }

    Key hash(Key secret, byte kind, Decoder packed) {
      return hashThrough(PackedText.decode(packed, bytes, KIND_AT + 1), secret, kind);
    }

    private Key hashThrough(int end, Key secret, byte kind) {
      WORDS.set(bytes, 0, secret.high());
      WORDS.set(bytes, Long.BYTES, secret.low());
      bytes[KIND_AT] = kind;
      sha256.update(bytes, 0, end);
      try {
        sha256.digest(bytes, 0, bytes.length);
      } catch (DigestException e) {
        throw new AssertionError("there is room for a digest", e);
      }
      return firstHalf(bytes);
    }
  }

  private static Key firstHalf(byte[] digest) {
    return new Key((long) WORDS.get(digest, 0), (long) WORDS.get(digest, Long.BYTES));
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java runtime has SHA-256", e);
    }
  }
}
