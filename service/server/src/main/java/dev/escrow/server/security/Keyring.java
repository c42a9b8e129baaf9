package dev.escrow.server.security;

import static dev.escrow.server.config.JsonFiles.required;
import static java.lang.Boolean.TRUE;
import static java.util.Objects.requireNonNullElse;

import com.auth0.jwt.JWT;
import com.auth0.jwt.JWTCreator;
import com.auth0.jwt.algorithms.Algorithm;
import com.auth0.jwt.exceptions.SignatureVerificationException;
import com.auth0.jwt.interfaces.Claim;
import com.auth0.jwt.interfaces.DecodedJWT;
import dev.escrow.server.config.JsonFiles;
import dev.escrow.server.config.SecretFiles;
import dev.escrow.server.config.SetupException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The keys that sign and verify tokens, which are JWTs under HS256 with the claims {@code jti},
 * {@code roles}, {@code exp}, and perhaps {@code nbf}, {@code aud} and {@code accounts}.
 *
 * @param keys any of them verifies, and the last signs
 * @param revoked the {@code jti} of each token that is no longer good
 * @param audience what a token's {@code aud} must include, if it has one; by default {@code escrow}
 */
public record Keyring(List<Key> keys, SortedSet<String> revoked, @Nullable String audience) {
  private static final String DEFAULT_AUDIENCE = "escrow";
  private static final int MIN_SECRET_LENGTH = 32;
  private static final String ISSUED_ID = "[0-9a-f]{16}";

  /**
   * The HMAC key is the secret's UTF-8, as most JWT libraries take it.
   *
   * @param exposed true if a machine that has been dismissed holds it. Its tokens then give no
   *     orders, and serve only until callers have new ones
   */
  public record Key(String id, String secret, @Nullable Boolean exposed) {
    public Key {
      required(id, "id");
      if (required(secret, "secret").length() < MIN_SECRET_LENGTH) {
        throw new SetupException("a secret has at least " + MIN_SECRET_LENGTH + " characters");
      }
    }

    public Key(String id, String secret) {
      this(id, secret, null);
    }

    static Key fresh() {
      return new Key(SecretFiles.randomHex(4), SecretFiles.randomHex(32));
    }

    @Override
    public String toString() {
      return id;
    }
  }

  public Keyring {
    if (required(keys, "keys").isEmpty()) {
      throw new SetupException("there must be at least one key");
    }
    revoked = requireNonNullElse(revoked, new TreeSet<>());
  }

  public static Keyring fresh() {
    return new Keyring(List.of(Key.fresh()), new TreeSet<>(), null);
  }

  public static Keyring read(Path path) {
    return JsonFiles.read(path, Keyring.class);
  }

  public void write(Path path) {
    JsonFiles.write(path, this);
  }

  public Keyring withNewKey() {
    var more = new ArrayList<>(keys);
    more.add(Key.fresh());
    return new Keyring(more, revoked, audience);
  }

  /** Marks every key as exposed, and adds one that is not. */
  public Keyring afterExposure() {
    List<Key> exposed = keys.stream().map(key -> new Key(key.id(), key.secret(), true)).toList();
    return new Keyring(exposed, revoked, audience).withNewKey();
  }

  public List<String> exposedIds() {
    return keys.stream().filter(key -> TRUE.equals(key.exposed())).map(Key::id).toList();
  }

  public Keyring withoutKey(String id) {
    List<Key> rest = keys.stream().filter(key -> !key.id().equals(id)).toList();
    if (rest.size() == keys.size()) {
      throw new SetupException("there is no key '" + id + "', only " + keys);
    }
    return new Keyring(rest, revoked, audience);
  }

  /** Takes a token that one of these keys has signed, or the {@code jti} of one issued here. */
  public Keyring revoking(String token) {
    if (token.matches(ISSUED_ID)) {
      return revokingId(token);
    }
    if (new Keyring(keys, new TreeSet<>(), audience).verify(token)
        instanceof Access.Granted grant) {
      return revokingId(grant.id());
    }
    throw new SetupException(
        "that is neither a token of these keys nor the jti of one that escrow issued;"
            + " for a file, give \"$(cat FILE)\", and for another issuer's jti, add --jti");
  }

