package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.auth0.jwt.JWT;
import com.auth0.jwt.algorithms.Algorithm;
import dev.escrow.server.security.Keyring;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.interfaces.RSAPrivateKey;
import java.security.interfaces.RSAPublicKey;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A running node changes from its shared secret to an identity provider's public key. */
class IdentityProviderIT {
  private static final String ISSUER = "https://id.example";

  @Test
  void theProvidersTokenWorksWithoutARestartAndAfterOneWithNoSecretLeft(@TempDir Path dir)
      throws Exception {
    var generator = KeyPairGenerator.getInstance("RSA");
    generator.initialize(2048);
    KeyPair provider = generator.generateKeyPair();
    Path jwks = Files.writeString(dir.resolve("jwks.json"), keySetOf(provider));
    Path keys = dir.resolve("token-keys.json");
    String token = tokenOf(provider);

    try (var site = new Installation(dir, "iad-0")) {
      site.startAndAwait("iad-0");
      assertThat(balanceStatus(site, token)).isEqualTo(401);

      assertThat(Run.escrow("token", "trust", keys, jwks, "--issuer", ISSUER).exit()).isZero();
      SharedDemo.await("the provider's token works", () -> balanceStatus(site, token) == 200);
      assertThat(balanceStatus(site, site.token)).isEqualTo(200);

      String secret = Keyring.read(keys).ownIds().getFirst();
      assertThat(Run.escrow("token", "retire", keys, secret).exit()).isZero();
      SharedDemo.await("the old token is refused", () -> balanceStatus(site, site.token) == 401);

      site.process("iad-0").destroyForcibly().waitFor();
      site.startAndAwait("iad-0");
      String where = " --config=cluster.json --ca=tls/ca.pem --token=" + token;
      Object[] words = ("buy acme 5" + where).split(" ", -1);
      Run bought = Run.of(Run.escrowCommand(words).directory(dir.toFile()));
      assertThat(bought.out()).as(bought.err()).startsWith("bought 5");
    }
  }

  private static int balanceStatus(Installation site, String token) throws InterruptedException {
    var request = site.request(site.port("iad-0"), "/v1/accounts/acme?view=local");
    return site.send(request.setHeader("Authorization", "Bearer " + token)).status();
  }

  private static String keySetOf(KeyPair pair) {
    byte[] modulus = ((RSAPublicKey) pair.getPublic()).getModulus().toByteArray();
    return """
        {"keys": [{"kty": "RSA", "kid": "one", "n": "%s", "e": "AQAB"}]}"""
        .formatted(Base64.getUrlEncoder().withoutPadding().encodeToString(modulus));
  }

  private static String tokenOf(KeyPair pair) {
    return JWT.create()
        .withKeyId("one")
        .withIssuer(ISSUER)
        .withAudience("escrow")
        .withJWTId("scheduler")
        .withClaim("roles", List.of("purchase", "read"))
        .withExpiresAt(Instant.now().plusSeconds(3_600))
        .sign(Algorithm.RSA256(null, (RSAPrivateKey) pair.getPrivate()));
  }
}
