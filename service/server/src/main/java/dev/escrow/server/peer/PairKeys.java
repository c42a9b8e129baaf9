package dev.escrow.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.escrow.host.NodeId;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** The keys that this node shares with each peer, one for each use. For any thread. */
final class PairKeys {
  private static final String DERIVATION = "HmacSHA256";

  /**
   * @param secret what the others are derived from
   * @param sending for datagrams to the peer
   * @param receiving for datagrams from it
   * @param relaying see {@link dev.escrow.host.Network#keySharedWith}
   */
  record Keys(SecretKey secret, SecretKey sending, SecretKey receiving, SecretKey relaying) {}

  private final NodeId self;

  private final Function<NodeId, @Nullable SecretKey> secrets;
  private final Map<NodeId, Keys> derived = new ConcurrentHashMap<>();

  /** A peer's secret changes when its certificate is revoked, and is null if it has none. */
  PairKeys(NodeId self, Function<NodeId, @Nullable SecretKey> secrets) {
    this.self = self;
    this.secrets = secrets;
  }

  @Nullable Keys with(NodeId peer) {
    SecretKey secret = secrets.apply(peer);
    if (secret == null) {
      return null;
    }
    Keys keys = derived.get(peer);
    if (keys == null || !keys.secret.equals(secret)) {
      keys =
          new Keys(
              secret,
              derive(secret, datagrams(self, peer)),
              derive(secret, datagrams(peer, self)),
              derive(secret, "relayed packets"));
      derived.put(peer, keys);
    }
    return keys;
  }

  private static String datagrams(NodeId from, NodeId to) {
    return "datagrams " + from.site() + "." + from.number() + " " + to.site() + "." + to.number();
  }

  private SecretKey derive(SecretKey secret, String use) {
    try {
      Mac mac = Mac.getInstance(DERIVATION);
      mac.init(new SecretKeySpec(use.getBytes(UTF_8), DERIVATION));
      return new SecretKeySpec(mac.doFinal(secret.getEncoded()), "AES");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + DERIVATION, e);
    }
  }
}
