package dev.escrow.server.security;

import static java.lang.Boolean.TRUE;

import com.auth0.jwt.JWT;
import com.auth0.jwt.algorithms.Algorithm;
import com.auth0.jwt.exceptions.SignatureVerificationException;
import com.auth0.jwt.interfaces.DecodedJWT;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks tokens against one {@link Keyring}, on any thread. A token only names its key. The key
 * decides the algorithm, so a public key can never be passed off as a shared secret.
 */
final class Verifier {
  /**
   * What a key's tokens must have.
   *
   * @param issuer null for a shared secret, whose tokens need neither {@code iss} nor {@code aud}
   */
  private record Pin(
      Algorithm algorithm, @Nullable String issuer, String audience, boolean exposed) {}

  final Keyring keyring;
  private final Map<String, Pin> pins = new HashMap<>();

  Verifier(Keyring keyring) {
    this.keyring = keyring;
    for (Keyring.Key key : keyring.keys()) {
      var hmac = Algorithm.HMAC256(key.secret());
      pins.putIfAbsent(
          key.id(), new Pin(hmac, null, keyring.ownAudience(), TRUE.equals(key.exposed())));
    }
    for (IssuerKey key : keyring.publicKeys()) {
      pins.put(key.id(), new Pin(key.verifier(), key.issuer(), key.audience(), false));
    }
  }

  /** Checks all but the start and the expiry, which must be checked again at each use anyway. */
  Access verify(String text) {
    return verify(text, keyring.revoked());
  }

  Access verify(String text, Set<String> revoked) {
    try {
      return verify(JWT.decode(text), revoked);
    } catch (SignatureVerificationException e) {
      return new Access.Denied("this token's signature is wrong");
    } catch (RuntimeException e) { // The library throws several kinds at malformed input.
      return new Access.Denied(
          "this token is malformed: it is no JWT, or its exp, nbf, iat or aud has the wrong type");
    }
  }

  private Access verify(DecodedJWT token, Set<String> revoked) {
    if (!token.getHeaderClaim("crit").isMissing()) {
      return new Access.Denied("this token's crit header names an extension that is unknown here");
    }
    if (token.getKeyId() == null) {
      return new Access.Denied("a token's header must name its key in kid");
    }
    Pin pin = pins.get(token.getKeyId());
    if (pin == null) {
      return new Access.Denied("this token's key is unknown here, or has been retired");
    }
    if (!pin.algorithm.getName().equals(token.getAlgorithm())) {
      return new Access.Denied(
          "a token of this key must be signed with " + pin.algorithm.getName());
    }
    pin.algorithm.verify(token);
    if (pin.issuer != null && !pin.issuer.equals(token.getIssuer())) {
      return new Access.Denied("this token's iss must be '" + pin.issuer + "'");
    }
    if ((pin.issuer != null || !token.getClaim("aud").isMissing())
        && (token.getAudience() == null || !token.getAudience().contains(pin.audience))) {
      return new Access.Denied(
          "this token is for another audience: its aud lacks '" + pin.audience + "'");
    }
    Access access = Claims.read(token, pin.exposed);
    return access instanceof Access.Granted grant && revoked.contains(grant.id())
        ? new Access.Denied("this token has been revoked")
        : access;
  }
}
