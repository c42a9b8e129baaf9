package dev.escrow.server.security;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.server.config.JsonFiles;
import dev.escrow.server.config.SetupException;
import java.nio.file.Path;
import java.util.List;

/** Reads a JSON Web Key Set (RFC 7517), as an identity provider publishes it. */
public final class Jwks {
  private Jwks() {}

  /**
   * Returns its RS256 keys. Providers list keys of other uses and sizes too, which are passed over.
   */
  public static List<IssuerKey> read(Path file, String issuer, String audience) {
    List<JsonNode> listed =
        JsonFiles.read(file, JsonNode.class).path("keys").valueStream().toList();
    if (listed.stream().anyMatch(key -> key.has("d"))) {
      throw new SetupException(file + " holds a private key; give the issuer's public keys alone");
    }
    List<IssuerKey> keys =
        listed.stream()
            .filter(Jwks::signsWithRs256)
            .filter(key -> IssuerKey.hasUsableSize(key.path("n").asText()))
            .map(key -> pin(key, issuer, audience))
            .toList();
    if (keys.isEmpty()) {
      throw new SetupException(
          "%s has no RS256 signing key of %d to %d bits with a kid in its member keys"
              .formatted(file, IssuerKey.MIN_BITS, IssuerKey.MAX_BITS));
    }
    return keys;
  }

  private static boolean signsWithRs256(JsonNode key) {
    return key.path("kty").asText().equals("RSA")
        && key.path("kid").isTextual()
        && key.path("use").asText("sig").equals("sig")
        && key.path("alg").asText(IssuerKey.ALGORITHM).equals(IssuerKey.ALGORITHM)
        && (!key.has("key_ops")
            || key.path("key_ops").valueStream().anyMatch(use -> use.asText().equals("verify")));
  }

  private static IssuerKey pin(JsonNode key, String issuer, String audience) {
    return new IssuerKey(
        key.path("kid").asText(),
        IssuerKey.ALGORITHM,
        issuer,
        audience,
        key.path("n").asText(),
        key.path("e").asText());
  }
}
