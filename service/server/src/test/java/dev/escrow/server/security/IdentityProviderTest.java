package dev.escrow.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.auth0.jwt.algorithms.Algorithm;
import dev.escrow.server.config.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.interfaces.RSAPrivateKey;
import java.security.interfaces.RSAPublicKey;
import java.time.Instant;
import java.util.Base64;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tokens of an outside issuer, which a node knows only by its key set. */
class IdentityProviderTest {
  private static final String ISSUER = "https://id.example";
  private static final KeyPair PAIR = newPair(2048);
  private static final KeyPair NEXT_PAIR = newPair(2048);
  private static final String HEADER = "{'alg': 'RS256', 'kid': 'one'}";
  private static final String CLAIMS =
      "{'iss': 'https://id.example', 'aud': 'billing', 'jti': '1', 'roles': ['read'], 'exp': 2000}";

  private final Path folder;
  private final Path file;
  private final Guard guard;

  IdentityProviderTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    file = folder.resolve("token-keys.json");
    Keyring.fresh().write(file);
    guard = new Guard(file, () -> Instant.ofEpochSecond(1_000));
    trust(ISSUER, jwk("one", PAIR));
  }

  @Test
  void aTokenWithThePinnedIssuerAndAudienceGetsItsRoles() {
    assertThat(check(signed(HEADER, CLAIMS, PAIR)))
        .isInstanceOfSatisfying(
            Access.Granted.class, grant -> assertThat(grant.roles()).containsExactly(Role.READ));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          id.example | id.example/ | iss must be
          'iss'      | 'sub'       | iss must be
          billing    | escrow      | another audience
          'aud'      | 'sub'       | another audience
          RS256      | RS512       | signed with RS256
          RS256      | none        | signed with RS256
          'one'      | 'two'       | unknown here
          2000       | 1000        | has expired
          'jti'      | 'sub'       | must have a jti
          """)
  void aTokenThatDiffersFromThePinsIsDenied(String good, String bad, String reason) {
    assertDenied(signed(HEADER.replace(good, bad), CLAIMS.replace(good, bad), PAIR), reason);
  }

  @Test
  void aTokenOfAnotherPrivateKeyIsDenied() {
    assertDenied(signed(HEADER, CLAIMS, NEXT_PAIR), "signature is wrong");
  }

  @Test
  void aTokenThatUsesThePublicKeyAsASharedSecretIsDenied() {
    var hmac = Algorithm.HMAC256(PAIR.getPublic().getEncoded());
    assertDenied(signed(HEADER.replace("RS256", "HS256"), CLAIMS, hmac), "signed with RS256");
  }

  @Test
  void oneIssuersKeyCannotSignForAnotherIssuer() throws IOException {
    trust("https://other.example", jwk("two", NEXT_PAIR));
    assertDenied(signed(HEADER.replace("one", "two"), CLAIMS, NEXT_PAIR), "iss must be");
    assertThat(check(signed(HEADER, CLAIMS, PAIR))).isInstanceOf(Access.Granted.class);
  }

  @Test
  void aKeyThatTheIssuerHasWithdrawnStopsWorkingOnAnOpenConnection() throws IOException {
    Guard.Checker connection = guard.newChecker();
    String header = "Bearer " + signed(HEADER, CLAIMS, PAIR);
    assertThat(connection.check(header)).isInstanceOf(Access.Granted.class);

    trust(ISSUER, jwk("two", NEXT_PAIR));

    assertThat(connection.check(header)).isInstanceOf(Access.Denied.class);
    assertThat(check(signed(HEADER.replace("one", "two"), CLAIMS, NEXT_PAIR)))
        .isInstanceOf(Access.Granted.class);
  }

  @Test
  void keysForOtherUsesArePassedOver() throws IOException {
    trust(
        ISSUER,
        String.join(
            ",",
            "{'kty': 'EC', 'kid': 'curve'}",
            jwk("enc", PAIR).replace("'sig'", "'enc'"),
            jwk("wrap", PAIR).replace("'use': 'sig'", "'key_ops': ['wrapKey']"),
            jwk("pss", PAIR).replace("'use': 'sig'", "'alg': 'PS256'"),
            jwk("one", PAIR)));
    assertThat(Keyring.read(file).publicKeys()).map(IssuerKey::id).containsExactly("one");
  }

  @Test
  void aShortKeyBesideAGoodOneIsPassedOver() throws IOException {
    trust(ISSUER, jwk("legacy", newPair(1024)) + "," + jwk("two", NEXT_PAIR));
    assertThat(Keyring.read(file).publicKeys()).map(IssuerKey::id).containsExactly("two");
  }

  @Test
  void aKeySetThatIsUnsafeOrUselessIsRefusedAndChangesNothing() {
    Keyring before = Keyring.read(file);
    assertRefused(ISSUER, "", "no RS256 signing key");
    assertRefused(ISSUER, jwk("one", newPair(1024)), "2048 to 4096 bits");
    assertRefused(ISSUER, jwk("one", PAIR).replace("AQAB", "AQ"), "exponent");
    assertRefused(ISSUER, jwk("one", PAIR).replace("AQAB", "?"), "base64url");
    assertRefused(ISSUER, jwk("one", PAIR).replace("'use'", "'d': 'x', 'use'"), "private key");
    assertRefused("https://other.example", jwk("one", NEXT_PAIR), "two keys have the ID");
    assertRefused(Signer.ISSUER, jwk("two", NEXT_PAIR), "escrow's own");
    assertThat(Keyring.read(file)).isEqualTo(before);
  }

  @Test
  void withNoSharedSecretANodeCanStillRehearseButOnlyForItself() {
    Keyring keyring = Keyring.read(file);
    keyring.withoutKey(keyring.ownIds().getFirst()).write(file);
    guard.reload();
    String token = guard.tokenForNoAccount();

    assertThat(check(token))
        .isInstanceOfSatisfying(
            Access.Granted.class, grant -> assertThat(grant.accounts()).isEqualTo(Set.of()));
    assertThat(new Guard(file, () -> Instant.EPOCH).newChecker().check("Bearer " + token))
        .isInstanceOf(Access.Denied.class);
  }

  private void trust(String issuer, String keys) throws IOException {
    Path jwks = folder.resolve("jwks.json");
    Files.writeString(jwks, ("{'keys': [" + keys + "]}").replace('\'', '"'));
    Keyring.read(file).trusting(issuer, Jwks.read(jwks, issuer, "billing")).write(file);
    guard.reload();
  }

  private Access check(String token) {
    return guard.newChecker().check("Bearer " + token);
  }

  private void assertDenied(String token, String reason) {
    assertThat(check(token))
        .isInstanceOfSatisfying(
            Access.Denied.class, denied -> assertThat(denied.problem().detail()).contains(reason));
  }

  private void assertRefused(String issuer, String keys, String reason) {
    assertThatThrownBy(() -> trust(issuer, keys))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining(reason);
  }

  private static String jwk(String id, KeyPair pair) {
    String modulus = encode(((RSAPublicKey) pair.getPublic()).getModulus().toByteArray());
    return "{'kty': 'RSA', 'kid': '%s', 'use': 'sig', 'x5t': 'x', 'n': '%s', 'e': 'AQAB'}"
        .formatted(id, modulus);
  }

  private static String signed(String header, String claims, KeyPair pair) {
    return signed(header, claims, Algorithm.RSA256(null, (RSAPrivateKey) pair.getPrivate()));
  }

  private static String signed(String header, String claims, Algorithm algorithm) {
    String content = encode(header) + "." + encode(claims);
    return content + "." + encode(algorithm.sign(content.getBytes(UTF_8)));
  }

  private static String encode(String json) {
    return encode(json.replace('\'', '"').getBytes(UTF_8));
  }

  private static String encode(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  private static KeyPair newPair(int bits) {
    try {
      var generator = KeyPairGenerator.getInstance("RSA");
      generator.initialize(bits);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new AssertionError(e);
    }
  }
}