  public Keyring revokingId(String id) {
    var more = new TreeSet<>(revoked);
    more.add(id);
    return new Keyring(keys, more, audience);
  }

  public String issue(Access.Granted grant) {
    Key key = keys.getLast();
    JWTCreator.Builder token =
        JWT.create()
            .withKeyId(key.id())
            .withJWTId(grant.id())
            .withClaim("roles", grant.roles().stream().sorted().map(Role::text).toList())
            .withExpiresAt(grant.expiry());
    if (grant.start().isAfter(Instant.MIN)) {
      token.withNotBefore(grant.start());
    }
    if (grant.accounts() != null) {
      token.withClaim("accounts", grant.accounts().stream().sorted().toList());
    }
    return token.sign(Algorithm.HMAC256(key.secret()));
  }

  /** Checks all but the start and the expiry, which must be checked again at each use anyway. */
  Access verify(String text) {
    try {
      DecodedJWT token = JWT.decode(text);
      if (!"HS256".equals(token.getAlgorithm())) {
        return new Access.Denied("a token must be signed with HS256");
      }
      if (!token.getHeaderClaim("crit").isMissing()) {
        return new Access.Denied(
            "this token's crit header names an extension that is unknown here");
      }
      if (token.getKeyId() == null) {
        return new Access.Denied("a token's header must name its key in kid");
      }
      for (Key key : keys) {
        if (key.id().equals(token.getKeyId())) {
          Algorithm.HMAC256(key.secret()).verify(token);
          String mistake = mistakeInClaims(token);
          return mistake == null ? grantOf(token, key) : new Access.Denied(mistake);
        }
      }
      return new Access.Denied("this token's key is unknown here, or has been retired");
    } catch (SignatureVerificationException e) {
      return new Access.Denied("this token's signature is wrong");
    } catch (RuntimeException e) { // The library throws several kinds at malformed input.
      return new Access.Denied(
          "this token is malformed: it is no JWT, or its exp, nbf, iat or aud has the wrong type");
    }
  }

  private @Nullable String mistakeInClaims(DecodedJWT token) {
    String ownAudience = requireNonNullElse(audience, DEFAULT_AUDIENCE);
    if (!token.getClaim("aud").isMissing()
        && (token.getAudience() == null || !token.getAudience().contains(ownAudience))) {
      return "this token is for another audience: its aud lacks '" + ownAudience + "'";
    }
    if (token.getId() == null) {
      return "a token must have a jti, by which it can be revoked";
    }
    if (revoked.contains(token.getId())) {
      return "this token has been revoked";
    }
    if (token.getExpiresAtAsInstant() == null) {
      return "a token must have an expiry in exp";
    }
    if (!isListOfStrings(token.getClaim("roles"))) {
      return "a token must have roles, as an array of strings";
    }
    Claim accounts = token.getClaim("accounts");
    return accounts.isMissing() || isListOfStrings(accounts)
        ? null
        : "a token's accounts must be an array of strings";
  }

  private static boolean isListOfStrings(Claim claim) {
    List<Object> items = claim.asList(Object.class);
    return items != null && items.stream().allMatch(String.class::isInstance);
  }

  private static Access grantOf(DecodedJWT token, Key key) {
    List<String> named = token.getClaim("roles").asList(String.class);
    Set<Role> roles = EnumSet.allOf(Role.class);
    roles.removeIf(role -> !named.contains(role.text()));
    if (TRUE.equals(key.exposed()) && roles.remove(Role.ADMIN)) {
      roles.addAll(EnumSet.complementOf(EnumSet.of(Role.ADMIN)));
    }
    Claim accounts = token.getClaim("accounts");
    return new Access.Granted(
        token.getId(),
        roles,
        accounts.isMissing() ? null : Set.copyOf(accounts.asList(String.class)),
        requireNonNullElse(token.getNotBeforeAsInstant(), Instant.MIN),
        token.getExpiresAtAsInstant());
  }
}
