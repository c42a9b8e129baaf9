package dev.escrow.server.peer;

import dev.escrow.host.NodeId;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Makes datagrams as safe as connections, with AES-GCM. Each process draws a key for each peer, and
 * tells it in every {@link Hello}. So only a node whose certificate was good can seal one, and a
 * key outlives the connection that brought it. Datagrams are numbered, and none is taken twice.
 */
final class Seals {
  static final int KEY_BYTES = 16;

  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;

  private final SecureRandom random = new SecureRandom();
  private final Map<NodeId, SecretKey> ours = new HashMap<>();
  private final Map<NodeId, SecretKey> theirs = new HashMap<>();
  private final Map<NodeId, Long> lastOpened = new HashMap<>();
  private final Cipher cipher;
  private long lastSealed;

  Seals(NodeId self) {
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
    // The first use loads classes for longer than a heartbeat, and would come in an emergency.
    learn(self, keyFor(self));
    var _ = open(self, seal(self, new byte[1]));
  }

  static SecretKey key(byte[] bytes) {
    return new SecretKeySpec(bytes, "AES");
  }

  SecretKey keyFor(NodeId peer) {
    return ours.computeIfAbsent(peer, _ -> drawKey());
  }

  private SecretKey drawKey() {
    byte[] bytes = new byte[KEY_BYTES];
    random.nextBytes(bytes);
    return key(bytes);
  }

  void learn(NodeId peer, SecretKey key) {
    if (!key.equals(theirs.put(peer, key))) {
      lastOpened.remove(peer);
    }
  }

  byte[] seal(NodeId to, byte[] message) {
    var sealed = ByteBuffer.allocate(Long.BYTES + message.length + TAG_BYTES).putLong(++lastSealed);
    try {
      cipher.init(Cipher.ENCRYPT_MODE, keyFor(to), nonce(lastSealed));
      cipher.doFinal(ByteBuffer.wrap(message), sealed);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
    return sealed.array();
  }

  /** Null unless the peer sealed it, and after the last one that was opened. */
  byte @Nullable [] open(NodeId from, byte[] sealed) {
    SecretKey key = theirs.get(from);
    long number = sealed.length < Long.BYTES + TAG_BYTES ? 0 : ByteBuffer.wrap(sealed).getLong();
    if (key == null || number <= lastOpened.getOrDefault(from, 0L)) {
      return null;
    }
    try {
      cipher.init(Cipher.DECRYPT_MODE, key, nonce(number));
      byte[] message = cipher.doFinal(sealed, Long.BYTES, sealed.length - Long.BYTES);
      lastOpened.put(from, number);
      return message;
    } catch (AEADBadTagException _) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static GCMParameterSpec nonce(long number) {
    byte[] nonce = ByteBuffer.allocate(NONCE_BYTES).putLong(number).array();
    return new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce);
  }
}
