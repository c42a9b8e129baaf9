package dev.escrow.node.wan;

import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.NodeId;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Proves who wrote a packet that goes through a third site. The relay can lose, delay or repeat the
 * packet, as any network can, but cannot forge one.
 *
 * <p>The author cannot know which node will read the packet, and a signature would cost too much.
 * So it appends one HMAC for each node of the receiving site, under the key that it shares with
 * that node. Two bytes follow them: their count, and the author's number.
 */
public final class Authenticator {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int TAG_BYTES = 8;
  private static final int TRAILER_BYTES = 2;

  private final Host host;
  private final MessageDigest digest;
  private final Mac mac;

  public Authenticator(Host host) {
    this.host = host;
    try {
      digest = MessageDigest.getInstance("SHA-256");
      mac = Mac.getInstance(ALGORITHM);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + ALGORITHM, e);
    }
  }

  /** Returns the packet with a tag for each of the site's first {@code nodes}. */
  byte[] append(byte[] packet, int site, int nodes) {
    byte[] hash = digest.digest(packet);
    var out = ByteBuffer.allocate(packet.length + nodes * TAG_BYTES + TRAILER_BYTES).put(packet);
    for (int node = 0; node < nodes; node++) {
      byte[] key = host.network().keySharedWith(new NodeId(site, node));
      out.put(key == null ? new byte[TAG_BYTES] : tag(hash, key));
    }
    return out.put((byte) nodes).put((byte) host.self().number()).array();
  }

  /** Returns the node of that site that wrote the packet, or throws if none did. */
  public NodeId authorOf(byte[] tagged, int site) {
    int trailer = tagged.length - TRAILER_BYTES;
    int nodes = Byte.toUnsignedInt(tagged[trailer]);
    var author = new NodeId(site, Byte.toUnsignedInt(tagged[trailer + 1]));
    int packetBytes = trailer - nodes * TAG_BYTES;
    byte[] key = host.network().keySharedWith(author);
    if (key != null && packetBytes > 0 && host.self().number() < nodes) {
      int ownTag = packetBytes + host.self().number() * TAG_BYTES;
      digest.update(tagged, 0, packetBytes);
      if (MessageDigest.isEqual(
          tag(digest.digest(), key), Arrays.copyOfRange(tagged, ownTag, ownTag + TAG_BYTES))) {
        return author;
      }
    }
    throw new MalformedException("a relayed packet that is not from the site that it names");
  }

  private byte[] tag(byte[] hash, byte[] key) {
    try {
      mac.init(new SecretKeySpec(key, ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("an HMAC takes any key", e);
    }
    return Arrays.copyOf(mac.doFinal(hash), TAG_BYTES);
  }
}
