package dev.escrow.server.security;

import static dev.escrow.server.config.JsonFiles.required;
import static java.lang.Boolean.TRUE;
import static java.util.Objects.requireNonNullElse;

import com.auth0.jwt.algorithms.Algorithm;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.escrow.server.config.JsonFiles;
import dev.escrow.server.config.SecretFiles;
import dev.escrow.server.config.SetupException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The file of keys that every node checks tokens with, and the edits that an operator makes to it.
 *
 * @param keys shared secrets for HS256, with which any node could sign too. The last one signs
 * @param publicKeys keys with which a node can only check
 * @param revoked the {@code jti} of each token that is no longer good
 * @param audience what the {@code aud} of our own tokens must include, if they have one; by default
 *     {@code escrow}
 */
public record Keyring(
    List<Key> keys,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<IssuerKey> publicKeys,
    SortedSet<String> revoked,
    @Nullable String audience) {
  static final String DEFAULT_AUDIENCE = "escrow";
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
    keys = requireNonNullElse(keys, List.of());
    publicKeys = requireNonNullElse(publicKeys, List.of());
    revoked = requireNonNullElse(revoked, new TreeSet<>());
    if (keys.isEmpty() && publicKeys.isEmpty()) {
      throw new SetupException("there must be at least one key");
    }
    Set<String> ids = new HashSet<>(keys.stream().map(Key::id).toList());
    for (IssuerKey key : publicKeys) {
      if (!ids.add(key.id())) {
        throw new SetupException("two keys have the ID '" + key.id() + "'");
      }
    }
  }

  public Keyring(List<Key> keys, SortedSet<String> revoked, @Nullable String audience) {
    this(keys, List.of(), revoked, audience);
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

  public String ownAudience() {
    return requireNonNullElse(audience, DEFAULT_AUDIENCE);
  }

  public List<IssuerKey> keysOf(String issuer) {
    return publicKeys.stream().filter(key -> key.issuer().equals(issuer)).toList();
  }

  /** The IDs of the keys that sign escrow's own tokens, and not another issuer's. */
  public List<String> ownIds() {
    return concat(
        keys.stream().map(Key::id).toList(),
        keysOf(Signer.ISSUER).stream().map(IssuerKey::id).toList());
  }

  public Keyring withNewKey() {
    return withKey(Key.fresh());
  }

  Keyring withKey(Key key) {
    return new Keyring(concat(keys, List.of(key)), publicKeys, revoked, audience);
  }

  Keyring withPublicKey(IssuerKey key) {
    return new Keyring(keys, concat(publicKeys, List.of(key)), revoked, audience);
  }

  /** Puts these in place of the issuer's earlier keys, so that one it has withdrawn is gone. */
  public Keyring trusting(String issuer, List<IssuerKey> current) {
    if (issuer.equals(Signer.ISSUER)) {
      throw new SetupException("the issuer '" + issuer + "' is escrow's own; give your provider's");
    }
    var others = publicKeys.stream().filter(key -> !key.issuer().equals(issuer)).toList();
    return new Keyring(keys, concat(others, current), revoked, audience);
  }

  /** Marks every shared secret as exposed. If one of those was signing, a new one takes over. */
  public Keyring afterExposure() {
    List<Key> exposed = keys.stream().map(key -> new Key(key.id(), key.secret(), true)).toList();
    var marked = new Keyring(exposed, publicKeys, revoked, audience);
    return keys.isEmpty() || Signer.isUsedBy(this) ? marked : marked.withNewKey();
  }

  public List<String> exposedIds() {
    return keys.stream().filter(key -> TRUE.equals(key.exposed())).map(Key::id).toList();
  }

  public Keyring withoutKey(String id) {
    var shared = keys.stream().filter(key -> !key.id().equals(id)).toList();
    var issuers = publicKeys.stream().filter(key -> !key.id().equals(id)).toList();
    if (shared.equals(keys) && issuers.equals(publicKeys)) {
      throw new SetupException(
          "there is no key '" + id + "', only " + Keyring.<Object>concat(keys, publicKeys));
    }
    return new Keyring(shared, issuers, revoked, audience);
  }

  /** Takes a token that one of these keys has signed, or the {@code jti} of one issued here. */
  public Keyring revoking(String token) {
    if (token.matches(ISSUED_ID)) {
      return revokingId(token);
    }
    if (new Verifier(this).verify(token, Set.of()) instanceof Access.Granted grant) {
      return revokingId(grant.id());
    }
    throw new SetupException(
        "that is neither a token of these keys nor the jti of one that escrow issued;"
            + " for a file, give \"$(cat FILE)\", and for another issuer's jti, add --jti");
  }

  public Keyring revokingId(String id) {
    var more = new TreeSet<>(revoked);
    more.add(id);
    return new Keyring(keys, publicKeys, more, audience);
  }

  /** Signs with the last shared secret. {@link Signer#issue} also knows the operator's own key. */
  public String issue(Access.Granted grant) {
    Key key = keys.getLast();
    return Claims.of(grant).withKeyId(key.id()).sign(Algorithm.HMAC256(key.secret()));
  }

  private static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }
}
