package dev.escrow.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.auth0.jwt.algorithms.Algorithm;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens from other issuers, held against RFC 7515 and RFC 7519. */
class TokenClaimsTest {
  private static final Instant NOW = Instant.ofEpochSecond(1_000);
  private static final Keyring.Key KEY = new Keyring.Key("k", "a secret of at least 32 characters");
  private static final String HEADER = "{'alg': 'HS256', 'kid': 'k'}";
  private static final String CLAIMS = "{'jti': '1', 'roles': ['read'], 'exp': 2000}";

  private final Path file;

  TokenClaimsTest(@TempDir Path folder) {
    file = folder.resolve("keys.json");
    new Keyring(List.of(KEY), new TreeSet<>(), null).write(file);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'aud': 'escrow'",
        "'aud': ['mail', 'escrow']",
        "'nbf': 999.5",
        "'iat': 5000",
        "'iss': 'x', 'sub': 'y', 'other': {}"
      })
  void aTokenWithFurtherClaimsThatFitIsGood(String claims) {
    assertThat(check(HEADER, CLAIMS.replace("}", ", " + claims + "}")))
        .isInstanceOf(Access.Granted.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2000     | 2000, 'aud': 'mail'      | another audience
          2000     | 2000, 'aud': 'Escrow'    | another audience
          2000     | 2000, 'aud': ['a', 'b']  | another audience
          2000     | 2000, 'aud': []          | another audience
          2000     | 2000, 'aud': ''          | another audience
          2000     | 2000, 'aud': null        | another audience
          2000     | 2000, 'aud': 7           | aud
          2000     | 2000, 'nbf': '1500'      | nbf
          2000     | 2000, 'nbf': 1500        | not valid yet
          2000     | 2000, 'accounts': 'acme' | accounts must be an array
          2000     | 2000, 'accounts': null   | accounts must be an array
          2000     | 1000                     | has expired
          2000     | '2000'                   | exp
          'jti'    | 'id'                     | must have a jti
          ['read'] | 'read'                   | must have roles
          HS256    | HS512                    | HS256
          HS256    | none                     | HS256
          'kid'    | 'key'                    | kid
          'k'      | 'k', 'crit': ['x']       | crit
          """)
  void aTokenThatDoesNotFitIsRefusedForItsOwnMistake(String right, String wrong, String mistake) {
    assertThat(check(HEADER.replace(right, wrong), CLAIMS.replace(right, wrong)))
        .isInstanceOfSatisfying(
            Access.Denied.class, denied -> assertThat(denied.problem().detail()).contains(mistake));
  }

  @Test
  void theKeysFileCanNameAnotherAudienceAndARotationKeepsIt() {
    new Keyring(List.of(KEY), new TreeSet<>(), "billing").withNewKey().revokingId("2").write(file);

    assertThat(check(HEADER, CLAIMS.replace("}", ", 'aud': 'billing'}")))
        .isInstanceOf(Access.Granted.class);
    assertThat(check(HEADER, CLAIMS.replace("}", ", 'aud': 'escrow'}")))
        .isInstanceOf(Access.Denied.class);
  }

  @Test
  void aFreshTokenIsGoodThoughItsIssuersClockIsTwoSecondsFast() {
    Access access = check(HEADER, CLAIMS.replace("}", ", 'nbf': 1002}"));

    assertThat(access).isInstanceOf(Access.Granted.class);
  }

  private Access check(String header, String claims) {
    String signed = encode(header) + "." + encode(claims);
    String signature = encode(Algorithm.HMAC256(KEY.secret()).sign(signed.getBytes(UTF_8)));
    return new Guard(file, () -> NOW).newChecker().check("Bearer " + signed + "." + signature);
  }

  private static String encode(String json) {
    return encode(json.replace('\'', '"').getBytes(UTF_8));
  }

  private static String encode(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
