package dev.escrow.server.security;

import dev.escrow.host.NodeId;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.SetupException;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.crypto.SecretKey;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * One node's TLS, on BoringSSL where Netty has it. Callers check the node's certificate against the
 * host that they dialled. Peers check each other's against the cluster's authority, and against the
 * key that {@link NodeKeys} lists for {@code spiffe://escrow/SITE/NODE}. So addresses can change,
 * and no node can pass for another.
 */
public final class Tls {
  static final String URI_PREFIX = "spiffe://escrow/";
  private static final int URI_NAME = 6;

  /** A handshake that a cut has interrupted is better started again. */
  private static final long PEER_HANDSHAKE_MILLIS = 3_000;

  private final OwnCertificate own;
  private final NodeKeys nodes;

  private Tls(OwnCertificate own, NodeKeys nodes) {
    this.own = own;
    this.nodes = nodes;
  }

  /**
   * Reads {@code ca.pem}, {@code nodes.pem}, {@code NODE.pem} and {@code NODE.key} from the folder.
   */
  public static Tls load(Path folder, ClusterFile file, NodeId self) {
    String name = file.member(self).name();
    PrivateKey key = Pem.privateKey(folder.resolve(name + ".key"));
    if (!List.of("EC", "RSA").contains(key.getAlgorithm())) {
      throw new SetupException(
          "%s.key is an %s key; issue an ECDSA P-256 or an RSA key"
              .formatted(folder.resolve(name), key.getAlgorithm()));
    }
    var nodes = new NodeKeys(folder.resolve(Authority.NODES_FILE), key, needed(file));
    NodeKeys.checkPositions(folder.resolve(Authority.NODES_FILE), file);
    return new Tls(new OwnCertificate(folder, name, uri(file, self), key, nodes), nodes);
  }

  /** The list may already have given a retired node's position to a new one. */
  private static List<String> needed(ClusterFile file) {
    return IntStream.range(0, file.sites().size())
        .boxed()
        .flatMap(site -> file.sites().get(site).members().stream().map(n -> new NodeId(site, n)))
        .map(node -> uri(file, node))
        .toList();
  }

  /** For the JDK's own clients: trusts the authorities in a PEM file, and no others. */
  public static SSLContext trusting(Path authorities) {
    return trusting(trustIn(List.of(authorities)));
  }

  public static SSLContext trusting(TrustManager trust) {
    try {
      var context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[] {trust}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new SetupException("cannot set TLS up", e);
    }
  }

  /**
   * The same, but only for the keys in a list of the nodes' certificates. A node may show one from
   * before a renewal, which kept its key.
   */
  public static SSLContext trustingListed(Path authorities, Path nodes) {
    Map<String, PublicKey> keys = NodeKeys.in(nodes);
    return trusting(new ListedOnly(trustIn(List.of(authorities, nodes)), keys));
  }

  /** Trusts the certificates in these PEM files, and no others. */
  public static X509TrustManager trustIn(List<Path> files) {
    try {
      return trustManager(files.stream().map(Pem::certificates).flatMap(Stream::of).toList());
    } catch (IOException | GeneralSecurityException e) {
      throw new SetupException("cannot trust " + files.getFirst(), e);
    }
  }

  static X509TrustManager trustManager(List<X509Certificate> anchors)
      throws IOException, GeneralSecurityException {
    var trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    for (X509Certificate anchor : anchors) {
      trusted.setCertificateEntry("authority-" + trusted.size(), anchor);
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(trusted);
    return (X509TrustManager) trust.getTrustManagers()[0];
  }

  /** The JDK adds its check of the host name to a trust manager of this plain kind. */
  private record ListedOnly(X509TrustManager chains, Map<String, PublicKey> keys)
      implements X509TrustManager {
    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      chains.checkServerTrusted(chain, authType);
      if (uriIn(chain[0]).map(keys::get).filter(chain[0].getPublicKey()::equals).isEmpty()) {
        throw new CertificateException("its key is not in " + Authority.NODES_FILE);
      }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      throw new CertificateException("only servers are trusted");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return chains.getAcceptedIssuers();
    }
  }

  public SslHandler toPeer(ByteBufAllocator buffers) {
    return forPeer(own.current().toPeers().newHandler(buffers));
  }

  public SslHandler fromPeer(ByteBufAllocator buffers) {
    return forPeer(own.current().fromPeers().newHandler(buffers));
  }

  public SslContext http() {
    return own.current().http();
  }

  public SslContext grpc() {
    return new CurrentContext(() -> own.current().grpc());
  }

  public Instant expiry() {
    return own.current().expiry();
  }

  /** Takes up a new list of the nodes, a renewed certificate and new authorities. It may block. */
  public void reload(ClusterFile file) {
    nodes.reload(needed(file));
    own.reload();
  }

  public Optional<String> alarm() {
    return own.alarm().or(nodes::alarm);
  }

  /** Whether the other end of a finished handshake is the peer. The handshake admits anybody. */
  public boolean proves(SslHandler handler, ClusterFile file, NodeId peer) {
    return holdsListedKey(handler, file, peer) && isCertified(handler);
  }

  /** Whether the other end's certificate is in force, and comes from this node's authorities. */
  public boolean isCertified(SslHandler handler) {
    try {
      Certificate[] chain = handler.engine().getSession().getPeerCertificates();
      OwnCertificate.checkAsPeer(
          Arrays.copyOf(chain, chain.length, X509Certificate[].class), own.current().trust());
      return true;
    } catch (SSLPeerUnverifiedException | CertificateException e) {
      return false;
    }
  }

  /** Whether the other end holds the key that is now listed for the peer. */
  public boolean holdsListedKey(SslHandler handler, ClusterFile file, NodeId peer) {
    try {
      Certificate certificate = handler.engine().getSession().getPeerCertificates()[0];
      return nodes.lists(uri(file, peer), certificate.getPublicKey());
    } catch (SSLPeerUnverifiedException e) {
      return false;
    }
  }

  /**
   * Whether the other end holds a certificate for a node of this site that the file does not name.
   * A file keeps the names of retired nodes, so such a node is newer than the file, unless it has
   * been renamed. Then its certificate is no longer listed, and is older than one that is.
   */
  public boolean provesUnlisted(SslHandler handler, ClusterFile file, int site) {
    String prefix = uriPrefix(file, site);
    ClusterFile.Site listed = file.sites().get(site);
    try {
      var certificate = (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
      return isCertified(handler)
          && uriIn(certificate)
              .filter(
                  uri -> uri.startsWith(prefix) && !listed.lists(uri.substring(prefix.length())))
              .filter(
                  uri ->
                      nodes.lists(uri, certificate.getPublicKey())
                          || nodes.allPrecede(certificate.getNotBefore().toInstant()))
              .isPresent();
    } catch (SSLPeerUnverifiedException e) {
      return false;
    }
  }

  /**
   * Whether the other end holds a certificate for the peer that was issued after the listed one, so
   * that this node's list is stale. A revoked certificate is older than its replacement.
   */
  public boolean provesNewerKey(SslHandler handler, ClusterFile file, NodeId peer) {
    String uri = uri(file, peer);
    NodeKeys.Listed listed = nodes.find(uri);
    try {
      var certificate = (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
      return listed != null
          && isCertified(handler)
          && uriIn(certificate).equals(Optional.of(uri))
          && certificate.getNotBefore().toInstant().isAfter(listed.validFrom());
    } catch (SSLPeerUnverifiedException e) {
      return false;
    }
  }

  static String uriPrefix(ClusterFile file, int site) {
    return URI_PREFIX + file.sites().get(site).name() + "/";
  }

  /** What only this node and the peer know, or null if the peer is not listed. For any thread. */
  public @Nullable SecretKey secretSharedWith(ClusterFile file, NodeId peer) {
    NodeKeys.Listed listed = nodes.find(uri(file, peer));
    return listed == null ? null : listed.sharedSecret();
  }

  static String uri(ClusterFile file, NodeId node) {
    return uriPrefix(file, node.site()) + file.member(node).name();
  }

  static Optional<String> uriIn(X509Certificate certificate) {
    try {
      return Stream.ofNullable(certificate.getSubjectAlternativeNames())
          .flatMap(Collection::stream)
          .filter(name -> name.get(0).equals(URI_NAME))
          .map(name -> (String) name.get(1))
          .findFirst();
    } catch (CertificateParsingException e) {
      return Optional.empty();
    }
  }

  private static SslHandler forPeer(SslHandler handler) {
    handler.setHandshakeTimeoutMillis(PEER_HANDSHAKE_MILLIS);
    return handler;
  }
}
