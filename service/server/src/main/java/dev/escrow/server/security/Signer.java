package dev.escrow.server.security;

import com.auth0.jwt.algorithms.Algorithm;
import dev.escrow.server.config.SecretFiles;
import dev.escrow.server.config.SetupException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.security.interfaces.RSAPrivateCrtKey;
import java.security.interfaces.RSAPrivateKey;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * The operator's own issuer of tokens. Its private key lies beside the {@link Keyring}'s file and
 * goes to no node. A keyring that has no key of this issuer signs with its shared secret instead.
 */
public final class Signer {
  public static final String FILE = "token-signer.key";

  /** The {@code iss} of its tokens. */
  public static final String ISSUER = "escrow";

  private Signer() {}

  /** Whether {@link #issue} has a key to look for, which it lacks if all are other issuers'. */
  public static boolean canIssue(Keyring keyring) {
    return isUsedBy(keyring) || !keyring.keys().isEmpty();
  }

  /** Signs a token for the keyring in that file. */
  public static String issue(Path keys, Access.Granted grant) {
    Keyring keyring = Keyring.read(keys);
    if (!canIssue(keyring)) {
      throw new SetupException(
          keys + " has only other issuers' keys; get a token there, or run: escrow token rotate");
    }
    if (!isUsedBy(keyring)) {
      return keyring.issue(grant);
    }
    Path file = keys.resolveSibling(FILE);
    if (Files.exists(file) && Pem.privateKey(file) instanceof RSAPrivateKey secret) {
      for (IssuerKey key : keyring.keysOf(ISSUER)) {
        if (key.rsa().getModulus().equals(secret.getModulus())) {
          return Claims.of(grant)
              .withKeyId(key.id())
              .withIssuer(key.issuer())
              .withAudience(key.audience())
              .sign(Algorithm.RSA256(null, secret));
        }
      }
    }
    throw new SetupException(
        "%s is missing, or %s lacks its public key; put it back, or run: escrow token rotate"
            .formatted(file, keys));
  }

  /** Writes a first keyring, which has a new pair's public half and no shared secret. */
  public static void create(Path keys) {
    makePair(
        keys,
        Keyring.DEFAULT_AUDIENCE,
        key -> new Keyring(List.of(), List.of(key), new TreeSet<>(), null));
  }

  /** Makes a new pair, which signs from now on, and writes the keyring with its public half. */
  public static void rotate(Path keys, Keyring keyring) {
    makePair(keys, keyring.ownAudience(), keyring::withPublicKey);
  }

  /** The keyring is written first, so a crash cannot replace a good private key with an unknown. */
  private static void makePair(
      Path keys, String audience, Function<IssuerKey, Keyring> keyringWith) {
    RSAPrivateCrtKey secret = generate();
    String id = SecretFiles.randomHex(4);
    var key = IssuerKey.of(id, ISSUER, audience, secret.getModulus(), secret.getPublicExponent());
    keyringWith.apply(key).write(keys);
    Pem.write(keys.resolveSibling(FILE), Pem.PRIVATE_KEY, secret.getEncoded());
  }

  public static boolean isUsedBy(Keyring keyring) {
    return !keyring.keysOf(ISSUER).isEmpty();
  }

  private static RSAPrivateCrtKey generate() {
    try {
      var generator = KeyPairGenerator.getInstance("RSA");
      generator.initialize(IssuerKey.MIN_BITS);
      return (RSAPrivateCrtKey) generator.generateKeyPair().getPrivate();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has RSA", e);
    }
  }
}
