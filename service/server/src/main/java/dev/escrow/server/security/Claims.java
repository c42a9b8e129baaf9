package dev.escrow.server.security;

import static java.util.Objects.requireNonNullElse;

import com.auth0.jwt.JWT;
import com.auth0.jwt.JWTCreator;
import com.auth0.jwt.interfaces.Claim;
import com.auth0.jwt.interfaces.DecodedJWT;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A grant as the claims of a JWT: {@code jti}, {@code roles}, {@code exp}, and perhaps {@code nbf}
 * and {@code accounts}.
 */
final class Claims {
  private Claims() {}

  static JWTCreator.Builder of(Access.Granted grant) {
    JWTCreator.Builder token =
        JWT.create()
            .withJWTId(grant.id())
            .withClaim("roles", grant.roles().stream().sorted().map(Role::text).toList())
            .withExpiresAt(grant.expiry());
    if (grant.start().isAfter(Instant.MIN)) {
      token.withNotBefore(grant.start());
    }
    if (grant.accounts() != null) {
      token.withClaim("accounts", grant.accounts().stream().sorted().toList());
    }
    return token;
  }

  /**
   * Reads a token whose signature is good.
   *
   * @param exposed whether a dismissed machine holds its key, so that it may give no orders
   */
  static Access read(DecodedJWT token, boolean exposed) {
    String mistake = mistakeIn(token);
    if (mistake != null) {
      return new Access.Denied(mistake);
    }
    List<String> named = token.getClaim("roles").asList(String.class);
    Set<Role> roles = EnumSet.allOf(Role.class);
    roles.removeIf(role -> !named.contains(role.text()));
    if (exposed && roles.remove(Role.ADMIN)) {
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

  private static @Nullable String mistakeIn(DecodedJWT token) {
    if (token.getId() == null) {
      return "a token must have a jti, by which it can be revoked";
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
}
