package dev.escrow.server.security;

import static dev.escrow.server.config.JsonFiles.required;
import static java.lang.Boolean.TRUE;
import static java.util.Objects.requireNonNullElse;

import com.auth0.jwt.JWT;
import com.auth0.jwt.JWTCreator;
import com.auth0.jwt.algorithms.Algorithm;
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
 * {@code roles}, {@code exp}, and perhaps {@code nbf} and {@code accounts}.
 *
 * @param keys any of them verifies, and the last signs
 * @param revoked the {@code jti} of each token that is no longer good
 */
public record Keyring(List<Key> keys, SortedSet<String> revoked) {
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
    return new Keyring(List.of(Key.fresh()), new TreeSet<>());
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
    return new Keyring(more, revoked);
  }

  /** Marks every key as exposed, and adds one that is not. */
  public Keyring afterExposure() {
    List<Key> exposed = keys.stream().map(key -> new Key(key.id(), key.secret(), true)).toList();
    return new Keyring(exposed, revoked).withNewKey();
  }

  public List<String> exposedIds() {
    return keys.stream().filter(key -> TRUE.equals(key.exposed())).map(Key::id).toList();
  }

  public Keyring withoutKey(String id) {
    List<Key> rest = keys.stream().filter(key -> !key.id().equals(id)).toList();
    if (rest.size() == keys.size()) {
      throw new SetupException("there is no key '" + id + "', only " + keys);
    }
    return new Keyring(rest, revoked);
  }

  /** Takes a token that one of these keys has signed, or the {@code jti} of one issued here. */
  public Keyring revoking(String token) {
    if (token.matches(ISSUED_ID)) {
      return revokingId(token);
    }
    if (new Keyring(keys, new TreeSet<>()).verify(token) instanceof Access.Granted grant) {
      return revokingId(grant.id());
    }
    throw new SetupException(
        "that is neither a token of these keys nor the jti of one that escrow issued;"
            + " for a file, give \"$(cat FILE)\", and for another issuer's jti, add --jti");
  }

  public Keyring revokingId(String id) {
    var more = new TreeSet<>(revoked);
    more.add(id);
    return new Keyring(keys, more);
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
      for (Key key : keys) {
        if (key.id().equals(token.getKeyId())) {
          Algorithm.HMAC256(key.secret()).verify(token); // Whatever algorithm the token names.
          return revoked.contains(token.getId())
              ? new Access.Denied("this token has been revoked")
              : grantOf(token, key);
        }
      }
      return new Access.Denied("this token's key is unknown here, or has been retired");
    } catch (RuntimeException e) { // The library throws several kinds at malformed input.
      return new Access.Denied("this token is malformed, or its signature is wrong");
    }
  }

  private static Access grantOf(DecodedJWT token, Key key) {
    Instant expiry = token.getExpiresAtAsInstant();
    if (expiry == null) {
      return new Access.Denied("a token must have an expiry");
    }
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
        expiry);
  }
}
