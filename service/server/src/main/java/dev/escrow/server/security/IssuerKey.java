package dev.escrow.server.security;

import static dev.escrow.server.config.JsonFiles.required;

import com.auth0.jwt.algorithms.Algorithm;
import dev.escrow.server.config.SetupException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.interfaces.RSAPublicKey;
import java.security.spec.RSAPublicKeySpec;
import java.util.Arrays;
import java.util.Base64;

/**
 * An issuer's public key, with which a node can check tokens but not make them. It is good for one
 * algorithm, one issuer and one audience, whatever a token says of itself.
 *
 * <p>Only RS256 is taken. Any stranger can make a node check a signature, and one on an elliptic
 * curve costs many times as much: see journal/public-token-keys.md.
 *
 * @param id the {@code kid} of its tokens
 * @param n the modulus, as in a JSON Web Key (RFC 7518, section 6.3.1)
 * @param e the exponent, likewise
 */
public record IssuerKey(
    String id, String algorithm, String issuer, String audience, String n, String e) {
  static final String ALGORITHM = "RS256";
  static final int MIN_BITS = 2048;

  /** These two bound the time that a forged token can cost a node. */
  static final int MAX_BITS = 4096;

  private static final int MAX_EXPONENT_BITS = 32;

  public IssuerKey {
    if (required(id, "id").isEmpty()
        || required(issuer, "issuer").isEmpty()
        || required(audience, "audience").isEmpty()) {
      throw new SetupException("a public key's id, issuer and audience must not be empty");
    }
    if (!required(algorithm, "algorithm").equals(ALGORITHM)) {
      throw new SetupException("a public key's algorithm must be " + ALGORITHM);
    }
    toRsa(required(n, "n"), required(e, "e"));
  }

  static IssuerKey of(String id, String issuer, String audience, BigInteger n, BigInteger e) {
    return new IssuerKey(id, ALGORITHM, issuer, audience, encode(n), encode(e));
  }

  RSAPublicKey rsa() {
    return toRsa(n, e);
  }

  Algorithm verifier() {
    return Algorithm.RSA256(rsa(), null);
  }

  @Override
  public String toString() {
    return id;
  }

  static boolean hasUsableSize(String n) {
    int bits = decode(n).bitLength();
    return MIN_BITS <= bits && bits <= MAX_BITS;
  }

  private static RSAPublicKey toRsa(String n, String e) {
    BigInteger modulus = decode(n);
    BigInteger exponent = decode(e);
    if (!hasUsableSize(n)) {
      throw new SetupException(
          "an RSA key has %d to %d bits, not %d"
              .formatted(MIN_BITS, MAX_BITS, modulus.bitLength()));
    }
    if (exponent.bitLength() < 2 || exponent.bitLength() > MAX_EXPONENT_BITS) {
      throw new SetupException("an RSA key's exponent has 2 to " + MAX_EXPONENT_BITS + " bits");
    }
    try {
      return (RSAPublicKey)
          KeyFactory.getInstance("RSA").generatePublic(new RSAPublicKeySpec(modulus, exponent));
    } catch (GeneralSecurityException failure) {
      throw new SetupException("this is no RSA key", failure);
    }
  }

  private static BigInteger decode(String text) {
    try {
      return new BigInteger(1, Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException _) {
      throw new SetupException("an RSA key's n and e must be in base64url");
    }
  }

  private static String encode(BigInteger number) {
    byte[] signed = number.toByteArray();
    byte[] unsigned = Arrays.copyOfRange(signed, signed[0] == 0 ? 1 : 0, signed.length);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(unsigned);
  }
}
